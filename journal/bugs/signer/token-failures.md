# Failures of a PKCS#11 token reached too far, and wrong PINs were repeated

Cases: `staged-token-key-blocks-start`, `index-service-repeats-wrong-pin`, `rejected-pin-leaves-signer-running`, and logins that
fail with a vendor's own code.

**Found by** an independent test with SoftHSM, by a model, on real processes. The last was a known limit.

| How it showed | Cause | Fix |
|---|---|---|
| A validator exited at every start while the token of a staged key was away. | Its peer identity, API addresses and authorities each needed every key. | Each uses the keys that sign, and adds the others when they return. |
| The index service tried a wrong PIN every 10 s. | Only `signer run` exited with status 5. | Every command does, and the unit does not restart after it. |
| A running signer tried a wrong PIN once per key, and then ran on without signing. | Each key remembered its own rejection. | The first rejection stops all keys and ends the signer. |
| A vendor's code for a wrong PIN was retried. | Only standard codes counted. | So do a vendor's code from the login, and any failed login after which the token reports wrong PINs. |

**Cost.** A rejected PIN of a staged key ends the signer too. A vendor's code for an outage that begins between the opening of
a session and the login needs an operator's restart. The signer still needs every token at its own start, since only the token
has the public key.

**Tests.** `TestKeyThatFailsAtTheStartIsProvedOnceItSigns`, `TestKeyThatFailsAtTheStartGetsItsAuthorityOnceItIsActive`,
`TestRejectedPINEndsTheSignerBeforeAnotherKeyTriesIt`, `TestRejectedPINHasItsOwnExitStatus` and
`TestVendorLibraryMayPrintShareALoginOrLockItsPIN`.
