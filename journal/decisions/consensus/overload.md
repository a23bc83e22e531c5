# Backlogs and overload with too few cores

## Question

The audit's `large-backlog` runs 120 validators, their clients and the link emulator on 32 cores, and misses its limit of 30 s to a receipt. Only a machine of that
size, with nothing else on it, can answer: how much CPU time does the load need, where does the rest go, and do the four large profiles pass?
