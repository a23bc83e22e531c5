# The sizing example for 4,000 transfers a second allowed about 3,500

Case: `sizing-example-below-4000`, found by an independent test of the manual, by a model.

**Cause.** The example's disk budget of 2 TB left out the fifth that `genesis create` reserves for admissions.

**Fix.** The example has 2.3 TB, and the SSD sizes follow it.

**Test.** `TestSizingExampleAllowsItsStatedRate` takes the flags from the page.
