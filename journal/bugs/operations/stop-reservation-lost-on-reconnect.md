# A reconnection erased a stop reservation

An independent test of the operator's checks, by a model, found `stop-reservation-lost-on-reconnect`.

**How it showed.** One firm got a yes from `safe-to-stop`, and its connections to a second were reset. The second got a yes too, although both together leave no quorum.

**Cause.** The reservation was sent once, and the peer kept it with the connection.

**Fix.** The validator keeps its reservation, and sends it first on each new connection. That also covers a peer that restarts.

**Cost.** A peer that connects late counts the reservation for up to 30 s longer.

**Test.** `TestStopReservationIsRepeatedOnANewConnection`.
