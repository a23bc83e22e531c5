# The diagnosis of a removed firm blamed the members

**Found by** an independent test of the operators' tools, by a model, as a lead. Confirmed on real processes. A first attempt on an idle chain showed nothing,
because the members had not yet disconnected the firm.

**How it showed.** After `remove_firm`, that firm's `diagnose` named all four healthy validators as missing, and said that a quorum needed stake 3 more.

**Cause.** The checks of progress and participation took the members' disconnection for their failure. After a restart, the verdict did too.

**Fix.** A removed validator reports that it is not in the set, and checks only its own process and resources.

**Cost.** A firm that is readmitted while it reaches nobody gets no list of unreachable peers from `diagnose`. Its log has them.

**Test.** `TestRemovedValidatorBlamesNeitherTheChainNorItsMembers`.
