# Fourteen requests of 4 MiB took 3 GiB

Case: `json-request-exceeds-memory-budget`, found by an independent test of the gateway, by a model.

**How it showed.** Bodies of empty JSON objects or XML elements exceeded their reservations many times.

**Cause.** A body reserved 8 times its size, and was decoded completely before the payments were counted.

**Fix.** Decoding ends at the 1,001st payment, after 100 problems, at the end of the `wait`, or once a carried document cannot fit. XML reserves
memory by its elements. See [the decision](../../decisions/clients/cost-of-a-request.md). The case now peaks at 105 MiB.

**Test.** `TestRequestOfAnyShapeStaysWithinItsReservation`.
