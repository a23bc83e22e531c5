# A backlog floods overloaded validators

The fault audit, run by a model, found it in `large-backlog`, and the simulator showed the same collapse.

**How it showed.** With too little CPU time the chain committed far less than its processors allowed: with half the time, 8 to 27% of the transfers. After a stall, 120 validators
on 32 cores needed a minute to pass their fence. Validators declared their links slow.

**Cause.** Credits grew on the assumption that a pool shows the other origins' batches within 120 ms, so the pools took ten times their target. Failed rounds wasted the execution of full blocks.
Probes waited for the processors.

**Fix.** Credits grow only with commits while the pools may lag, blocks after round 0 are smaller in an overload, and an overloaded validator starts no verdict on links.
[The decision](../../decisions/consensus/overload.md) has the figures, and what remains: `large-backlog` needs more than 32 cores, and the sampled runs still have long gaps.

**Cost.** For 5 s after a stall, a firm's window triples with each round of commits instead of every 120 ms. In an overload, a site whose links really are slow is bypassed only once it declares that.

**Tests.** `TestCreditGrowsOnlyWithCommitsAfterAStartAStallOrASlowHeight`, `TestThroughputFollowsTheProcessorTimeInAnOverload` and `TestOverloadedValidatorsPassTheirFenceInSmallBlocks`.
