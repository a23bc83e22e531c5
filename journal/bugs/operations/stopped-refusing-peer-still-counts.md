# The resolution of a refusing peer counted after that peer had stopped

**Found by** a model's reading of the [comparison in refused handshakes](../forks/abandoned-validator-with-rotated-key-never-stops.md), and reproduced in the simulator. It did not run on real processes.

**How it showed.** A validator without sessions adopted a resolution that two of four firms had announced a minute apart. The first could have stopped to correct it meanwhile, and
only an operator can replace an adopted resolution.

**Cause.** A connected peer's resolutions are forgotten with its connection. A refusing peer has none, so they stayed until its next handshake.

**Fix.** They count toward an adoption for 30 s after its last refusal. A running peer repeats them every few seconds.

**Test.** `TestResolutionOfARefusingPeerThatHasStoppedDoesNotCount`.
