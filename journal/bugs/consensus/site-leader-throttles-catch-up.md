# A site's leader set the speed of its catch-up

Case: `site-leader-throttles-catch-up`. Found by an independent test of faulty members, by a model. The follower of a stopped leader was found
in the simulator ([remaining tails](../../decisions/consensus/remaining-tails.md#a-download-that-stands-still)).

## How it showed

A faulty validator withheld its votes, and told its restarted neighbour a height that rose by 18 a second. The neighbour followed at that rate, and the
chain, which needed its vote, committed nothing for 60 s.

## Cause

A validator that is far behind asks only its own site while a local peer leads. That rested on the peer's claim, and ended only below 30 blocks in 2 s. The
threshold had no relation to the lag, or to what other sites could deliver. After 2 s with all peers the validator also returned to its site if that had nothing
to give, so the follower of a stopped leader downloaded for half of the time.

## Fix

The follower measures the heights that it gains in each window of 2 s, with its site alone or with all peers.

- It keeps the faster of the two, and measures the other after five windows.
- It keeps its site without a measurement if the last window halved the lag.
- It returns to its site only if a local peer claims a block that it lacks.

A faulty leader must so deliver as fast as all peers together, or it costs one window in six.

A threshold that is a share of the lag was considered. A low one lets a faulty leader stretch 10,000 blocks over more than a minute. With a high one, all
validators of a site behind a slow link download their own copies for half of the time. Only a measurement tells those cases apart.

## Cost

In a long catch-up behind a slow link, followers ask other sites in the second window and then in one of six. That was not measured with 120 validators.

## Tests

`internal/validator/sync/catchup/sharing_test.go`. The script's transfer now settles 4 s after the restart.
