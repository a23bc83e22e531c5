# Tables for the keys that sign most

## Problem

On a processor without AVX-512 IFMA, signatures took 95 of a validator's 350 ms of CPU per second at 4,000 transfers/s. A relay must verify before it forwards, so
a call has about three signatures, and its 256 doublings cost more than they do. But the same few hundred keys sign everything.

## Options

| Option | Result |
|---|---|
| Split each key into P and 2^128 P, as the IFMA code does | Not built. It halves the doublings, 12 ms/s by arithmetic, and the library's loop cannot skip them. |
| Forward before verifying | No. The next hop could not blame the sender of an invalid signature. |
| **A table of each frequent key's multiples** | Chosen. sB - hA is then 69 additions, and is compared with the encoding of R. A call needs one inversion, and no square root or random coefficient. |
| The same in IFMA lanes | Not built. By arithmetic 6 µs per signature, most of it cache misses, against 4.3 in a large batch today. |

The comparison is stricter than ZIP-215, so the tables only confirm, and the general verifier decides whatever they do not. A key gets a table after 64 valid signatures, which
have cost more than building it. 320 tables take 40 MiB, and a further key takes only an idle one's place. A firm that fills them with useless keys merely restores the old speed.
The SDKs do not link this code.

## Each step

µs per call with the signatures of 240 keys, the least of 15 runs of `BenchmarkVerifyEach` on a busy EPYC:

| Variant | 1 signature | 16 |
|---|---|---|
| The general verifier with IFMA | 22 | 82 |
| Digits of 5 and 8 bits, the field of `filippo.io/edwards25519`, entries copied before the additions | 19 | 266 |
| A loop that only touches the entries | 15 to 18 | 208 to 217 |
| CIRCL's field, which uses MULX and needs no unpacking | 12 to 13 | 161 to 179 |
| Digits of 6 and 10 bits | 11 to 13 | 141 to 152 |

**I expected 8 µs per signature from the first version, and it took 16.** A third of that was cache misses, which the copying loop did not overlap. With IFMA the tables therefore win only
for one or two signatures, and serve only such calls. Without it they serve all.

With 24 validators at 4,000 transfers/s and no IFMA, in alternating runs on a quiet machine, the tables with digits of 5 and 8 bits took a validator from 0.360, 0.328 and 0.338 cores to
0.285, 0.294 and 0.316. Signatures fell from 95 to 53 ms/s, and at 60,000/s from 40 to 20. The p99 was 481 to 504 ms before, and 489 to 499 after.
