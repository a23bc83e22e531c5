# A pruned block from before protocol 5 cannot be confirmed

This known issue of release 0.4.0 stays open. It was assessed by reading; nothing was built.

The mountain range starts at the activation of protocol 5, so no state commits to an earlier block's hash. Once the keys of its epoch have leaked or changed,
`receipt confirm` depends on two validators that still have the block.

| Option | Why it was not taken |
|---|---|
| Add the old hashes to the range at the activation of protocol 6 | Validators have pruned them, so they cannot compute one result. |
| Follow parent hashes back from the first block of protocol 5 | It needs every header in between, so an archive and a proof of linear size. With archives, `receipt confirm` already works. |
| A vote stores the root of an archive's hashes in the state | It needs no header or epoch field, and is the only complete fix. But it is a new governance action, state record, distribution of hashes and proof in both SDKs. Each voter needs an archive to check the root, and a chain without one gains nothing. |

Only chains that began before release 0.4.0 are affected, and only their blocks from that time. The remedy stays: destroy retired keys, and run an archive.
