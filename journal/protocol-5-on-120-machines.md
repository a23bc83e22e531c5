# Protocol 5 on 120 machines

## Question

With 12 validators on one machine, the compact batches, the mempool without scans and the declarations of slow validators carry 125,000 transfers/s. But 24 validators
have proved no model of 120 at saturation, and 120 on one machine have no spare CPU. Before protocol 5 is final: is the serial chain of proposals still the limit
on 120 two-core machines, or is it CPU, and which stage's? Only the first would need another change of the protocol. The same machines show whether
forwarding keeps a crawling site of 20 validators within its links.

The smallest set that answers this has 120 two-core machines, and one eight-core machine per site for the clients.
