# Protocols 1 to 3 are upgrade-only

## Problem

Seventeen known issues needed protocol 1, 2 or 3, or a binary before 0.3.0; sixteen were wrong answers or lost data. The results of those protocols are
frozen, since a replay must reproduce them. So each fix had been an imitation of protocol 4 in the mempool and the proposer, and each left a
case: an older or faulty proposer, or an operation that the imitation could not see. Every relay, report and fork check also had a branch for old peers.

## Design

- **One rule replaces the imitations.** Under protocols 1 to 3 a validator pools and proposes only governance and answers to holds, and no vote that schedules 2 or 3.
- **The handshake refuses peer protocols below 3.** `diagnose` reports `outdated_peer`.
- **One empty file keeps earlier releases out of a block log** that they would misread.

## Options

| Question | Option | Result |
|---|---|---|
| Where to refuse | In the API only, as first designed | A peer of release 0.3.0 gossips its clients' batches. Without the imitations, a new proposer would then include what 0.3.0's proposers leave out, and make a mixed network worse. So the rule is in the ledger's pool and proposal checks, which the API passes too. |
| | As a rule of validity | It would split the network from 0.3.0, whose blocks with payments must stay valid. |
| How to test voting on such blocks | Only with released binaries | It loses the simulator's coverage of protocol 1's consensus. `AdmitsEarlierPayments` lets simulated proposers act like 0.3.0. |
| How to make five released programs refuse a directory | A new version in the header of the last segment | It needs a rollover at the right moment, and every later segment and salvage must carry the version. |
| | Replace `LOCK` by a directory | The error names no cause, and backups may omit the file. |
| | A file in `blocks/` with the suffix `.log` and no height | Chosen. Every release fails on it while it lists the directory, before it reads a segment, and prints its name. |
| When to write it | At the first start | A validator that its peers refuse could not return to their release. |
| | At the first block of any protocol but 4 | A network of 0.3.0 that patches before activating protocol 4 finds its payments refused, and could not go back. |
| | For protocol 5, or for a gap under protocols 1 to 3 | Chosen. Both need a certificate, so a compatible quorum or the operator's own import. |

A wrong guess: [an earlier entry](../../bugs/storage/rollback-with-snapshot-gap.md) says that no fix is possible for the old releases' handling of gaps. It did not consider making them refuse.

Release 0.1.0 never reaches the marker in the tests: it fails first on a record of the signing log.

`TestFullBlocksCommitOverSlowLinksWith120Validators` had declared all peers old, so that blocks named batches that other sites lacked. It now
injects false reports of holdings, which faulty hubs can send. That alone let round 0 succeed, since backups now carry batches too; with links of 20 kB/s
in place of 40, round 0 fails under protocols 4 and 5.

## What became of each issue

| Issue | Now |
|---|---|
| Two forms of a payment, a UUID's case, and public payments of protocols 1 to 3 | No client sends a payment under those protocols, and the importer's comparison of such forms is gone. |
| A group settles after the cancel of a used ID; a limited key pays in the batch that revokes it; a late postponement settles | This release neither pools nor proposes these batches. Tests named `TestReplayOf...` pin the frozen results. |
| A payee's cancel says `cancelled` for a group that settled under protocol 3 | `withdraw` of protocol 5 reports that group's true outcome: `TestWithdrawFindsAGroupOfProtocolV3...`. |
| A return to 0.2.0 cuts the log at a gap | The old release refuses to start: `TestEarlierReleasesRefuseALogWithAGapUnderProtocolV2`. |
| An older validator stays ready on an abandoned branch; `safe-to-stop` ignores links between older validators | Such peers are refused. |

## Limits, with their proofs

- **Another proposer can use the old rules until the activation.** Its block is valid for release 0.3.0. A validator that refused it would either stall a mixed
  network or leave the chain, and a replay of certified history needs the same results.
- **An expired cancel of protocol 1.** Take two chains that differ only in one cancel, which has expired before protocol 4 starts, and whose block is
  pruned. Their accounts and live ID records are equal. A later payment with that ID must settle on one and be cancelled on the other, and no rule can tell them apart.
- **A rejection that an index of 0.2.0 never recorded.** The same argument, for the index: once the block is pruned, the index is equal to one of a firm that never sent the payment.
- **A release before 0.3.0 on a log of protocol 4 with a gap** still takes the gap for damage. No file is refused by those releases and accepted by 0.3.0, to which a return
  must stay possible. They cannot run such a chain in any case, and protocol 5 ends the case.

## Deleted

The two proposer policies and their ID reader, the schedule and revocation checks, the relay for peer protocol 1, `RedundancyRequest`, four gates on the peer
protocol, and the fetching of whole blocks to confirm a gap.
Outside the tests, 632 lines were deleted and 213 added, the marker included.

The clients' unproven balances of protocol 1 stay, marked as such: a firm needs to read its accounts during the pause.
