# Callers without a key occupied a validator's token

Case: `keyless-handshakes-occupy-token`. Found by an independent test of PKCS#11, by a model.

## How it showed

A validator had a remote signer whose token took 20 ms for a signature. After 1,500 ClientHellos without a key, no member could connect to its API for
32 s. A longer flood left 17,000 goroutines and 650 MB.

## Cause

TLS 1.3 makes the server sign before it sees the client's certificate, and the API signed with the consensus key. The gate admits 500 handshakes a second, on
the assumption that each costs 0.2 ms. The calls to the signer queued without a bound, also for connections that had been closed.

## Fix

Each handshake is charged the time of the last signature before it is signed. Addresses from which a member has authenticated get half of the signer's time, all others a
tenth, and each a burst of one second, which also bounds the queue. Beyond that the API presents its endorsed P-256 key, as it does while the signer
is down. That needs no call, and the SDKs and clients that trust the CA accept it. `keys tls` now does too.

Presenting the endorsed key always would be simpler, but would break `curl --pinnedpubkey` and the clients of release 0.1.0.

## Cost

Those two kinds of client fail while the budget of their kind of address is spent. With a token of 20 ms that is beyond 25 new connections a second from
members' addresses. A vote may still wait for one handshake's signature.

## Test

`TestHandshakesBeyondTheBudgetOfARemoteKeyGetTheEndorsedKey` in `internal/crypto/credential`.
