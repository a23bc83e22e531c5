# A backup replaced a symbolic link, and left the real backup outdated

Case: `backup-replaces-symbolic-link`, found by an independent test against the specification of rename(2), by a model.

**Cause.** The check followed the link, and the rename did not. Every output had this fault.

**Fix.** `disk.StreamSystemFile` resolves the link first, also one whose target does not exist yet, so its temporary file is on the target's volume.
Refusing links lost, since they are valid use. It costs one system call.

**Test.** `TestNoOutputReplacesAKeyAProfileOrAnIndex`.
