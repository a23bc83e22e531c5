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

- The gateway, `import`, and a command that must search the index need every block, and stay unavailable. They would need a certified list of one member's entries.
- A receipt of an epoch that had ended before the validator's tip is not forwarded, since those keys may be retired.
- Each refresh of the keys transfers the whole list of members. With 1,000 members and many clients that exceeds the site's budget; it was not measured.
- A payment key that is added during the fault is unknown in the site until it has caught up.
- A denial costs about 50 small requests with 120 validators. That was not measured.
