# A lost `watch` file, and a lost encryption key

## The `watch` file

`watch --output` took a missing file for a first start. After a log rotation or a cleanup it began at the latest block, and omitted the entries between.

| Option | Result |
|---|---|
| A new file starts at the beginning of the chain | A consumer that has handled the old file credits everything twice. |
| A new file needs `--after` | It breaks the documented command, and a service that always passes one value is no safer. |
| Keep the cursor in a second file | Two syncs per block, and a crash between them repeats or omits lines. |
| **A marker beside the file states that it has had lines** | Chosen. One empty file per run. Without lines and without `--after`, the command refuses and names three remedies. |

The marker follows the first line, so a crash at the first start causes no false refusal. A start in a new directory is a first start: nothing that the
process can read distinguishes it. Test: `TestWatchDoesNotRestartAtThePresentAfterItsFileIsLost`.

## The encryption key: a limit

Details that no index has decrypted are lost with every copy of their encryption key. No fix exists: if the firm could read them without its key, so
could whoever holds the same blocks. No command deletes or overwrites a key file, an index keeps the plaintext, and an index that lacked a key decrypts
the details once it has it.

Keeping retired keys on the ledger, encrypted for the new key, was considered. It saves the details from a firm that deletes an old file, but a thief of today's key
would then read all earlier details, which a rotation is meant to prevent.
