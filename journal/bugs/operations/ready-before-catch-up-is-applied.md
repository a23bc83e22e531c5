# A validator was ready 28 blocks behind

**Found by** a model that compared the fault tests with those of 84036ec. Since 1391d4fa, `TestValidatorJoinsDespiteAPeerThatNeverServesAndPeersThatPruned`
had waited for a lag of 16 blocks, instead of requiring it when the validator becomes ready.

**Cause.** Readiness compared the network's height with the decided height, while clients read the applied one. Catch-up decides many blocks in one turn,
and applies them after a sync. Over 24 seeds the lag at readiness was up to 28 blocks.

**Fix.** A validator that has been far behind is ready once it has applied the height that the network had then. The lag on those seeds is at most 2.

**Rejected.** A permanent limit on the applied height would make a validator with a slow disk unready after 16 blocks, about 0.5 s, instead of 2 s.
A lower limit for becoming ready would never be met behind a slow link.

**Cost.** Readiness follows up to 40 ms later on those seeds.

**Test.** That test has its former assertion again, besides the later one on the height at the start.
