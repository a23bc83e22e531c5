# PKCS#11

## Problem

A PKCS#11 module is a shared library. The release is built with `CGO_ENABLED=0`, a static binary cannot load one, and the SDK
must build for Windows and macOS without a C compiler.

## Options

| Option | Against it |
|---|---|
| cgo in `wickerline` | Ends the static build and cross-compilation for everyone. |
| A build tag, and two builds of `wickerline` | The default binary would refuse a valid profile, and every program that uses the SDK would need the tag and cgo. |
| Loading without cgo, through `purego` | The binary becomes dynamic, and we would write the C structures' layouts for each platform. |
| A helper process (chosen) | One more file to install, and a round trip over a pipe per signature. |

Only the helper was built. `wickerline-pkcs11` uses `github.com/miekg/pkcs11` and is the only cgo in the repository.
`internal/crypto/pkcs11` starts it, and is portable. A crash or a hang in a vendor's library ends only the helper, which is started
again; the PIN is read only there. The release builds it for the build machine's platform.

## Decisions

- A key is named by an RFC 7512 URI wherever a key file is, so no command or profile needed a new setting.
- `pin-value` is refused, since the URI is a process argument and is written to profiles.
- A wrong PIN is tried once. Tokens lock after a few failures, and both the retry after a failed signature and systemd's
  restart would use those up within seconds. So the key fails permanently, and the signer exits with a status that its unit
  does not restart on. For the same reason a byte order mark and a line ending in the PIN file are dropped.
- Every signature is verified before use. A token that uses another key or a prehashed variant then gives an error here,
  not an invalid vote that makes peers treat the validator as faulty.
- The API's CA is derived from a signature, which needs deterministic Ed25519, as RFC 8032 specifies. With a token that
  randomizes, the CA would change at each start.

With SoftHSM 2.6, `keys show` takes 20 ms, with the helper's start and login. No hardware token was tried.

## Habits of vendors' libraries

SoftHSM is too well behaved, so the tests wrap it in a small C module that prints a banner, reads standard input and returns chosen
login codes. The banner broke the helper's JSON. Extra descriptors from the parent would have changed the protocol between two separately
installed programs, so the helper moves its own pipes aside before it loads the library. That needs `dup2`, so it builds only on Unix.

Only `CKR_PIN_INCORRECT` ended the logins, and a locked PIN was tried ten times in 4 s. Every code that needs an operator now does. Vendors'
own codes were retried at first, since they also mean network failures; [now they end the logins too](../../bugs/operations/assumptions-about-the-environment.md). `model` and `manufacturer` were parsed and ignored, which could select
another token than the URI names; now every attribute must match.
