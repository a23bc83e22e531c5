# A validator that missed the change of its own key needed a restart

**Found by** a model, as the cost of [an earlier fix](../signer/wrong-signer-key-restart-loses-peers.md), and reproduced on real processes.

**How it showed.** A validator was paused while its remote signer gained the next key and the chain activated it. Afterwards it had no peer until its operator restarted it.

**Cause.** It loads a new key only if its epoch names that key. Its peers refused the old key, so it never received that epoch. The exchange of epochs informed only the refusing end.

**Fix.** A process with a remote signer that is refused with a higher epoch number asks for the changes. The peer answers the proof of a retired key with the changes through the one that
retired it. The validator verifies them, and restarts for the key that they name. This also works if it has missed that peer's rotation too, where both ends used to send a request and neither answered.

| Alternative | Why not |
|---|---|
| Restart for any new key once a third of stake refuses the old one | It cannot authenticate the refusals of peers whose rotation it has missed too. |
| Send every change to a retired key | A stolen key could follow the membership permanently. |

**Cost.** One more handshake for each such refusal. A retired key reads one epoch that it was not part of, and its thief can use up that firm's requests.

**Two missed changes.** Such a validator learns only the first, and needed a restart if its signer never had that key. The exception for a removed firm is now the rule: a validator
without peers loads any new key of its signer if the latest known epoch names none of its loaded keys. It has no accepted identity that the restart could lose, and a retired key reads no more than before.
`TestValidatorThatMissedTwoChangesOfItsKeyLoadsTheLastOneFromItsSigner` shows it on real processes.

**Tests.** `TestValidatorThatMissedTheChangeOfItsKeyLoadsTheNextOneFromItsSigner` on real processes, and `TestOnlyARetiredKeyReadsEpochChangesAndNoneAfterItsRetirement`.

## Still open: both have deleted their old keys

Neither can then prove any key that the other has ever seen. On one chain no exchange could give them a session: the one with more epochs would know the other's key if either had its proof.
Any peer that has both changes proves them. On two branches they could show each other the fork, but only by sending a commit to an end that has proved nothing, and that was not implemented.
They report it once one of them reaches a validator of the other branch with a known key. `TestKnownIssueValidatorsThatKnowNoKeyOfEachOtherCompareNoBranches` shows it.
