# Every local user could start a stop rehearsal, and read profiles

K42 of the known bugs. **Found by** a review of the code, by a model.

**Cause.** The admin port checked only that the caller is on this machine.

**Fix.** Profiles, reservations and rehearsals need a socket of root or of the validator's user, by the kernel's table of TCP sockets. That table lists a closed socket as root's,
so only an established one counts.

**Option that lost.** The token of the exports. `go tool pprof` cannot send it, and `safe-to-stop` would need the home directory, so every caller would break, root included.

**Cost.** `safe-to-stop` needs `sudo`. Other systems than Linux have no such table, and still accept every local user. A proxy or tunnel counts as its own user.

**Tests.** `TestOtherUsersGetNoProfileAndStartNoStop`, `TestClosedSocketIsNotTrusted`.
