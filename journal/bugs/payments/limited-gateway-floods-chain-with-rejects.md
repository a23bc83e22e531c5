# A gateway with a limited key flooded the chain with rejects

An independent test of the fixes of the importer and the gateway, by a model, found it before any release
(`limited-gateway-floods-chain-with-rejects`).
With 1,000 holds from another account to a suspended payee, an idle chain grew by 8 MB in 15 s.

**Cause.** The release was repeated after 250 ms for every failure, also for one that a block records and that no repeat can end.

**Fix.** It skips the holds that the key's role excludes, and runs again when that role changes. After any other recorded failure its delay doubles
from 5 s to an hour. A single attempt, as before, would leave holds open after a passing fault.

**Test.** `TestReleaseThatTheKeyCannotSignIsNotRepeatedAtOnce`.
