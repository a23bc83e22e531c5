# One payment replaced the payee's index

Case: `payment-replaces-index`. Found by an independent test of reconciliation, by a model.

A group of 0.13 EUR carried a bbolt file in its legs' details. The payee's index stored those bytes in a node of several pages, and the next start took the
whole file for one of release 0.1.0, converted the payer's records and replaced the index. The forged statement verified.

The detection accepted a bbolt meta page at 16 KiB or 64 KiB, where machines with larger pages put the second copy. In the present format those offsets hold data.

Looking for the B-tree's header first was the obvious fix, but a file that has lost both headers would then still be taken for the payer's. Requiring zeros before
any later meta page was tried on paper next, and would silently select the older transaction after one flipped bit in that padding. Now the first meta page, which no payer
can reach, gives the offset of the second. Only if it is damaged are the other offsets searched, and a candidate must then follow nothing but zeros.

An index that was already replaced has `migrated_height` in `index --json`, although release 0.1.0 never wrote it. It must be rebuilt.

Test: `TestStoredBytesNeverSelectTheFormatOfTheFirstRelease` in `internal/backoffice/history`.
