# Peers did not find or accept the process that held the signer

Cases: `standbys-never-connect`, `standby-after-key-rotation`, `signer-holder-refused-as-duplicate`,
`replaced-process-displaces-holder` and `promoted-observer-stalls-chain`.

**Found by** independent tests of failovers and membership changes, by a model, on real processes.

**How it showed.** A quorum ran, and no block committed until an operator restarted something.

| Cause | Fix |
|---|---|
| Peers chose between two processes of a firm by order of arrival, and the signer chose on its own. | A refused process that holds the signer's session takes a new boot nonce, so peers see a new process. The other has no session and cannot answer in kind. |
| Nobody dials a standby's address, so two active standbys had no connection, and rejoin answers need one. | It states its listen address in its certificate, and asks its peers where the missing firms listen. |
| Only a dialer could prove epochs. A standby only dials, so it refused every rotated key. | The exchange runs in either direction. |
| The mesh took a peer's role from proven epochs, and the replica from its older ledger. | The replica asks the mesh, which ends a session whose role changes. |

**Alternatives.** A session number from the signer in each certificate would have needed new peers and a counter that outlasts
the signer's disk. The new nonce works with every release. Only processes with a remote signer ask for addresses.

**Cost.** A replaced process that cannot reach its signer still displaces the holder at each restarted peer, until the holder's
next dial. A peer can make such a process open a TLS connection to an IP address of its choice. Two standbys need a third
validator of peer protocol 3, and one of them must accept connections.

**Tests.** `transport/standby_test.go` and `TestValidatorThatMissedThePromotionOfAnObserverTreatsItAsAValidator`.
