# A repeat lost its result when the payee moved its code

## How it showed

A firm paid a pacs.008 by the chain's directory of agents. The payee then pointed its BIC at another account. The same message now had other
terms than its original, and was a `possible_duplicate`. If the payee had freed the code, the reader refused the message, and the gateway answered 422.
Nothing was paid twice, but a hub that had lost the first response could never learn the result by repeating.

The search for more of the kind found one: the check of accounts also covered repeats, so any paid file became invalid once its payee had closed the account.

## Cause

Validation applied the present state to a payment that already had an outcome.

## Fix

| Option | Result |
|---|---|
| Read the directory as it was at the original's block | No validator keeps old states |
| Never compare the accounts of a pacs.008 | An operator who corrects a wrong row of `--agents` and imports again would be told `settled`, although the money went elsewhere |
| **Take the original's accounts if they come from the directory, and the message names the same agents** | Chosen |

The reader passes on an agent without an account as a problem of the payment, and the importer reports it unless the payment is such a repeat. `InstgAgt` and `InstdAgt` may
change when a payment is forwarded, so the usual comparison skips them; here they select the accounts, and must be equal. Accounts are no longer checked for any repeat.

A repeat whose original reaches the index only after its validation is still a `possible_duplicate`. That is not final, and the next repeat gets the result.
