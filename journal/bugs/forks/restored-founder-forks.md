# A restored founder started a second chain

Case: `restored-founder-forks`. Found by an independent test of membership changes, by a model.

## How it showed

A chain began with one firm and admitted three more. The founder spent its balance, and then restored a backup of its home from
before its first start. It signed another block 1, and gave a client a verified `settled` for the balance that it had spent.

## Cause

A signing log without votes could be copied freely, since that is how a generated home reaches its machine. At height 0 the rejoin
quorum is that of the genesis file, so a sole founder waited for nobody. It did not even know the admitted firms' addresses.

## Fix

`signer.Create` now records the file's identity, as `Open` does. If the firm alone is a quorum of the first epoch, a log without
votes counts as restored unless it is the file that was created. The validator then signs and answers nothing. The admitted firms
dial it and prove their epochs, and it catches up with no operator.

| Alternative | Why not |
|---|---|
| Treat every copied log without votes as restored | A devnet that is copied to its hosts, as documented, would never start. A founder without a quorum of its own needs answers from peers, which show it the chain. |
| Wait a few seconds for a dialer | The peers may be unreachable for longer. |
| Compare the genesis time with the clock | A chain may start weeks after its genesis file, and a restore may come minutes after. |

A snapshot of the whole machine keeps the file's identity, so no local check finds it. That is more than a third of an epoch's stake
rolled back, and ends in a [detected fork](forks-across-epochs.md).

## Cost

A sole founder whose home was copied before its first start, or was created by an earlier release and never started, runs
`accept-signing-loss --stall-height 0` once. `diagnose` names the command.

## Tests

`TestRestoredFounderWaitsForTheFirmsThatItAdmitted` and `TestCopiedHomeOfASoleFounderStartsAfterTheNamedCommand` in `internal/operator`.
