# Compact batches

## Problem

At 125,000 transfers/s a private transfer took 252 bytes of a block, of which its content needs about 80. Every byte is received, decrypted, copied, summed and
written by every validator, and it was hashed twice: for its operation's digest and for its batch's. A batch with one transfer took 424 bytes.

## What cannot change

**An operation's digest is the same in both batch versions.** The ledger answers a retry by comparing digests. A client changes to version 2 in flight, and a program that
follows release 0.3.0 never does, so any other digest makes a settled payment's retry a `conflict`. Receipts of version 1 carry the plain form too. The compact form is
therefore only a compression: a decoder rebuilds the plain bytes and hashes those. That costs four or five blocks of SHA-256, whatever the batch's size.

**A batch decodes without state.** Mempools, block readers, archives and both SDKs decode batches at heights whose state they do not have.

## Options for the bytes

| Field, with its plain size | Option | Verdict |
|---|---|---|
| Two accounts, 42 | Account numbers, 6 bytes | No. A client needs a read for each payee, a reader of old blocks the whole table, and the digest still needs the names |
| | A table of names per batch | No. Among 100,000 accounts most names occur once in a batch |
| | **The prefix that it shares with an earlier operation's** | Chosen. A repeated account takes 2 bytes, and another of the same firm its last few characters |
| The details' first 32 bytes, which depend on the two firms' keys | A table per batch | The same gain as the next row, and a second mechanism |
| | **Shared with the same earlier operation** | Chosen. It gains only if the batch has already paid that firm |
| | A short key number in a new form of the details | No. A receipt could no longer be decrypted offline once the peer had replaced its key |
| ID, 37 | **16 bytes for a UUID or a derived key, 10 for a generated ID** | Chosen |
| Times, 8 and 9; amount, 8; currency, 4 | **Differences and varints** | Chosen. An equal currency or checked-through time takes nothing |
| Chain ID, 32 per batch | **4 bytes for a clear error, and all 32 in the signed message** | Chosen. A caller that forgets `BindChain` gets a bad signature, never a false one |
| Payment key, 32 per batch | A key number | No. A signature could be checked only in the state of its block, and a batch with a revoked key not at all |

So there are no tables. Each entry names one **base**, and takes accounts, times, the currency and the details' key from it. The SDKs choose the latest operation with the same payee.

## Options for the signature

| Signed | Blocks of SHA-256 per transfer | Verdict |
|---|---|---|
| The whole encoding | 2.9, and more with long details | Simple, but hashes the details twice |
| The digests, and the fields outside them | 0.5 | A relay could re-encode a batch under the same ID. Its size counts toward the quotas, so validators would disagree. The decoder would have to prove every base and prefix the canonical one |
| **The entries and the digests, without the details** | About 1.1 | Chosen. Every byte is bound, and a signer may encode as it likes. A test flips each bit of a batch |

## Result

`BenchmarkFullBlocks` has 120 firms, UUIDs, and details of 128 or 192 bytes. Its amounts take one byte, about 1.4 fewer than in the scenarios.

| Bytes per transfer | Before | After |
|---|---|---|
| Batches of 32 | 263 | 183 |
| With an idempotency key | 302 | 200 |
| One transfer per batch | 424 | 342 |

The target was 165. The scenario `steady` at 60,000 transfers/s has 157 with 12 firms, down from 253. What remains is 116 bytes of MAC and padded ciphertext, 16 of the ID, and the details' key: among 120 firms, most payees of a batch of 32 are new to it.

**A wrong guess: that decoding would get cheaper.** The batch's hash fell from about 190 ns to 85, but the decoder now builds the strings that it used to alias, and the plain
form that it used to hash in place. Side by side, arrival took 1,815 and 1,754 ns before, and 1,865 and 1,876 after; the block log 596 and 528 before, and 393 and 429 after. The gain is in the
log, the network and the disk. A decoded batch holds about 80 more bytes per transfer. [execution-roofline](execution-roofline.md) has the other stages.
