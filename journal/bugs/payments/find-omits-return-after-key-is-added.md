# `find` omits a return that was indexed before the key was added

Case `find-omits-return-after-key-is-added`, found by an independent test of the index, by a model. The payment was
shown as settled, without its full return.

A new key was tried on payments, and not on returns, nor on the firm's own late returns. It is now tried on all. A new
mark for unreadable returns would have missed those in existing indexes, so the index walks its list of returns instead.
The digest of the tried keys has changed, so that each existing index does this once.

Cost: one pass over the returns for each change of the keyring. Test:
`TestSearchFindsAReturnThatWasIndexedWithoutTheKey` in `internal/backoffice/importer`.
