# An old binary exited before its peers had the last block

A model saw `TestBinaryStopsAtAProtocolVersionThatItLacks` fail once while it worked on other code.

**How it showed.** In one of about 45 runs, three validators exited at the activation. The fourth stayed in round 1 of the height before it, and never exited.

**Cause.** Each validator exited as soon as it had applied the last block of its protocol. The fourth lacked that block's certificate, and had no peer left to ask.

**Fix.** A running validator serves its peers for 5 s after that block. One that starts at that height still exits at once. The test then passed 100 runs, ten at a time.

**Cost.** The exit comes 5 s later. A validator that is further behind than it can download in that time gets the blocks once its peers are upgraded.

**Test.** `TestOldBinaryServesItsLastBlockBeforeItExits`.
