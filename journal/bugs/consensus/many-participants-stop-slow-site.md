# With thousands of participants, `transfer` sent nothing in a slow site

Found by an independent test of slow links, by a model.

## How it showed

With 4,000 participants the command ended with "is not ready". In a site of 20 validators, 600 participants sufficed for a payment with a memo.

## Cause

Clients read the proof of all members. It had 418 KB, above the limit of a forwarded answer and what a flow carries in 20 s.

## Fix

The validator sends the hashes of up to 192 chunks of its own proof, and the server omits the chunks that recur in the current one. The restored proof is verified as before.
With 4,000 participants and one changed key, the request has 1.5 KB of hashes and the answer 4.5 KB. Lists of scheme records use the same encoding.

A read of only the payer and the payee was rejected by reasoning. It changes the API and both SDKs, leaves earlier SDKs out, and costs a commit for each new payee.
If most members change during one fault, the answer is large again.

## Tests

`TestMembersCrossASlowLinkAsTheirChangesOnly` and `TestDeltaRestoresAProofAndHoldsOnlyItsChangedChunks`.
