# Exit status, crashes and repeats

## Problem

Release 0.1.0 used exit status 2 for "final, not settled". The Go runtime uses 2 for a panic, a fatal error and an
uncaught SIGABRT or SIGQUIT. With two of four validators stopped, SIGABRT during a `transfer` gave 2, and the transfer
settled once they returned. A script that believed the status would pay again under a new ID.

The same kind had three more members, each reproduced on that release:

| Step | Result |
|---|---|
| Standard output is a closed pipe | SIGPIPE ends the process after the payment and before `--receipt` is written: an empty file |
| Any crash without `--id` | The generated ID was never printed, so nothing could be looked up |
| `transfer --id rent` twice | `settled` twice, with no sign that the second moved nothing |

## Options for the status

| Option | Result |
|---|---|
| Keep 2, and catch the signals | Leaves panics and fatal errors in any goroutine |
| Keep 2, with `debug.SetTraceback("crash")` | Old scripts keep working, and I preferred it at first. But the runtime still exits with 2 before `main` (no memory, no thread under a pids limit) and as process 1 of a container, where the re-raised signal is ignored. It also dumps a core that holds the payment key. These are read from the runtime's rules, not tried. |
| A supervising parent process | The parent is a Go program too |
| **Move "not settled" to 4** | Chosen. No crash can produce it. It costs one changelog step. |

`diagnose`, `safe-to-stop` and `governance check` keep 2 for "no". A crash that is read as "not safe" or "critical" errs on
the safe side, so a break would gain nothing.

Client commands also treat SIGHUP, SIGQUIT and SIGABRT as Ctrl-C, and exit with 3 and the lookup key. SIGHUP stays ignored
under `nohup`. SIGPIPE is caught, the receipt is saved before it is printed, and a failed write to standard output fails
every command, since several had ignored it.

## Marking a repeat

A validator answers a retry with the original's receipt, which has no mark. The command already reads the latest block
before it sends, so an outcome at or below that height is a repeat. A repeat result in a later block counts too, unless
the command generated the creation time: then only its own failover can have sent the other copy.

`governance submit` used a new ID each time. After an unknown outcome the second run was `rejected` with `invalid_change`,
although the change had applied. One ID per change would have made a rejection permanent, so the ID is a hash of the
signed change and an attempt number, which advances only past a proven rejection.

## Terminal output

Escaping field by field had missed `statement` and `watch`. The root command now wraps standard error, all JSON, and
standard output if it is a terminal. The escapes are JSON's, so one writer serves text and keeps JSON lossless.
