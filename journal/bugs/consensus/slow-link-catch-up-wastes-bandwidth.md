# A stream on a slow link discarded most of what it downloaded

Case: `slow-link-catch-up-wastes-bandwidth`, found by an independent test of the [fix for slow validators](../clients/read-witnesses.md), by a model.

Over a link of 2 Mbit/s, `index` had half of a 6.6 MB backlog after 60 s and 15 MB. A stream left each endpoint that had cost it 3 s, also if the
firm's own link was the limit. The blocks in flight on the abandoned stream then slowed the next one, which was abandoned too.

The first switch is still prompt. The next endpoint is kept for 12 s whatever its pace, and each further one for 48 s, until an endpoint keeps up
with the chain. The same backlog takes 30 s and 7.7 MB. A comparison of endpoints by a probe was considered and not built: a near validator that
paces its blocks just below a far one's round trip would win it for ever.

Cost: a second slow validator in a row holds a stream for 12 s, and each further one for 48 s. One that sends nothing is left as soon as before.

Test: `TestStreamRarelySwitchesIfEveryEndpointIsEquallySlow` in `client`. The TypeScript client has [a similar rule](../clients/typescript-block-stream.md).
