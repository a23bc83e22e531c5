# A removed member's money

## Problem

Accounts belong to a name. Whoever was later admitted under a removed firm's name got its money, holds and IDs, and that was
the only way to release the money.

## Options

| Option | Verdict |
|---|---|
| A list of removed names in the state | Misses the members that were removed before protocol 5. |
| **Admit no name that has an account** | Chosen. Accounts are never deleted, and a name without one has no money. |
| A vote that moves the money | Entries derive from operations. Statements, streams and both SDKs would have to decode changes, or miss the credit. |
| Another member signs for the accounts | Much code assumes that the signer of a transfer is its payer. |
| **A vote appoints an administrator's keys** | Chosen. The payout consists of ordinary transfers. |

The state holds an administrator as an issuer without currencies, so keys, roles, quotas and API access needed no new code or
format. Its accounts receive nothing, and their open holds cannot be accepted.
