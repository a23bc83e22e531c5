# Access to the API

## Problem

Off loopback only members may use the API, and firms share no secret and trust no common authority. One
firm must not be able to use up another's limits. This is a design argument; nothing here was timed.

## Options

| Option | Why not |
|---|---|
| A certificate authority | Somebody would own it, and revocation would live outside the chain. |
| Bearer tokens | Each validator would hold secrets for 119 firms. |
| A signature on each request | A signature check per read, replay protection, and no way to use curl. |
| **Mutual TLS with the chain's own keys** | Chosen. The ledger already lists payment keys and epochs list consensus keys, so admission, rotation and revocation follow governance. |

The cost is that a payment key also signs TLS handshakes, and a consensus key too. TLS 1.3 signs messages
that begin with 64 spaces, and ours begin with a domain tag, so neither can stand for the other. A system
that should only read still needs a key that can pay.

## Details that matter

- **Charge after the handshake.** The certificate callback is no proof of possession, and public keys are
  public. Counting connections there would let anybody exhaust a firm's limit. The listener therefore
  completes the handshake itself, and then charges the signer.
- **A credential submits only its own batches.** Every member sees every signed batch, and could otherwise
  replay them against their signer's limits.
- **A rotated server key.** A client with only the genesis file does not know it. Epoch changes prove
  themselves, so the client fetches them over a separate unpinned connection, and then checks the pin again.
- **Plaintext on loopback was the default at first**, so that curl worked on a validator's own machine. The audit
  showed that any local user or proxy could then read every firm's balances, so only a devnet has it now. The `Host` header must name loopback, against DNS rebinding.
- **Reads are limited by measured time.** Counting requests cannot tell a cache hit from decoding 2 MB. The
  first version checked the budget before a read and charged it afterwards, so 256 concurrent reads could all
  pass; now a signer runs one at a time.

## Memory held by slow readers

Limits per signer did not bound the total: 1,000 unread subscriptions to large blocks added about 450 MB, and 120 firms
may open 1,920.

| Option | Verdict |
|---|---|
| One shared limit that refuses or queues | A few firms fill it and exclude the others for 30 s at a time. |
| A shared limit plus one reserved block per firm | Excludes nobody, but 120 blocks and their encoded copies are again about 500 MB. |
| Share one encoding between subscribers | Readers can choose different heights, and Connect copies each message anyway. |
| A shared limit, taken in turns, with eviction | Chosen. |

Eviction closes the connection, because an HTTP/2 stream reset queues behind a write to a full socket. The cost: while
the memory is exhausted, an honest reader that needs over 1 s for one block can be evicted too, after the signers that
hold more. In the test, 192 unread subscriptions to a 1.9 MB block stay below 192 MiB of added heap; without the limit
they passed that before all were open.
