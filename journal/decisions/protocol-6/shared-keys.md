# Shared keys

## Problem

Under `unique-per-date`, an import consumes a `TxId` only with its date, so the ledger could not relate it to an ID with that text. That was known for SDKs. An independent
test, by a model, then showed it on two gateways with complete indexes: 15 of 15 overlapping requests paid twice, and a payment in flight settled after `cancel` had said
`cancelled`. An `EndToEndId` that stands alone had the same fault without any race. In both cases, results name the payment by a text that is none of its identifiers.

## Options

| Option | Verdict |
|---|---|
| The alias is the dated key of the creation date | It misses every other date, and no longer meets a program's reference key |
| The SDKs look up the dated keys first | A round trip for each payment, and no help in a race or for 0.4.0's SDKs |
| The import takes the undated key while it is free | Two dates that are sent at once collide, and the importer must guess when the key expires |
| A key that only writes a binding | It does not stop the payment in flight after a cancel |
| **The import states the undated key in a shared form** | Chosen. It reuses the [shared binding](folded-ids.md#long-ids) of long IDs, and is an ordinary key to every decoder |

An [earlier entry](../clients/spellings-of-a-reference.md#what-stays-open) rejected this for its costs. The races between gateways outweigh them.

## Design

- Dates of one `TxId` do not exclude each other. Each excludes the alias of that ID, and the reverse.
- An ID of an earlier date must not stop today's `TxId`, and the ledger knows no dates. So the importer omits the key if its index has a use of the ID. That ID is consumed
  already, and cannot race.
- An `EndToEndId` that stands alone is unique, so it takes the ordinary key, under protocol 5 too. The searches also find the payments that 0.4.0 has sent without it.
- Under `may-repeat`, a `TxId` without a `UETR` names its payment, and takes the shared key too.

## Costs and limits

- One more record for each such payment, and the ledger's general path for its batch. The time was not measured.
- Other members see which payments of different dates have one `TxId`.
- A program's counter that equals an imported `TxId` of the last retention period is now a `duplicate`, as it has been for the commands.
- An operation has two keys. So a `UETR` with a dated `TxId` and a unique `EndToEndId` has no room, nor has a link. A UUID with hyphens has no blinded alias
  (`TestKnownIssueSDKPaysAnotherSpellingOfADatedTransactionID`).
- An index that starts at a snapshot cannot tell whether the key is free. At first it omitted the key, and the back office's model showed that an unchanged repeat then
  became a conflict. It now sends the key, so an ID in its gap can stop a later date.
- Under `may-repeat`, the importer reads at most 8 uses to see whether the key is free. A `TxId` that was sent that often without the key, as by release 0.4.0, never gets it.
- An operation that states both forms of one key has only the derived one. Otherwise its shared binding [replaced its own record](../../bugs/payments/shared-key-replaces-own-record.md).

Independent tests found [five faults](../../bugs/payments/naming-reference-faults.md) in the first version.
