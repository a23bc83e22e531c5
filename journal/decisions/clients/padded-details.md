# Padded details

## Problem

Encrypted details had three weaknesses, all found by reading. Their length was exact, which tells "yes" from "no" and often
identifies a customer's name. AES-GCM does not commit to its key, so a payer could build one text that a payee's current and
retired keys decrypt differently. And the 96-bit synthetic nonce allows a pair of keys about 2^32 messages, which is 12 days at
4,000 a second; no limit was stated.

## Options

| Option | Verdict |
|---|---|
| A padding element inside the old form | Old readers keep working, but show the element and call a retry a conflict. It does nothing for the nonce. |
| GCM with a key per message, and a commitment | An HMAC and a key schedule more per message, and 16 more bytes than the next |
| **SIV of HMAC-SHA-256 and AES-CTR** | Chosen. One 32-byte MAC is the tag, the commitment and the counter. 2^40 messages of up to 1,004 blocks overlap with probability below 2^-37. |
| Padding to powers of two | Up to twice the size, so half as many payments in a group |
| **Padding to multiples of 64** | Chosen. Memos of 1 to 61 bytes look alike. |

There is no version byte, since the old form has none: a reader tries both. A commitment in the new form alone would be
useless, because the payer chooses the form. So readers now also recompute the old form's nonce, a commitment of 96 bits.

Clients write the new form from protocol 3 on, whose activation is the point by which all of them are upgraded. Retries across
the activation are conflicts to the ledger, which clients resolve by plaintext. The comparison of unreadable details by length
had to go: the same details have another length in each form.

## Cost

A memo of 150 bytes, one core of an EPYC on a busy machine, single runs of `go test -bench . ./chain/encryption`: encryption
takes 2.2 µs, against 1.0 in the old form. A payment grows by 9 to 72 bytes. The benchmark's memos are 43 bytes shorter on
average, so that a transfer keeps its 250 bytes.
