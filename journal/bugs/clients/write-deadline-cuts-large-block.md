# A validator cut off a block that was still being read

A reading of the [slow-link case](typescript-block-stream.md), by a model, suggested it, and a test confirmed it. A validator gave a client 30 s for a whole block or
other large answer. A block of 2 MB could not pass a link below about 560 kbit/s, except as far as buffers took it, although the Go SDK waits 384 s for one.

The deadline now applies to each 64 KiB. A reader that stalls is dropped after 30 s, as before.

Cost: a reader at 17 kbit/s holds one of its own signer's subscriptions for longer. Its memory was and is evicted after 1 s if another call needs it.

Test: `TestBlockOutlastsTheWriteTimeoutOnlyWhileItIsRead` in `internal/node/api`.
