# A revoked payment key read the present ledger through a slow site

Found by an independent test of slow links, by a model. No release had the fault.

A firm replaced its payment key while one site was bypassed. The other sites refused the old key at once. A validator of the slow site accepted it for as long as the links were slow, and
answered with a balance that arose after the revocation.

**Cause.** That validator checks a client's key against its own ledger, which stands still, and then [forwards the read](../../decisions/consensus/forwarded-reads.md). The servers saw only the validator's name.

**Fix.** The request names the client's signer and key. The server checks them after the read, so against a state that is at least as recent as the answer. The client gets "not ready".

**What remains.** Like any validator that lags, the forwarder accepts the key's connection until it has the revocation's block. It gives that client its own old blocks. A later test found that it also gave the latest header that it had
verified; that now needs a forwarded answer for the key within the last 30 s. A faulty server can skip the check, but it can publish the ledger anyway.

**Test.** `TestForwardedReadFailsWithAKeyThatOnlyOtherSitesKnowToBeRevoked`.
