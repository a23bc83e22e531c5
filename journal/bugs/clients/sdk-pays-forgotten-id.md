# An SDK paid a forgotten ID again

Case: `sdk-pays-forgotten-id`. Found by an independent test of the clients, by a model.

## How it showed, and the cause

After the ID retention, either SDK settled an invoice a second time if the retry had the present time, and reported a settled one as
`cancelled`. The ledger drops IDs at the horizon, and only the command line had a guard.

## Options

| Option | Result |
|---|---|
| Keep every ID forever | At 4,000 transfers/s, 126 billion IDs a year: 250 GB of memory at 2 bytes each, on every validator. Keeping only chosen IDs is no better, since a firm may choose all of its IDs. |
| Remember the IDs in the process | Covers one process's lifetime, and the fault needs a week |
| A guard that is off without a history | Leaves the default unsafe |
| Put the time into the ID, as in a UUID of version 7 | Statements would lose the ID as a UETR, which must be of version 4 |
| Mark generated IDs, and refuse only those with another time | 122 bits do not hold a time, enough randomness, and a mark that no other UUID has by chance |
| **Bind by a checksum, and refuse what is neither bound nor covered by a history** | Chosen |

## Fix

The last 32 bits of a generated UUID are a checksum of the others and of the creation time. With any other time the ID counts as
chosen. A chosen ID is refused if a history that the caller supplies has an earlier creation time for it. Without a history it is refused once the chain
[may forget IDs](../payments/forgotten-ids.md); for that, the client first verifies a block of the last minute, since a vote may have shortened the retention.

The first version also compared the history's time with the horizon, as the command line does. Its own test paid twice: a running client had not yet seen a vote
that shortened the retention. With a history, the check now depends on no epoch. Without one, that minute remains uncovered.

## Cost and limits

This is a deliberate break: a program that chooses its IDs must supply a history, generate its IDs, or state that its retries are unchanged.
Its first chosen ID costs a read, and waits in the client if the chain has stalled. A caller whose history is wrong, or who
signs batches without an SDK, can still pay twice; only IDs kept forever would prevent that (`TestKnownIssueForgottenIDPaysAgainWithoutAClientsCheck`).

## Why the ledger cannot do it

A validator that refuses every used ID and accepts every unused one can list the used set from its state, so that state needs at least a bit for each
ID that a firm has ever chosen, and about 12 bytes for a random UUID. No bounded state suffices, and each way around that fails ordinary use.

| Way | Result |
|---|---|
| A filter of fixed size | Fills up, and then refuses new payments |
| Accept only IDs that are bound to their time, or increasing | Refuses every `UETR` and invoice number |
| Keep a root hash, and require a proof that the ID is new | The caller needs its whole history, with which it can already check; every existing batch becomes invalid |
| The API searches the firm's index | Only the firm's own machine may have one, and a batch can go to any validator |

## Tests

`TestForgottenIDIsNeitherPaidAgainNorCancelled` in `client`, and `id_reuse.test.ts`. The case's script expects a receipt from every call, so it now
stops at the refusal; a copy that counts a refusal as unpaid, and also tries a history, shows no second payment.
