# Tables for the keys that sign most

## Problem

On a processor without AVX-512 IFMA, signatures took 95 of a validator's 350 ms of CPU per second at 4,000 transfers/s. A relay must verify before it forwards, so
a call has about three signatures, and its 256 doublings cost more than they do. But the same few hundred keys sign everything.
