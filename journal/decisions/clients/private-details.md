# Private payment details

**Problem.** A memo was plaintext in every validator's block log. On b0af144, after `transfer --memo "salary of Ada
Lovelace"` from firm-000 to firm-001, `grep -r` finds the name in firm-002's data directory. The import put remittance
text there by default.

The fix had to meet four conditions that pull against each other: no public-key operation per transfer, few added bytes,
a retry that stays the same operation although the importer keeps no state, and no set-up.

## The construction

| Option | Added bytes | Why not |
|---|---|---|
| HPKE to each of the two firms | Over 160 | Two key agreements per transfer, and a random ephemeral key makes every retry a conflict. The standard library has neither a deterministic sender nor the authenticated mode. |
| A session key per pair, published by an operation | About 30 | A round trip before the first payment of each of 14,280 pairs, and state for each |
| Static X25519 per pair, both public keys in the transfer | 90 | Size |
| The same with 4-byte key IDs | 34 | A reader needs every key that the counterparty ever had. That is unbounded state, or a history that a faulty member can flush, and no receipt is readable offline. |
| **The same with the XOR of the two keys** | **58** | Chosen. Each party knows one key and so recovers the other. |

Only the last was built; the other sizes are computed. The cipher is AES-256-GCM under an HKDF key per pair. Its nonce is
an HMAC of the whole input, because a nonce from the ID alone would repeat when an ID is reused with another memo. AES-SIV
would save 8 bytes, but neither Go nor Node.js has it built in. A hash of the plaintext would have let the ledger compare
retries, and a third firm test guesses.

The price of static keys is no forward secrecy. Payments must stay readable for years, so the firms keep their keys
anyway. Lengths are not padded.

## Where the keys come from

The first idea was a separate key in the descriptor and the genesis file. It fails on an upgraded chain: no firm has such
a key at the activation, so every memo would be refused until its payee acts. It also adds a file that each profile of
0.1.0 lacks. So the default is the X25519 form of the first payment key, which every member has, and a separate key is an
override. The override is an ordinary key file too, which lets it sign its own publication as proof of possession. It
changes by governance, like roles, so that a stolen payment key cannot redirect a firm's incoming details.

A transfer to a firm that the client's key list lacks first reads the list again, since the firm may have just joined. At
first that read held back all later operations; such transfers now wait in a queue of their own.

## Retries

Equal keys give equal bytes, so the usual retry needs nothing. After a rotation the ledger sees a conflict. Leaving the
details out of the ID's digest would have hidden real conflicts from every client, so the client resolves it: it fetches
the original, decrypts both and compares. The same step recognizes a payment that 0.1.0 sent with a public memo.

If the payer has discarded the old key, only the length of the details can be compared. Answering "conflict" there calls
a paid payment unpaid, in the likely case. Answering "settled" is wrong only if ID, creation time, accounts, amount and
length are all equal and the content is not. The first version answered with the original's receipt, marked as unreadable.
The audit showed that this case is ordinary: a corrected IBAN or invoice number keeps the length, and the retry was reported
as settled, with exit status 0, although the payee had the old one. Both clients now report an unknown outcome with its own
cause. It moves nothing, tells the caller not to use a new ID, and a lookup still gives the original's receipt.

## Protocol 1

Ciphertext in base64 inside the old memo would have kept payments flowing. But a payee on 0.1.0 would silently reconcile
against noise, the memo holds 500 bytes, and the payee's key cannot be proven there. A memo is refused unless the caller
publishes it.

## The benchmark

A scenario promises a mean of 250 bytes per encoded transfer, and the 2 s cadence depends on that: 8,000 transfers of 308
bytes do not fit a block of 2 MiB. Scenario memos are therefore 58 bytes shorter, about 90 in place of 148, and are
encrypted inside the measured time. A workload directory is sent as it is, so its 250-byte rows grow by 23%.
`--public-memos` sends plaintext.

## Cost

All figures come from a 32-core machine at a load average of 35 to 65.

| Per 150-byte memo, three alternating runs | First version | With pooled buffers |
|---|---|---|
| Encrypt | 1.0 to 1.9 µs, 4 allocations | 1.1 to 1.4 µs, 1 |
| Decrypt | 0.8 to 0.9 µs, 5 allocations | 0.5 to 0.8 µs, 2 |

Four validators and the load generator shared six cores, with 100,000 transfers/s offered for 6 s:

| Sent | Bytes | Committed per second, before the pooling | After it |
|---|---|---|---|
| Public memo of 148 bytes | 250 | 97,000; 84,000; 92,000 | 63,000; 82,000; 74,000 |
| The same memo, encrypted | 308 | 77,000; 59,000; 67,000 | 98,000; 98,000; 84,000 |
| 450 bytes, encrypted, in place of a pacs.008's details | 610 | 57,000; 52,000 | 48,000; 37,000; 54,000 |

Other work on the machine moved these more than the first two rows differ. Validator CPU per transfer was steadier: 9 to
11 µs for 250 bytes, 9 to 11 for 308, and 15 to 18 for 610.
