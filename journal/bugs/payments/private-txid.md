# A private TxId could be guessed

An independent test of privacy, by a model, found it under protocols 3 and 4. Protocol 5 closes it with a blinding key.

## How it showed

A firm imported a payment with a `UETR` and the `TxId` `CUSTOMER-NUMBER`. Another member read the block, tested 5 million numbers
against the precondition's second key, and had the `TxId` within seconds. That key is an unkeyed hash of the signer and the `TxId`.

## First attempt, with preconditions

Every form of a payment wrote its alias under a hash with a secret. The secret was a constant, which is the best case: every machine has
it, and it never rotates. A guess could then no longer be tested, and three races paid twice that the ledger refuses today:

| The other form | Why it was missed |
|---|---|
| A plain transfer whose ID is the `TxId`, as `transfer`, the SDKs and earlier releases send it | It has no secret, and writes no alias |
| A return without `RtrId` | A return with an `RtrId` reads only the record of that ID |
| A transaction with both identifiers, beside its `UETR` in upper case | The alias of the payment's own ID has no secret |

Further ledger rules could close the last two. The change was undone.

## Why preconditions could not close the first

The ledger must refuse the payment if a plain transfer has consumed its `TxId` after the stated height. Execution is deterministic, and
every member has the state and the operation. So a member can add a transfer with a guessed ID to its copy of the state, execute the
payment, and see whether it is refused. That holds for any encoding of the precondition. The guess is hidden only if the ledger also
refuses for many other IDs, which would stop ordinary imports, or never refuses, which pays twice. A double payment is the greater harm.

Two ways of making the test weaker were examined, and not built.

| Way | Why it does not help |
|---|---|
| A second key of few bits, which many IDs share | The firm's other payments then refuse the import, unless the key has well over log2 of their number in bits. A dozen payments with sequential IDs still match only the true sequence. |
| A slow hash | Every validator would compute it for every plain transfer, so at 4,000 transfers/s a guesser with one validator's hardware tests 5 million IDs in 21 minutes |

A `TxId` without a `UETR` is public in any case, and one with enough random characters cannot be guessed.

## Protocol 5: a blinding key

The proof above holds only while the ledger must compare a `TxId` with plain IDs. Under protocol 5 it need not: every imported
payment carries its references as keys, also one whose ID is its `TxId`, and the firm's index compares plaintext. So the keys can depend on
a secret, provided that all of a firm's machines have the same one at the same time.

| Source of the secret | Verdict |
|---|---|
| A file that the firm distributes | Two machines with different files pay twice, and nothing detects that. |
| A random value in the declaration, encrypted to the firm | Needs a set-up step before the first import, and a new encryption at each rotation. |
| The present encryption key | No set-up. But each rotation changes every key, and cuts the link from a cancel to its `TxId`. |
| **The encryption key that the declaration names** | Chosen. The ledger fills it in, and a rotation leaves it. A machine without that key refuses to import. |

A keyed hash would have forced every index to be built again. So the secret keys a permutation, AES on the 16 bytes of the public
hash. The index keeps the public hash, which never leaves the machine, and the importer converts in both directions.

A new declaration adopts the present encryption key, which is how a firm replaces a lost or leaked one. It restarts the ledger's memory
like a change of the rules, so an operation under the old secret is refused, and the index covers the earlier payments.

A wrong guess: that the first blinding key could always stay. For a member without a published key it is the first payment key, which
clerks never hold, so the ordinary set-up refused every import. A payment key now gives way to the next encryption key.

The back office's model rotates the key, with and without a new declaration, and has found no double payment.

## What remains

- A plain `transfer --id TXID` needs the secret too, for its [alias](../../decisions/protocol-5/chosen-ids-and-keys.md#the-id-alias), and is [refused without it](../../decisions/protocol-5/sender-without-the-secret.md).
- Other members see that two operations of a firm have the same key.
- The preconditions of protocols 3 and 4 stay in their blocks.

## Tests

`TestOtherMembersCannotConfirmAGuessAtATransactionID` and `TestIdentifiersOutliveTheirBlindingKey` in `internal/backoffice/importer`,
and `test/simulation/backofficemodel`.
