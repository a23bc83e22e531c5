# Each damaged part that a snapshot reused cost one exit

**Found by** a model, as a lead; a unit test confirmed it.

**How it showed.** The installation failed at the first damaged part and discarded only that one, so each further part took another start or import.

**Cause.** A download reused each part file by its name alone.

**Fix.** It verifies the files first, and downloads those that fail. The ID segments of a checkpoint that has loaded are exempt, since reading them may take
minutes. A lookup that finds damage there ends the process once; the checkpoint then no longer loads, and the next download verifies all of them.

**Cost.** One more read of the reused parts per installation.

**Test.** `TestOneImportReplacesEveryDamagedPart`.
