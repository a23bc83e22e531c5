# Slow links and an outage on 120 machines

## Question

Three faults take far longer than their limits: a crawling site that a quorum needs, a site that crawls for minutes, and an outage with lost disks. What is on the slow links then,
and what do the validators wait for? One machine cannot answer that. It has no spare CPU for 120 validators, and 24 have a twenty-fifth of the connections across a link and certificates of a fifth of the size.
How a capped link between such machines queues and drops has not been measured either, so the emulator's model of it is a guess.

The smallest set that answers this has 120 two-core virtual machines, and one four-core machine per site for the clients, with packets of 1,500 bytes.
