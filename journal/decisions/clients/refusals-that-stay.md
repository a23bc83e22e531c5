# Four delays and refusals in clients that stay

Each fix was worked out from the code and not built, since it could pay twice or accept the wrong hold. Each case has a remedy, and a `TestKnownIssue` test.

| Case | Option | Why not |
|---|---|---|
| The block time is ahead by more than the ID retention | `Submit` dates a refused operation again | That changes its generated ID, which the caller has stored for its retry. An old operation that has paid gets the same refusal. |
| | `NewOperation` takes the lag from a variable of the process | A process can serve two chains, and its first operation precedes every verified block |
| An interrupted return stays a possible duplicate of a later one | Send it in any case | It was reported as a possible duplicate, so the later one may be its replacement, and both would pay |
| A pacs.002 to a clearing system names its hold by a recurring reference | Accept an `InstdAgt` that the hold itself names | Any payer can write an unlisted payer's BIC into its hold, and then gets that payer's answer. It is the [find that undid the first fix](../testing/finds-since-0.4.0.md#the-finds-in-the-second-fixes). |
| A stream waits for a cut-off validator | A timeout below the 2 s between an idle chain's blocks | Every idle stream would reconnect. A second stream would double each client's download. |
