# Answers from ended epochs and stale validators

## Ended epochs

An epoch change was valid if its header was certified by the epoch *of that header's height*. So the genesis keys could sign a
header of height 1 that named an epoch far ahead, and an up-to-date client or a validator with an intact disk followed it.

Requiring the start height to be the header's plus the pipeline depth W is not enough: an epoch certifies W - 1 heights after
the change that ends it, and those can name a further epoch. "The header is above everything verified" is too strict: a client
often verifies one of those heights before it fetches the change. The history therefore keeps a *complete height*, raised only
by headers that name its latest epoch, and the *announcements* of the others.

Looking for the same fault elsewhere found four more.

| Case | Rule |
|---|---|
| The old keys certify a rejection of a *new* transfer at an old height. No epoch change is needed, and the payer pays again. | Times never decrease, so an ended epoch's header is no later than a verified later one; and the ledger executes nothing that was created over 5 s after its block. |
| A client has verified the header that announces a change, and the validator withholds the change and keeps signing. | No header W or more above an announcement is valid. |
| A snapshot *file* was verified from genesis alone, and then replaced a validator's newer epochs. | Its epochs must equal the stored ones. |
| A firm's index starts from such a file, or reads forged old blocks. | Streams and the index check each parent hash, so a forgery cannot join the real chain. |

Each command was a new verifier, so none of this would have protected the CLI; it now keeps its epochs and latest commit in a cache.

The time rule is only as tight as the earliest header that the verifier has seen in a later epoch, and for a client that has just
started that is the present. So before the SDK accepts a commit of an ended epoch, it reads the first block of the current one,
once. A validator that has the older block has that one too, [except in a gap](../../bugs/storage/archive-gap-hides-earlier-blocks.md).

**What remains.** A verifier that knows only an old epoch trusts its keys. An ended epoch can still misstate an operation that was
created before it ended, in a single receipt [that no validator can contradict](../../bugs/clients/ended-epoch-misstates-older-operation.md). A stream detects forged old blocks only where they should join the real ones.

## Stale reads

A cut-off validator said that it was ready, and its answers were verified, but old. A statement lacked a credit and exited with 0.

| Option | Verdict |
|---|---|
| Readiness alone | It is the validator's word, and lags a cut. Built, but not relied on. |
| A limit on the block's age alone | It must allow an idle chain's 2 s and the 5 s of clock skew that the ledger allows, and a test that cuts, pays and reads fits inside that. Kept as the bound when one validator is all there is. |
| Wait for a block later than the call | Exact if the clock is, but each read of an idle chain would take 1 s on average. Used for statements, which need exactly that. |
| Ask a quorum | 81 connections for a balance. |
| **The higher verified height of two validators** | Chosen. Concurrent reads share one check, if it began after them. |

On a devnet, `account show` took 43 to 62 ms against 25 ms in 0.1.0 (single runs, busy machine), with the proof and the cache.

**When is a validator cut off?** "It does not hear a quorum" would make every validator of a stalled chain unready, just when
operators need them. If those that it hears hold a third of stake, no block can commit without one of them, so its view is
current. It is cut off only if the silent ones form a quorum. Receipts do not age, so it still serves them.

**A wrong test case.** "The proof of another account" was accepted, with the right balance: in a tree of four accounts that proof
covers the requested one too. The shared cases alter the balance instead.
