# Waking threads

## Problem

At 4,000 transfers/s a validator of 24 took 0.47 cores, and switched threads 6,500 times a second. `perf`, which unlike Go's profiler sees the kernel and the runtime's
own threads, put a third of the CPU into that: 76 ms/s in the runtime's monitor thread, 58 in waking and parking threads, and 29 in `epoll`.
