# Activating a protocol version safely

## Problem

A vote for a version that no binary had passed `governance check`, every validator exited at the activation height, and
no block was left in which to undo it.

## Options

| Option | Verdict |
|---|---|
| Proposers signal their version in the header | Automatic, but the header's encoding is fixed, and a signal takes a whole rotation |
| Validators submit a signal themselves | They hold no payment key, and should not |
| Only `governance check` looks at the peers | Advice, which a vote can skip |
| Each firm declares its version on chain, and activation waits for a quorum | Chosen for protocol 2 and later |

A declaration is a self-service change, so it needs no new signed format. The threshold is a quorum: a higher one would
let a few idle firms block an upgrade, and `check` names those that will stop. Firms that declare falsely can still halt
the chain, if the honest ones that are ready are not a quorum.

The first upgrade cannot have this rule, since release 0.1.0 must agree on every block before it. There the tools carry
it: each validator states its version in its peer certificate's subject, which 0.1.0 ignores and leaves empty; `check`
fails without a quorum; and `submit` refuses a version that the program does not know.

## The activation height and the ledger

The governance state switches its parameters a pipeline depth before the activation, because it describes the next
epoch. The ledger's own rules must switch at the height itself, and a checkpoint of version 1 cannot tell that height if
a second epoch was announced within the depth. The caller therefore passes each block's epoch.
