# A suspension that began between two polls reached a hub after a whole `wait`

Case `suspension-between-polls-waits`. Found by an independent test of the gateway, by a model, in release 0.4.0.

**Cause.** Only a change during a request ended its wait, and a request does not say which list its caller has.

**Fix.** If the list has changed after the time of the request's cursor, the wait lasts at most 2 s. A digest of the list in `next` lost: instances of release 0.4.0
would refuse that cursor, and hubs also resume from an event's.

**Cost.** An idle hub polls every 2 s until its next event. An instance that started after a suspension ended does not know of that end.

**Test.** `TestChangeOfSuspensionsBetweenTwoRequestsShortensTheWait`.
