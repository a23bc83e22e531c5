# A repeated command refused the receipt that it had saved

Case `receipt-file-refuses-own-receipt`, found by an independent test of the firms' tools, by a model.

Steps: run `status LEG --receipt FILE` twice, or a second `accept --receipt FILE` of one hold twice.

Cause: the file holds the receipt of the group or of the first answer, and only its top-level ID was compared.

Fix: a receipt fits if its operation consumed the ID, or answers the same hold. Test: `TestRepeatedCommandAcceptsTheReceiptThatItSaved`.

`answer-replaces-receipt`, found by an independent test of these fixes, by a model: a late reject then replaced the accept's receipt, as if after a fork. Only a settled answer of the same kind fits now, and no rejection replaces it.
