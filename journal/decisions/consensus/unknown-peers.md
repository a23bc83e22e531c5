# A validator that knows no running firm

## The problem

A validator admits only the firms of the epochs that it knows. One that starts from the genesis file, or was away for long, may know no
firm that still runs under the key that it knows. The running firms dial it, and it refuses them. If the chain needs its vote, it stalls
until an operator brings a snapshot file. Random seeds met this about twice in 100,000, although the simulator tried to keep a
known firm in each minimal quorum; that rule was wrong twice.

## Options

| Option | Result |
|---|---|
| State the limit, and make the simulator's rule exact | Rejected: it hides a stall that needs no faulty firm |
| Admit any key while the validator is behind, as a stale observer does | Rejected: an observer only dials. A listener would give sessions, buffers and its consensus thread to anybody |
| Put the epoch changes into the certificate | Rejected: a change of 120 validators has tens of kilobytes, every handshake would carry all of them, and release 0.2.0 reads at most 16 KiB |
| A peer message to the replica | Rejected: unauthenticated bytes would reach the consensus thread |
| An exchange in place of the first greeting | Chosen |

## The exchange

The listener completes the handshake with an unknown key of its own chain and names its latest epoch. The dialer sends the later changes one
by one. Each is verified from the stored epochs, by the code that verifies a snapshot's. The listener then admits and dials the proven
firms, and catches up as usual. Proven epochs select peers and nothing else, and a restart forgets them.

- **Which epochs.** The last one is not enough: a faulty firm could prove an announced epoch that removes the only honest validator with the
  blocks, and serve nothing. So every epoch counts that reaches to the pipeline depth below the last change.
- **Trust** is as before. Whoever holds the retired keys of a quorum can mislead a validator that is still in their epoch, and could already
  connect to it with them. No change is accepted at a stored height.
- **Cost to the listener.** At most eight changes of 2 MiB are in memory, and the source with the most loses its oldest. Ten are verified a second.
  Callers from many addresses can delay the exchange, but not the sessions of known peers.

The simulator runs the verification and the choice of epochs, and models the connection. Observers only dial, so they do not learn this way.
