# `governance check` did not warn of a key change or a declaration that stalled the chain

Cases: `check-misses-stalling-key-change` and `check-misses-stalling-declaration`, found by independent tests of the
operator's tools, by a model.

With one of four validators down, a firm replaced its consensus key without loading the new one, or gave the last
declaration for a protocol that another validator lacked. `check` printed no warning, and no block committed afterwards.

**Cause.** The check counted a firm as voting by its name.

**Fix.** It previews the next state, including the protocol that its declarations start. A firm counts if it votes now,
has loaded the key of that state, and runs that protocol. The handshake already proves every loaded key, so any
validator can report the `staged_keys` of all its peers.

| Option | Why it lost |
|---|---|
| Report only the validator's own keys | Every other firm that checks a vote would get a false warning. |
| Apply the test of `activate_protocol` to a declaration | `set_stake` and `remove_firm` can start a protocol too. |

**Cost.** A validator of release 0.4.0 reports no staged keys, so a check against it may warn needlessly.

**Test.** `TestCheckCountsOnlyValidatorsWithTheKeyAndProtocolOfTheNextState`. Each key rotation in the tests of package
`operator` waits until the peers report the key.
