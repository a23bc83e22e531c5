# Reads in a slow site

## Problem

A [forwarding](crawling-site.md) validator has no current state, and refused every read. Payments need reads: [the members' keys](../../bugs/clients/private-payments-stop-in-crawling-site.md) every two minutes, and
[the epoch, the declaration and earlier uses of an ID](../../bugs/clients/transfer-command-fails-in-crawling-site.md) before a command sends.

## Decision

If the local state cannot answer a read, the validator passes the request to the API of another site, over its peer connections (`api/read_forwarder.go`). The clients are unchanged.

| Answer | Check |
|---|---|
| Freshness proof, header, members, declaration, scheme records, account, holds, receipt, payment state | One server. The validator verifies the commit, the minimum height and the proof, and rebuilds every other field from the proof |
| "No operation has this ID", and the positions of consumed IDs | No proof exists. More than a third of stake must give the same bytes, so one honest validator has |

The request names the client's key, and the server refuses [one that is revoked](../../bugs/consensus/revoked-key-reads-in-slow-site.md).

A proof does not show that its height is the latest. So a read of a state is forwarded only with `min_height`, which the SDKs take from a freshness proof for their own nonce.

| Option | Result |
|---|---|
| The command uses its cached epoch, and the site fetches the members' keys | Rejected by reasoning. It is one special case for each read, and leaves `--id`, holds and accepts |
| Pass answers on unverified, since the SDKs verify | Rejected by reasoning. A program that trusts its own validator would get a faulty server's fields |
| One server for a denial too | Rejected by reasoning. A client asks two validators, and both could ask the same faulty server. That denial can lead to a second payment |
| Forward blocks for the firm's index | Not possible: they are what the links cannot carry |

Reads take at most 100 KB/s for a site, divided among its members. A signer has 4 of a validator's 8 reads in flight. A server answers only a site whose links have failed within a minute, under the limits of one signer.

## Results

Real processes, one run: 8 validators in 4 sites, 1 Mbit/s and 500 ms more delay, with only the slow site's endpoints. With release 0.4.0, `transfer` sent nothing.

| Command | Seconds |
|---|---|
| `transfer`; with a memo | 2.6; 3.6 to 4.5 |
| `transfer --id --created-at`; its repeat | 17; 13 |
| `hold --id --created-at`; `accept`; the hold's repeat | 20; 3.8; 14 |
| `status` of a paid ID; of an unused one | 3.4; 8.5 |

With `--id`, 3 s go to the optional update of the index, and 7.5 s to the block that shows whether another run has sent the same payment. Neither can succeed, and the command warns of both.

## Limits

- The gateway, `import`, and a command that must search the index need every block, and stay unavailable. See [below](#an-index-in-a-slow-site).
- A receipt of an epoch that had ended before the validator's tip is not forwarded, since those keys may be retired.
- Each refresh of the keys costs a commit and [up to 6 KB](../../bugs/consensus/many-participants-stop-slow-site.md) more. Many clients can exceed the site's budget; that was not measured.
- `status` of a transfer prints "returned at least 0.00". That is its true fallback after 3 s, and the state needs two further reads across the links.
- A payment key that is added during the fault is unknown in the site until it has caught up.
- A denial costs about 50 small requests with 120 validators. That was not measured.

## An index in a slow site

This was not built. An index that misses one entry lets an ID pay again, so the excerpts of one remote server are not enough: each has a proof, but nothing proves that none is missing.
Protocol 6 certifies a count of each member's operations, which closes that gap. The work, from reading the code:

| Part | Change |
|---|---|
| Server | Build one member's `proof.Segment` from the block log. Today only the firm's own validator keeps one. A scan of whole blocks for each member of a slow site needs a budget, or an index by member |
| Link | A segment has a commit per excerpt, about 6 KB with 120 validators, and a flow starts at 6 KB/s in a site of 20. It must use the commits that the site already has, or one commit and the headers |
| Validator | Verify the segment and the count at its last height. Its SDK trusts it as the keeper of the history |
| SDK | `FirmReader` takes a history only for pruned blocks, and only under protocol 6 may it take one for recent blocks |
| Index | It counts as current only after the comparison of the count, so each step needs one more forwarded proof |
| Gateway | `history.Follow` streams whole blocks, and readiness demands a fresh view. Both need a mode that polls, at over 1 s for each read |

Under protocol 5 it stays impossible, unless more than a third of stake confirms each segment.
