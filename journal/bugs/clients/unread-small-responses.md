# Calls held memory that nobody was charged for

Cases: `unread-small-responses` and `waiting-submit-memory`. Found by an independent test of the API's limits, by a model. The oversized
message was known from reading the code.

## How it showed

- A member set HTTP/2's stream window to 0 and made 35,000 small calls. They held 1 GB for as long as it answered pings.
- 1,000 waiting `Submit` calls, each with 2,048 cancels, held 474 MiB.
- `SubmitStream` went on reading a message that it had already found too large.

## Cause

net/http writes a response of under 4 KiB, and the end of any response, after the handler has returned. The call's charge had been released by then, and
that write had no deadline. A refusal was never charged, and neither were headers or the megabyte that a connection buffers of unread requests.

A batch was charged three times its encoding, but an operation of 11 bytes decodes to over 200.

## Fix

- A call is charged, headers included, until its HTTP/2 stream has closed. Only the deprecated `http.CloseNotifier` reports that: the request's context ends
  before the last write.
- Refusals are charged too, and have the last 16 MiB of the 128 to themselves. Beyond that, the caller loses the connection.
- The first write of a response discards the unread request, and starts a timer of 30 s that closes the connection.
- Each decoded operation is charged 512 bytes. A stream whose queue is full, and a reflection stream, are charged the connection's buffer.
- A stream's message is refused as soon as it has exceeded the limit.

The obvious fix, a flush inside the handler, was dropped on reading net/http: a client that stops reading its socket can still block the last frame of
every stream. The slot of `concurrent_requests` is still released when the handler returns. Releasing it later would refuse a client that sends its next
call as soon as it has the answer.

## Cost

Two short goroutines and a timer for each call. One validator holds about 100 waiting `Submit` calls of 2,048 operations; further ones are `OVERLOADED`.
The two scripts now measure 77 and 39 MiB.

## Tests

`internal/node/api/unread_test.go`.
