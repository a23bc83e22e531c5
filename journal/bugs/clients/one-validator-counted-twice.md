# One validator confirmed its own denial

On a starved machine, `TestOneValidatorCannotDenyACommittedOperation` got "the validator has no result" instead of `ErrPruned`, in half of the runs.
The first suspect was the timeout of 1 s for a second answer. A log of each round's end showed something else: the round had ended
with **two answers from one URL**, one counted as `firm-000` and one as `http://127.0.0.1:34995`.

A slow read is repeated on a spare connection to the same address. A plaintext server had 200 ms to state its name, and without a name it counted under its
URL. So one connection with a name and one without were two validators.

## The whole kind

The client took an answer's identity from mutable fields of the endpoint, and counted whatever it could not identify. The last column comes from reading the code of that release.

| One validator counted as two, or decided alone | Needs | In 0.3.0 |
|---|---|---|
| Its name is late on one of two connections | Plaintext, which only loopback allows | Only with two addresses; there was no spare |
| It claims another name on the spare connection | Plaintext | No |
| It serves its current and its announced key at two addresses | TLS, during its own key rotation | Yes |
| The endpoint reconnects through a load balancer between the answer and the count | A load balancer | Yes |
| It says that a block is pruned while the others are overloaded, and the client accepts a receipt by its certificate alone | A block from before protocol 5 | Yes |

## What it could cause

The round ended before the honest answer, so a lookup could miss a receipt that a reachable validator had. That result is "outcome unknown" in Go and
`undefined` in TypeScript, and neither is final: only the receipt of a cancel proves that an operation will never execute. The TypeScript client could also
drop a receipt that it already had, if it reached its deadline while it waited for a second answer.

A final wrong answer needed more than one faulty validator. The comparison of a block from before protocol 5, and the first freshness proof of a client, both
guard against a quorum of leaked keys. With such keys, one validator could have passed either check.

## Fix, in both SDKs

- The identity belongs to the connection, and is the firm's name, not its key. An answer takes it from the connections that carried it, and keeps it.
- An answer without an identity is kept, and counts as no validator. The answers from one plaintext URL count once.
- A proof ends the read at once, and waits for no name.
- "Pruned" stands for the chain only once no reachable validator can still answer.

Rejected: counting one URL once under TLS too. Behind a load balancer a client has only one URL, and would never get a second validator.

It remains that a client takes one validator's denial if no other answers within 1 to 10 s. The alternative is no answer from a client with one endpoint.

Tests: `TestOneValidatorDoesNotConfirmItsOwnDenial` and `TestPrunedBlockConfirmsNoReceiptWhileAnotherValidatorIsOverloaded`, on a virtual clock. Each case failed
10 of 10 runs before the fix. `clients/typescript/test/confirmation.test.ts` has the same cases.
