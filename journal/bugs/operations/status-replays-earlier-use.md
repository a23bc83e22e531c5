# A replayed receipt answered for a later use of its ID

Case: `status-replays-earlier-use`. Found by an independent test of the clients with a faulty validator, by a model.

An ID was rejected, forgotten, and used again for a payment that settled. One validator answered the lookup with the genuine first receipt,
and both SDKs reported `rejected`. They matched a receipt by signer and ID only.

Requiring an equal creation time was the first idea. It is wrong within the retention, where the earlier operation is the true answer for its ID
whatever time the caller names. So a lookup with a creation time now refuses a receipt only if the ledger may have forgotten it first, by the
inequality of [forgotten-ids](../payments/forgotten-ids.md), and asks the next validator. A cancel is exempt and a hold counts from its proven end, as in the ledger. If every
validator gives the old receipt, the answer is "pruned". A lookup without a creation time asks for any use, and can still get an earlier one.

The first fix still failed the case in `status`: a new process knew only the epoch of the receipt, not the vote that had shortened the retention. Such a
receipt now makes the client read the latest epoch first.

Tests: `TestReceiptOfAForgottenUseDoesNotAnswerForALaterOne` in `client`, and `id_reuse.test.ts`.

**Script.** The SDK now refuses its chosen ID, so its set-up fails. A copy with `acceptsIncompleteHistory` gets `settled` from every lookup.
