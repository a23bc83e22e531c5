# Returns and answers reached a payment that they did not name

Cases: `answer-accepts-other-hold`, `return-pays-other-firm`, `return-ignores-named-agent`, `shared-end-to-end-id-stalls`. Found by an independent test of the importer, by a model.

A pacs.002 accepted another payer's hold of 9,000 EUR, and a pacs.004 paid a firm that had not sent the named payment. Answers to 10,000 holds with one `EndToEndId` did not finish in 100 s.

## Cause

The search tried one reference after the other, and took the first that gave a payment with no contradiction. A CSV payment has no details, so it contradicted nothing: it won when the true payment
had too small an amount or another `MsgId`. Agents were dropped without `--agents`, and `OrgnlMsgId`, `OrgnlClrSysRef` and the date were compared only among several matches. Each answer loaded every payment with its `EndToEndId`.

## Fix

`selectOriginals` is the one comparison, for the index and the ledger. The payment must have every identifier. References select first; amounts and accounts can then only remove a payment. The index
loads the payments of the rarest reference, which it finds by counting keys.

A first version let a contradicting `MsgId` remove one of several payments, which again left the one without details. Only agreement selects now, and a contradiction refuses.

Requiring every stated element to be equal would refuse ordinary files, so there are three exceptions:

- An agent that forwards a payment replaces its `MsgId`, `InstrId` and date. They may differ if a `UETR`, a hold reference or two different identifiers name the payment.
- `holds.xml` has a `MsgId` of its own, which answers quote.
- A payment without readable details is named by its `UETR` or hold reference, if no other payment has that.

Cost: a return that names a CSV payment by its ID and states agents needs `--agents`. One that states a reference which the payment lacks is refused, with the element to remove.

Tests: `references_test.go` in `internal/backoffice/importer`.
