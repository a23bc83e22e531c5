# A remote signer of release 0.3.0 stopped every read, and no tool showed it

Case `old-signer-stops-all-reads`. An independent test of the operator's tools, by a model, found it in release 0.4.0.

## How it showed

Two of four firms had upgraded their validators but not their signers. `versions` and `governance check` saw nothing. After the activation of protocol 5, blocks committed, `diagnose`
found no problem, and every read of the present failed on every validator.

## Cause

The old signer refuses the tag of a read statement, and the voter discarded that error. Reports described only the validator's own binary.

## Fix

A validator refuses a signer whose protocol is below 4, at the handshake, and logs that it must be upgraded. It then does not start, so the firm sees the fault on its own patch day, where
`safe-to-stop` protects the chain. The code for signer protocols 1 and 2 is deleted on both ends. A signer still serves a validator of release 0.3.0, so it can be upgraded first.

The other option was to report the lower of both versions. A validator states its version in its certificate, before it knows the signer's, and every protocol now needs read statements.
So there is no state left in which such a signer is useful.

## Cost

A firm that still runs such a signer must upgrade it before its validator.

## Test

`TestValidatorRefusesASignerThatSignsNoReadStatement` in `internal/remotesigner`.
