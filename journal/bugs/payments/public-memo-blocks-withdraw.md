# A party could not withdraw from a group with another payer's public memo

Case `public-memo-blocks-withdraw`. Found by an independent test of the commands, by a model, in release 0.4.0.

**Symptom.** `prepared withdraw` exited with 3 on every repeat, and the group then settled.

**Cause.** The SDK's guard against publishing plaintext covered every leg of the withdrawn group.

**Fix.** It covers only the firm's own legs. The command does not apply it, since a prepared file has a plaintext memo only by its payer's choice.

**Cost.** A withdraw publishes the memo that another payer has left unencrypted, as the group would have.

**Test.** `TestAnotherPayersPublicMemoDoesNotPreventAWithdraw`.
