# A payment did not wait for the accepts that funded it

Case `payment-overtakes-funding-accept`. Found by an independent test of the import, by a model, in release 0.4.0.

**Symptom.** The last payment of a file was finally rejected for funds that the file's earlier accepts brought.

**Cause.** An answer needs no funds, so it skipped `FundingOrder`, which therefore never saw its credit.

**Fix.** Answers pass through it, in `import` and in `prepared submit`. The first attempt passed `GetTerms`, which is empty for an answer that embeds no hold yet, and its test passed on blocks of 5 ms.

**Test.** `TestPaymentWaitsForTheEarlierAcceptThatFundsIt`.
