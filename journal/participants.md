# Members without a validator

## Problem

A small firm had to run a validator to hold an account, and every validator adds to the cost of each vote. A trial as a user found that an issuer of a dummy currency
could already open accounts and pay, so the ledger lacked only the role. That trick ends at 256 members, and leaves such a member without history after a week.

## The role

| Option | Result |
|---|---|
| A firm with stake 0 | It would be in every epoch, which clients download and verify, and each admission would start one |
| An issuer without currencies | That is already the administrator of an estate, whose accounts receive nothing |
| **A third list in the rules, with an ordinary member record** | Chosen. No epoch changes, and clients of release 0.3.0 find its encryption key like any other |

Every change validated all members' keys, about 6 µs of curve arithmetic each. A participant's keys are validated only by the action that sets them. The test for a payee's membership searched the lists of
firms and issuers, and is now one map lookup. A client converted every member's encryption key at each refresh, and now converts a key when it first pays that member.

## History

A history segment proves its operations, but not that it omits none, so a client accepts it only from a server that it has a reason to trust.

| Option | Result |
|---|---|
| An observer per participant | A site serves 16, and the participant would still run a node with the whole ledger |
| A setting in the validator's and the client's configuration | No protocol change, but a forgotten line shows a week later, when the blocks are gone |
| **A sponsor in the ledger's state** | Chosen. The validator reads whom it sponsors, and the client proves whom to ask |

One pass over a block serves all sponsored members, each with its own directory and budget, so that none can use up the sponsor's.

A member that joins on day 100 has no history for the first 99 days anywhere, and its index refused every duplicate check. That was so for new firms too. A name with accounts is never admitted
again, so the ledger records the height of each admission, and a new index starts there.
