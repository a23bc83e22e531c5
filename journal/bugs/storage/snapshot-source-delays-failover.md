# A faulty source of a large snapshot delayed a failover

**Found by** a model's reading of the [failover timer](../signer/failover-stalls.md), and reproduced in the simulator. It did not run on real processes.

**How it showed.** Three standbys without blocks had one source, which offered its snapshot after 15 s and withheld the last part. No block followed within 30 s,
although the replaced machines waited with every block.

**Cause.** Each 1 MiB of a snapshot restarted the timer, whoever served it. Parts that were already on disk counted too.

**Fix.** A snapshot is progress only under the rule for blocks: peers with over one third of stake have the height. The exception was meant for two machines that
both need the snapshot, and would interrupt each other. They do, but stored parts outlast a process, so each turn adds 20 s of download.

Removing the exception alone would not do. A new process verifies the stored parts first, and once that takes 20 s, neither machine would add a part.
So the first listing of a process stops the timer. Later ones do not, since a faulty origin can cause any number of them.

**Cost.** If both machines need a snapshot that only a third of stake or less has, both download it, and restart every 20 s until one has it. Stopping one of them avoids that.

**Tests.** `TestSourceOfALargeSnapshotCannotDelayAFailoverBeyondThePromisedTime`, `TestMachinesThatBothNeedASnapshotCompleteItAcrossFailovers` and
`TestSnapshotDownloadPostponesAFailoverOnlyWithAnHonestSourceOrWhileItListsParts`.
