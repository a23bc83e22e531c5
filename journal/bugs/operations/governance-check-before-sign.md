# `governance check` seemed to reject every unsigned change

**Found by** an independent test of the operator's tools, by a model, as a lead. It was reproduced on real processes.

**How it showed.** In the documented order, `check` before `sign`, each firm read `the change would be rejected`, as for an invalid change.

**Fix.** If only signatures are missing or invalid, the message says that the actions are valid. The exit status stays 2, since programs that run
`check` before `submit` rely on 0 meaning that the change applies.

**Test.** `TestVotersSeeTheBalancesThatAnAdmittedNameInherits`.
