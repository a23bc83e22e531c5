# Raw system calls and our own signature code

## Problem

Both were [written for 120 validators on one machine](../testing/cpu.md). The system calls bypassed the Go scheduler and needed `unsafe`.
`internal/crypto/ed25519batch` is field arithmetic in AVX-512 assembly, in the code that decides who may move money. The rule was
set beforehand: each stays only if alternating runs on separate machines show a gain of over 10% in rate or p99.

## Method

59cdbbe removes the system calls, and 52cbd02 also the package, which leaves the library's batch verifier. The runs had 24
validators on two-core machines with IFMA, in six sites with the reference round trips. The builds alternated.

## Results

60,000 transfers/s for 15 s, in the SDK's batches:

| Build | p50, ms | p99, ms | Cores per validator |
|---|---|---|---|
| Both | 524, 520, 500 | 801, 696, 647 | 0.62, 0.64, 0.64 |
| Neither | 516, 518, 518 | 727, 715, 726 | 0.74, 0.71, 0.71 |

That is no gain in p99, and I took the removal for settled. But a batch at that rate holds many transfers under one signature. With
`--max-batch-operations 1` and 16,000/s offered for 10 s, which saturates every build:

| Build | Committed per second | p99, s |
|---|---|---|
| Both | 14,098, 12,782, 14,625 | 3.5, 6.8, 2.6 |
| Neither | 11,340, 11,234, 11,947 | 6.9, 7.0, 6.1 |
| Our signature code alone | 14,177, 14,038, 13,588 | 3.4, 4.0, 3.4 |
| Neither, alternating with that | 11,578, 11,544, 10,668 | 6.2, 7.0, 6.7 |

## Decision

The signature code raises the rate of singly signed transfers by 24% in the mean, and is restored. Its two parts, the shared term per
key and the assembly, were not timed apart here; [by themselves](../testing/cpu.md#signatures) they take a check from 22 to 18 and to 4 µs. The highest
rate in the SDK's batches was not compared. The system calls add nothing to that rate (13,835 against 13,934), and stayed removed until [a quiet machine showed their gain in CPU](thread-wake-ups.md).
