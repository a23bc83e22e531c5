# `SubmitAsync` sent one payee another's details

Case: `go-details-read-after-return`. Found by an independent test of the Go SDK, by a model.

An operation that had to wait for the members' keys was queued with the caller's `Details` pointer, and encrypted later. A loop that reused one value sent its last content
to every payee. With the keys at hand the client encrypts within the call, which is why no test saw it.

The queue now takes a deep copy. Every other field of an operation is a string or a number. The direct path copies nothing.

Test: `TestDetailsMayBeReusedAfterSubmitAsyncReturns` in `client`.
