# An import above its volume stopped after a short stall

Case `import-at-volume-times-out`. **Found by** an independent test of the [volume's admission](../../decisions/clients/volume-admission.md), by a model.

**How it showed.** At 104,000 B/s, a stall of 10 s left over 8,000 of 25,000 rows pending. At 1,024 B/s it needed no fault.

**Cause.** A file waits only after a `VolumeError`. The queue stands at up to 28 of its 30 s, and three paths let a call that had waited for the volume reach its plain timeout.

**Fix.** One rule instead of a case for each path: a timeout includes the `VolumeError` if a validator has refused for the volume, at a new height, since the call arrived.
A stall has no new height, so the repeated call gets a plain timeout, and the import still ends.

**Cost.** An import that was at its volume ends a lasting stall after two timeouts.

**Test.** `TestFileAtItsVolumeOutlastsAShortStallAndEndsInALongOne`.
