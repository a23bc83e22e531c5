# A reference was paid again after its blinding key was lost

Found by the table of pairs, by a model.

**How it showed.** A program paid with a reference key. The firm lost its encryption key and declared a new one. An import of that reference paid again. So did
the `TxId` of a withdrawn payment or of a possible duplicate.

**Cause.** Only the blinded key names such a reference. Any secret unblinds any key to something, so a search could not tell that it lacked the right one.

**Fix.** Protocol 6 records each member's former blinding keys, with the time at which each ended. The index lists every use whose derived key stands for none of its
own references. If a former key is missing, a new payment is refused if such a use from that time is a cancel, or has its accounts and amount.

| Option | Why it lost |
|---|---|
| Append the keys to the declaration's record | The TypeScript client of 0.4.0 reads its last 32 bytes as the present key, and the Go client the first |
| Let the index remember the keys | It is lost with the same machine |
| Treat a missing key as a gap, and refuse every payment | Every firm would pass the flag of consent, which also waives the comparison of accounts and amounts |

**Cost.** One more entry in the index for a payment with a program's reference key, and one read after each declaration. A cancel has no terms, so after the loss one
withdrawal makes the firm check a statement and consent once. The list has 128 keys, and an older one counts as missing. A key that was replaced before protocol 6 is in no
list (`TestKnownIssueReferenceKeyIsLostWithABlindingKeyOfProtocolV5`).

**Tests.** `TestImportRefusesWhatAMissingBlindingKeyMayHide`, `TestFormerBlindingKeysAreBoundedAndDistinct`, and the scenario `lost-key` of the table of pairs, which now omits no pair.
