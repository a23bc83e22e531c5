# A new reader follows the guides of 0.4.0

**Problem.** The manual had just been rewritten from 62,762 to 42,594 words, and its writer had run only some of it.

**Method.** The reader was a model, not a person. It had the built program, `--help` and the manual, and read no source
code until it had run most of what follows. It ran the firms' shell examples as
they stand. For the operators' guides it used four or five firms on loopback addresses, as root and with plain
processes in place of `sudo` and systemd. Each procedure ran once.

## What ran

| Area | Result |
|---|---|
| Every shell example of the firms' guides, and the API with curl | They work, apart from the rows below. |
| Retries, imports and a late return after the ID retention | Each pays once, or is refused with its cause. |
| The Go SDK in a new module, and the packed TypeScript client in a new project | The examples work as written. |
| 69 variants of the CSV example and 19 of the pacs.008, as spreadsheets and people save them, with `--dry-run` | 65 give the expected result and 23 are refused. None is misread. The 18 refusals that were read name their cause. |
| Deployment, admission, key rotations, participants, suspensions across restarts, callers without the right, an administrator, observers, snapshots | They work. |
| A remote signer, a rotation into SoftHSM, a wrong PIN, a standby's takeover in both directions | They work. |
| The runbooks for a restore, a lost disk and key, a move, a site outage, a restart of all, a duplicate, stolen keys of both kinds, a stale observer, a compromised validator, damaged blocks, a divergence and lost signing logs | They work, apart from the rows below. The divergence was not real; only its steps ran. |
| The changelog's upgrade from a running 0.3.0, with a remote signer, a return to 0.3.0 and an old client across the activation | It works. A file, a transfer and a hold from before it each paid once. |
| A fork with two remote signers, one on each branch | It works; see below. |

Not run: the runbook for a full disk, `signer accept-loss`, a change of
sponsor, topologies, `Hub.java`, and the units, for which `systemd-analyze verify` only misses the binary.

## What stopped or misled the reader

| Where | What happened | Fix |
|---|---|---|
| Lost disk | `keys generate keys/consensus.key` failed, since a new home has no `keys/`. | The command creates the directory. |
| Snapshots | `snapshot verify FILE` failed without `--home`. | The page has the flag. |
| Holds by file | The example ran as the payer, with no open hold and no `decisions.xml`, and exited with 1. | It is complete. |
| Gateway | `hub.py send` waited for ten minutes without output. It sends a hold, and no payee was running. | The page and the program's usage say so. |
| Gateway | After the example that replaces the encryption key, the devnet's gateway refused payments for a "blinding key", which no guide defined. The guide had said to restart it, but not how. | The term is defined, and the devnet's page names the target. |
| Backups, divergence | `data/history/` did not exist, since nothing had been pruned. | The page says when it appears. |
| Fork | The page gave only the validator's user and home. With `fork apply` omitted on its signer, a validator opened no port, so `diagnose` could not say why. | The page names both. |
| Duplicate instance | The peers refused the original process, which the page did not describe. | It does. |
| Upgrade | `FIRM.index.new` stayed beside the index, and 0.3.0 printed the refusal `obsolete_form` as `unknown`. | The changelog says both. |
| Receipts | `receipt confirm` printed a receipt file and no outcome. | The page says so. |
| Messages | The program said "forgotten", "abandoned" and "kept" for expired, orphaned and canonical. | Its sentences use the manual's terms. Flags, fields, public names and `FILE.abandoned` stay. |

## The removed step of the fork runbook

The old manual told a firm on the orphaned branch to rename its remote signer's `data/`. That step is needless, since
`fork apply` starts a new signing log there. In the run, that signer had voted through height 752 on the orphaned branch,
and the canonical one ended at 715. After `fork apply` alone, its validator voted again, and the chain committed while
it needed that vote.

`ApplySignerRestart` was not untested, as had been assumed: `TestRunbookForkWithSignersObserverAndClients` reaches it
through the command. Two new tests check it directly. It must discard the earlier incarnation's votes, keep the new
one's on a repeat, and refuse an earlier, competing or foreign genesis file.

The first attempt to make the fork failed: the validators noticed that their homes were copies, and stalled. It took
`accept-signing-loss` on half of the stake.

## Limits, defaults and lost facts

The numbers of the guides, the API's limits and the quotas were compared with the constants in the source, by reading.
One was wrong: a standby takes over after 1.5 s, not within it. The byte formats and the derived sizing figures were not
checked.

A comparison with the old guides restored these facts: the changelog's fixes, `allow-transfers`, `--camt-version`, the
exit status of `find`, that `--endpoint` disables the fallback, patching a standby, the remote signer's user and home,
and the cursor that `watch` needs after a fork.

## Length

The aim of 35,000 words is missed: `docs/` has about 43,200 by `wc -w`, or 38,900 without markup such as `|`. The reader
found one repeated section, and added more than it deleted. About 9,600 words specify byte formats, from which the TypeScript
client is written. Moving them out of `docs/` would meet the number and shorten nothing, so they stay.
