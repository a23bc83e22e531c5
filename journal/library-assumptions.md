# Assumptions about libraries and system calls

## Problem

Safety rests on a few guarantees of the kernel and of libraries. Each assumption was compared with the documentation
or source, and with the code that relies on it. Sources: the Linux manual pages fsync(2), rename(2) and flock(2) of Debian 12,
the Go 1.26 standard library, connect-go 1.21.1, curve25519-voi and @noble/curves 2.5. The validator does not use Pebble.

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
| Reading stops at the limit | **False.** The rest of an oversized message is read and discarded. | Memory is bounded. A unary request without `Content-Length` can be sent for as long as its sender likes, within its own signer's request slots. |

## Signatures

| Assumption | Source | Code |
|---|---|---|
| Single and batch verification agree | `VerifyOptionsZIP_215` selects the cofactored equation for both | Tests compare both with ed25519consensus on the 196 small-order pairs, non-canonical points, unreduced scalars and mixed-order keys. |
| Batch coefficients are unpredictable | `Verify(nil)` draws them from `crypto/rand` | A test checks that two opposite errors do not cancel. |
| A valid signature shows that the key's owner signed | **False** for the 14 encodings of small-order points, which ZIP-215 accepts as keys | See below. |
| The TypeScript client applies the same rules | With `zip215: true`, noble hashes the bytes as received and clears the cofactor | It passes the shared signature vectors. |

The mesh checks identity proofs with `crypto/ed25519`, whose rules are stricter. No block's validity depends on that.

## Faults found

- **Small-order keys could be registered.** The zero key is one, so a genesis file that omitted `consensus_key` was valid,
  and anybody could vote for that firm. `PublicKey.Validate` now refuses them in the genesis file, epochs and governance.
- **A new data directory's name was not synced.** `node.Run` created it with `os.MkdirAll`, so `disk.OpenDirectory` found it
  present and skipped the sync of its parent. A power loss could remove a wiped validator's whole directory again.
