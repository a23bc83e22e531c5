# Test tiers, the layout, and the checks of release 0.4.0

The README's test command took over 20 minutes on two cores. Twenty small packages stood beside the six main groups, and
`package main` had 9,000 lines.

## Tiers

| Option | Result |
|---|---|
| `//go:build e2e` on every file with a slow test | Not tried. Many files mix quick and slow tests and share fixtures, so each would have been split, and a plain `go vet` would not compile the slow half. |
| Keep `-short`, and document it | Rejected: the command that a newcomer types would stay the slow one. |
| One constant behind the build tag, which `testtier.SkipIfQuick` reads | Chosen. It replaced 20 uses of `testing.Short()`, and `devnettest` calls it for every test that starts a process. |

A test that `-run` selects is never skipped. Otherwise every documented command with `-run`, and `scripts/check-mutations`,
would have passed without running anything.

In a fresh clone at 7258a3a2, without root, on two cores and with an empty build cache, `devnet --demo` took 75 s and
`go test ./...` 347 s. Other work shared those cores at first. That missed the five minutes, so the simulated latency runs
(56 s) then moved to the second tier. All of `.ci/run` took 747 s on 30 cores, against 1,056 s before the
[virtual clock](virtual-clock.md).

**The virtual clock can crash the race detector.** One run of the client's tests ended with a segmentation fault in the
runtime. Go 1.26.8 runs a bubble's expired timer on the thread that sets it, always in the bubble's one race context
(`timer.unlockAndRun`), so two threads can use that context at once. That cause comes from the stack and the runtime's
source; the crash was not reproduced. `make test-race` now runs those packages with `-cpu 1`.

## Layout

A script moved the directories and rewrote imports and links in one commit. A second one split `package main` by type
information: it exported each name that crossed a new boundary, and turned methods into functions where their receiver
stayed behind. The `--help` of every command and the list of tests were compared before and after.

Three things went wrong. An exported `ReadBlocks` hid the embedded client's method of that name, which only a different
signature revealed. The line wrapping changed a help text. A mutation's source pattern kept the old package name, which
the first full CI run found.

`backoffice/history` and `test/compatibility` keep their names, and `index` was rejected as a package name because it is
the commonest variable.

## Seeds and fuzzing

4,000 simulator seeds from 7,100,000 passed before the last changes, and 20,000 from 8,200,000 at 107d316b, which has the
release's product code: 1,004,717 blocks, with a slowest recovery of 26.1 s.

Each fuzzer ran for ten minutes on one core of a busy machine, at 80b49873, b2d039a7 or f89ce231.

| Fuzzer | Executions, millions |
|---|---|
| `FuzzCompactBatchKeepsItsOperations`, `FuzzOperationsAndResultsOfProtocolV5` | 3.3, 2.9 |
| `FuzzFreshnessProof`, `FuzzReceiptWithAncestryProof`, `FuzzTileRequest` | 0.3, 0.5, 1.2 |
| `FuzzSchemeActionsGiveAStateThatDecodes`, `FuzzReadStateOfProtocolV5` | 0.4, 1.3 |
| `FuzzReadStateManifest`, `FuzzParseGenesis`, `FuzzDecodeFrame` | 0.3, 1.4, 4.6 |
| `FuzzReadSegment`, `FuzzVerifiedContent`, `FuzzDecodeEntry` | 0.7, 1.7, 2.3 |
| `FuzzReadCarriedDocument`, and `FuzzRead` of payment files | 6.6, 1.0 |

`FuzzDecodeEntry` failed after 12 s: an index entry whose flags announced an empty section decoded to a value that encodes
differently. No release writes one, and the decoder now refuses it. The figure above is from the run after that fix. A full
disk ended the first runs of two others.

## The cases of earlier bugs, at 7258a3a2

Of 164 cases, 130 were absent, 30 failed in their set-up, and one waits forever for an outcome that protocol 5 renamed. The
[same three as before](audit-of-0.4.0.md#the-cases-of-earlier-bugs) showed. Eight of the set-up failures are not in that earlier list:

| Cases | Cause |
|---|---|
| Five that patch a faulty validator into the source | The directories moved. Two ran with corrected paths, and were absent. |
| `deployment-index-lacks-encryption-key` | It reads its commands from the deployment guide, which now creates the profile instead of copying it. The guide still installs the encryption key. |
| `unread-small-responses` | The validator reset its hand-written HTTP/2 connection. Of two further runs, one failed so too, and in the other the bug was absent. |
| `released-hold-exits-zero` | Over a round trip of 1.6 s, the repeat of a hold takes 40 to 41 s since bc063bbe, and took 37 to 39 s before. Both exceed the default timeout, which now ends the command before it sends: exit status 1 instead of 3. With `--timeout 100s` it reports the rejection. |
