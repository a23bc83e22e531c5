# Memory of API calls

## Problem

Only large responses had a limit across signers. Six signers that each left 250 request bodies unfinished held 1.1 GiB.
`ListEntries` ended its reservation before it recorded its response, so that was not counted either. In the tests, 600 unfinished
bodies added 344 MiB to the heap of release 0.2.0, and 128 unread pages 364 MiB; both now stay under the tests' 192 MiB.

## Options

| Option | Verdict |
|---|---|
| Reserve the largest request before reading it, and wait | 350 KB for each of thousands of small calls, and HTTP/2 buffers 1 MiB per connection while they wait |
| Lower limits per signer | 120 signers multiply any limit that one busy firm needs |
| One budget for large responses too | 120 honest readers of one 2 MB block would evict each other, where today they queue |
| **Charge bytes as they are read or written, and never wait** | Chosen. At the limit the signer that holds the most is refused, or loses the connection of its largest call. |

A byte counts three times, for a doubling buffer and the decoded message, and a call 32 KiB.

## A body that timed out

net/http closes an HTTP/1.1 connection after an unread body, but not if the handler has replaced and closed that body, as ours
did for its size limit. The late bytes were then read as the next request. Every response now has `Connection: close` until its
request's body has been read to the end.
