# A benchmark through gateways observed nothing, and reported no violation

No case with a script. **Found by** an independent test, by a model.

**How it showed.** `bench --validators 12 --topology reference --gateway --rate 20000`, at a limit of 20,000 descriptors, reported 0 heights, 0 events and 0
violations. Of 199,983 rows, 4,992 got a receipt.

**Cause.** Each gateway got up to 10,000 connections, so the observer could open none. The audit compared no header, and did not notice.

**Fix.** The gateways share half of the limit, by their rows. A run without a height, or with settled payments and no event, is `incomplete`. On the same four
cores, 191,039 rows now get a receipt. The gateway's own limit of connections also leaves descriptors free.

**Tests.** `TestRunWithoutObservationsIsIncomplete` and `TestRequestsToGatewaysLeaveDescriptorsForTheObserver`.
