# In a stall, one timeout failed the whole queue of a client with a working token

Case `healthy-token-fails-queue-in-stall`. **Found by** an independent test of the SDK's signing, by a model. Release 0.4.0 has it too.

**How it showed.** In a stall of 65 s, about 2,860 unsent calls ended at once, and blamed a `KeySigner` that answered every request in 5 ms.

**Cause.** A failover signed the oldest batch again just before its timeout. That signature was abandoned, so for some milliseconds the token counted as hung, and every queued call was refused.

**Fix.** A signature has at least 1 s. **Cost.** With a hung token, a call can end 1 s after `Timeout`. A token that needs over 1 s can still show this.

**Test.** `TestSignatureThatStartsNearItsTimeoutDoesNotCountAsHung`.
