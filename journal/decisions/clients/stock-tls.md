# TLS for stock clients

## Problem

The API's certificates held bare Ed25519 chain keys, with no authority and no subjectAltName. BoringSSL does not offer
Ed25519, so its clients failed in the handshake, and `grpcurl -cacert` failed on the name. Clients of release 0.1.0 read
the consensus key from the first certificate, so that had to stay.

## The server

| Option | Why not, or why |
|---|---|
| A certificate from the firm's own PKI | 120 firms would have to exchange roots, and the first run would need one |
| A P-256 certificate signed by the consensus key | A verifier must then check an Ed25519 signature, which is what some lack |
| A CA key in a file | One more secret to back up; the home may be read-only, and the data directory may be lost |
| **A P-256 CA derived from the consensus key** | No file. The seed is a signature of a fixed label, so a key held elsewhere works too. |

The CA issues a certificate in each handshake: for the consensus key if the client offers Ed25519, and for a P-256 key
otherwise. A validator does not know the names that lead to it, so it signs the one that the client asks for. That is safe
because the CA is trusted for this one validator, and it is why the CA must stay out of a system's trust store.

`keys tls` obtains the CA certificate from a handshake that the consensus key authenticates, so nothing new is on chain.

## The client

A payment key signs an ordinary X.509 certificate for a TLS key. A custom extension would have been smaller, but an
ordinary chain can also be issued by other tools. The signature is checked once per connection, and the expiry and the
payment key's standing on each request.

## Clients tried

| Client | TLS | Result |
|---|---|---|
| `@grpc/grpc-js` 1.14.7 on Bun 1.3.11 | BoringSSL | Submitted a transfer, which settled. `test/e2e/stockclient` repeats that on Bun 1.5.0. |
| grpcio 1.80 from conda-forge | OpenSSL | The same. The guess that it had BoringSSL was wrong: Debian's and conda-forge's builds link OpenSSL. |
| grpcurl | Go | Lists the services |
| curl, with the CA file and with the pinned key of release 0.1.0 | OpenSSL | Both answered |
| Chromium, without a client certificate | BoringSSL | Gets as far as the refusal of its missing certificate |
| grpc-java 1.41 from Debian | JSSE | Not testable: that build of Netty refuses ALPN before it connects |
