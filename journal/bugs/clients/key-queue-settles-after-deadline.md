# An imported payment settled after its deadline

Case: `key-queue-settles-after-deadline`. Found by an independent test of the importer, by a model.

The import sends no payment within `--timeout` plus 35 s of its `RjctTm`. With the members' keys unreadable for 52 s and a stalled chain, one still settled 2 s late.

The Go client gave an operation one `Timeout` to wait for keys, and another in the submitter. Both now count from the call, as the check of ID reuse already assumed. A batch could also be signed up to a
sixteenth of `Timeout` after its first operation's had ended, which exceeds the import's 5 s of slack from `--timeout 80s` on; that is now at most 4 s.

Doubling the import's margin was rejected: it would refuse payments that are in time, and leave other callers with twice their timeout. Cost: after a long wait for keys, less time is left for the receipt.

Tests: `TestWaitForKeysIsPartOfTheTimeout` in `client`, and `TestTimeoutCountsFromTheReceiptOfAnOperation` in `internal/sdk/submission`.
