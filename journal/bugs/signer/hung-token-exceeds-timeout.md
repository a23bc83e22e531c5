# A hung token held a call for 20 s, whatever its timeout

**Found by** an independent test with SoftHSM, by a model, on real processes.

**How it showed.** `transfer --timeout 2s` ended after 21 s while the token did not answer.

**Cause.** The submitter signs a batch under its mutex, which the timer that ends a call needs too, and the signature had no deadline.

**Fix.** The submitter waits for `Config.KeySigner` only until the batch's operations time out. While that signature has not
returned, further batches fail at once, unsent.

**Cost.** A goroutine for each batch that an external key signs. The first wait still holds the mutex, so it can delay the
client's reads and earlier calls by up to one timeout.

**Test.** `TestCallEndsWhileItsKeySignerHangs`.
