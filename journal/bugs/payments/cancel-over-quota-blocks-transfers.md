# A cancel over its quota stopped a client's transfers

Case: `cancel-over-quota-blocks-transfers`. Found by an independent test of the core, by a model.

**How it showed.** A firm's `cancels` bucket was empty. After one more cancel, a transfer of the same Go client took 50 s, while a second client of the firm settled at once.

**Cause.** Cancels lead the client's queue. Each `OVERLOADED` paused all sending and left one outstanding batch, which was that cancel again. A change over the
`governance` quota did the same, and so did either kind if validators kept it in their pools, since two result timeouts also leave one batch.

**Fix.** Payments, cancels and changes each may always have one outstanding batch. A refusal of cancels or changes pauses only that class, and payments pass it.
A validator could now refuse only cancels for good, so every fourth pause moves to the next endpoint, without waiting: the first endpoint can return
before a long pause has ended. In TypeScript, 32 waiting batches of cancels took every slot; they now leave one.

**Cost.** While cancels or changes wait for their quota, the client changes its endpoint every few seconds, and payments may be limited to one batch at a time.

**Tests.** `TestPaymentsPassCancelsAndChangesThatWaitForTheirQuota`, `TestCancelLeavesAValidatorThatRefusesOnlyCancels`, and in TypeScript
"a transfer passes cancels that fill every outstanding batch".

**The reverse direction.** An independent test of this fix, by a model, found `payments-over-quota-block-change`: a change waited 57 s behind transfers over their quota.
It now passes payments that lack credit, and has its own queue in TypeScript. `TestChangePassesPaymentsThatWaitForTheirQuota` covers Go,
and "a change passes transfers that fill every outstanding batch" TypeScript.
A change that replaces the client's key can therefore precede its queued payments, which are then refused.
