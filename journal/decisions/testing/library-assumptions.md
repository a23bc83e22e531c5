# Assumptions about libraries and system calls

## Problem

Safety rests on a few guarantees of the kernel and of libraries. Each assumption was compared with the documentation
or source, and with the code that relies on it. Sources: the Linux manual pages fsync(2), rename(2) and flock(2) of Debian 12,
the Go 1.26.8 standard library, connect-go 1.21.1, curve25519-voi 1f23a7beb09a, @noble/curves 2.5.2, bbolt 1.5.0,
renameio 2.0.2, reedsolomon 1.14.2, x/text 0.44.0 and x/time 0.16.0. Nothing uses Pebble.

## Files

| Assumption | Source | Code |
|---|---|---|
| `fdatasync` covers appended data and the size | fsync(2): it flushes the metadata needed to read the data, including `st_size` | `recordlog` appends and truncates under `fdatasync`. |
| A file's sync does not cover its name | fsync(2): the directory needs its own `fsync` | `disk.ReplaceFile` syncs the file, renames, then syncs the directory. ID index runs skip that and are rebuilt. |
| `rename` replaces atomically | rename(2) says so for other processes, and nothing about power loss | The file is synced first, so either name has complete contents. Atomicity across a crash is assumed of the file system. |
| A later sync does not repair a failed one | fsync(2) promises only that write-back errors are reported | A failure is permanent in both logs and ends the process. At the next start the signing log is rewritten, and so is an unconfirmed last frame of the block log. |
| Go syncs fully on macOS | `os.File.Sync` uses `F_FULLFSYNC` | Only Linux calls `fdatasync`. |
| One process per data directory | flock(2): the lock belongs to the open file description and survives `execve` | Go opens with `O_CLOEXEC`, so no child inherits it. The lock is advisory and covers neither a copy of the directory nor a deleted `LOCK` file. |

No manual page promises that a torn append leaves the synced bytes of the same sector intact. If a device breaks that,
the last synced frame looks like a torn tail. The validator then has, in effect, a restored disk, and the rejoin rules apply.

## Files on a firm's side

| Assumption | Source | Code |
|---|---|---|
| A bbolt transaction is atomic and durable | `Commit` syncs the data pages and then the meta page. Its README excepts a power loss while an empty file is initialized, and ext4 fast commits before Linux 5.15.27. | The history index stores entries and its height in one transaction. |
| bbolt makes a new file's name durable | **False.** `Open` syncs only the file. | `history.Open` syncs the directory until the index has contents. |
| bbolt detects damage | **False.** Only meta pages have a checksum. | Each record of the history index has a checksum and a sequence number, and a panic or fault in bbolt becomes an error. A test flips a bit in each used byte. |
| bbolt excludes other processes | `Open` polls an exclusive `flock` until its timeout | Commands take turns. |
| `O_SYNC` covers a new file's name | **False**, as for `fsync` | `watch --output` syncs the directory before its first line. |
| An interrupted append leaves a prefix | No manual page promises it | `watch` checks only its first and last complete lines, so it would not detect a hole inside the last write. |
| renameio makes the new name durable | **False.** It syncs the file and renames it. | The CLI then syncs the directory, as it does for receipts, snapshot exports, descriptors, changes and a new home. Tests check the order of the calls with `strace`. |

## TLS

| Assumption | Source | Code |
|---|---|---|
| The callback runs on every connection | `VerifyConnection` does, also with `InsecureSkipVerify`; `VerifyPeerCertificate` is skipped on resumption | Mesh and API use `VerifyConnection` and disable session tickets. |
| The callback proves possession of the key | **False.** A server calls it before it reads `CertificateVerify`. | Both servers only look the key up there, and admit the peer after the handshake. The Go SDK checks the server's key after the handshake too. |
| `PeerCertificates[0]` exists | An empty list fails earlier: always on a client, and with `RequireAnyClientCert` on a server | The mesh indexes it without a check, under those settings. |

## Connect

| Assumption | Source | Code |
|---|---|---|
| Messages are bounded by default | **False.** The default is unlimited. | Server and SDK set `WithReadMaxBytes`, which also covers a client's error bodies. |
| Compression cannot exceed the limit | The limit also applies after decompression | Both sides remove gzip anyway. |
| Reading stops at the limit | **False.** The rest of an oversized message is read and discarded. | `http.MaxBytesReader` and a read deadline end every request but `SubmitStream`, where an oversized message is discarded, up to 4 GiB, and then ends the stream. |
| A read deadline does not cancel a long HTTP/1.1 wait, and a write deadline does not outlive its request | `net/http` clears the first when the body ends, and the second after each response | `Submit` waits up to 60 s under a read deadline of 30 s. |
| A client talks only to its endpoint | **False** by default: `http.Client` follows a 307 or 308 to any URL and sends the body again | The Go SDK's `CheckRedirect` refuses every redirect. The TypeScript client uses `http.request`, which follows none. Both have a test. |
| `rate.Limiter` charges any amount | **False.** `ReserveN` and `AllowN` fail, and charge nothing, above the burst. | Time charges are capped at the burst, and the burst of operations is at least one full batch. |

## Signatures

| Assumption | Source | Code |
|---|---|---|
| Single and batch verification agree | `VerifyOptionsZIP_215` selects the cofactored equation for both | Tests compare both with ed25519consensus on the 196 small-order pairs, non-canonical points, unreduced scalars and mixed-order keys. |
| Batch coefficients are unpredictable | `Verify(nil)` draws them from `crypto/rand` | A test checks that two opposite errors do not cancel. |
| A valid signature shows that the key's owner signed | **False** for the 14 encodings of small-order points, which ZIP-215 accepts as keys | See below. |
| The TypeScript client applies the same rules | With `zip215: true`, noble hashes the bytes as received and clears the cofactor | It passes the shared signature vectors. |

The mesh checks identity proofs with `crypto/ed25519`, whose rules are stricter. No block's validity depends on that.

## Decoders and time

| Assumption | Source | Code |
|---|---|---|
| `encoding/xml` expands no entities of the document | It resolves only the predefined ones and `Decoder.Entity`, and fetches nothing | The pacs.008 reader sets none, and bounds each token and transaction at 1 MiB. |
| `unicode.BOMOverride` leaves invalid UTF-8 as it is | It uses `transform.Nop` after a UTF-8 mark; only UTF-16 is decoded | A memo in another encoding is refused, and not altered. |
| Reed-Solomon reconstruction verifies its result | **False** | Shards are checked against their root, and the result is decoded like any peer's frame. |
| `time.Date` gives the start of a day | **False** where a zone skips or repeats midnight: it picks either offset | Statement periods search for the day's first instant. Payment files use a fixed offset. |

## Faults found

- **Small-order keys could be registered.** The zero key is one, so a genesis file that omitted `consensus_key` was valid,
  and anybody could vote for that firm. `PublicKey.Validate` now refuses them in the genesis file, epochs and governance.
- **A new data directory's name was not synced.** `node.Run` created it with `os.MkdirAll`, so `disk.OpenDirectory` found it
  present and skipped the sync of its parent. A power loss could remove a wiped validator's whole directory again.
- **Three more names were not synced**, which `strace -y -e fsync` showed: the data directory of a snapshot import, for the same
  reason, the history index and the `watch` file. Without its file, `watch` starts at the latest block and omits entries.
- **Daily statements omitted or repeated an hour** in zones such as America/Santiago and Africa/Cairo, on the day on which
  daylight saving time skips midnight.
