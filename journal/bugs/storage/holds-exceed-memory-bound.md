# One member's holds took three times the documented memory

Case: `holds-exceed-memory-bound`, found by an independent test of the limits, by a model.

**How it showed.** Among 1,000 members, one opened 999,000 holds, which took 913 MB. Now 120,000 open, and take 167 MB.

**Cause.** Beyond 100,000 holds a payer could still open 1,000 to each payee.

**Fix.** That reserve falls to 50 from 120,000 holds, and to 4 from 130,000. Three keys or aliases count as one more hold. It is policy under
protocol 5, and a rule of 6. A fixed total lost, since a few silent payees would stop all of a payer's holds. A reserve divided by the number
of members lost, since the importer checks the limit without that number.

**Wrong guess.** Counting holds alone satisfied the case, and left 436 MB: a hold with the longest names takes 1,184 bytes, and 2,295 with
two keys and an alias. The worst mix now takes 289 MB, with full lists of expiries and returns.

**Cost.** A payer whose holds have two keys reaches the lower reserves at 72,000, and the importer assumes that it does.

**Tests.** `TestOneMembersHoldsStayWithinTheDocumentedMemory`, `TestPayerAtTheBoundOfProtocolV6OpensNoMoreHoldsToABusyPayee`.
