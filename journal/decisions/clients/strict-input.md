# Strict files and flags

## Problem

On release 0.1.0, each of these was accepted:

| Input | Read as |
|---|---|
| `REQUIRE_TLS = false` after `require_tls = true` | Plaintext. Both decoders matched keys in any case, and the last one won. |
| `"STAKE": 5` beside `"stake": 1` | 5 in Go; an error in TypeScript |
| `add_currency` without `value` | 0 decimals, for good. The tool itself omitted a 0, so signers never saw it. |
| `--stake 010` | 8 |
| Port 79030; `JPY:2` | Part of the chain ID |

Five call sites each configured their own decoder.

## Options

| Option | Result |
|---|---|
| A check per field | Every new field can forget it |
| JSON Schema | A second description of each struct, no lines, and nothing for TOML |
| The JSON v2 decoder alone | Exact case and no duplicates, but no required keys |
| **One walk per syntax over the library's tokens, guided by the struct tags** | Chosen: `internal/encoding/strict`. A key is required unless its tag lets the encoder omit it, so a file that the tool wrote is always complete. |

A validation error carries the path of its value, and the line is found by a second walk, only on failure. Reading a genesis
file of 2.9 million accounts took 8.2 and 7.6 s before, and 7.4 and 9.1 s after, alternating on a busy machine.

Flags are checked by a pass that sets nothing, before the real parse. Wrapping each flag's value would have changed the
help text, because the flag library prints defaults by concrete type.

## What must still open

- A value in a running chain's genesis cannot change without changing the chain ID. Ports are therefore checked only if the
  genesis starts on protocol 2. A key's case or an omitted 0 can be corrected freely, so those are errors everywhere.
- ISO 4217 changes over time, and a validator must not stop when a library's table does. Decimals are checked by the
  commands that create or approve a file, never by the ledger or the genesis parser. The table in `x/text` follows CLDR,
  not ISO 4217, so it is not used.
- Release 0.1.0 wrote change files without a value of 0. One is accepted if it is signed, since the signature covers the
  value, or if ISO 4217 confirms it. An unsigned one that sets a parameter to 0 cannot be told from a slip, and needs an edit.

## Go and TypeScript

Both run `chain/testdata/genesis_edits.json`: about 50 edits of one file, each with the line of its error. The first
TypeScript version built a syntax tree, and ran out of a 4 GB heap at 2.9 million accounts. It now scans on demand: 1.7 GB
and 58 s, against 1.9 GB and 27 s for the old parser, which checked no references. At 100,000 accounts it is 1.6 s against
0.7 s. Sharing one scanner gained only about a tenth.

## Files as people save them

Generated variants of each file (encodings, line ends, layouts, spreadsheet exports) found no silent misreading of the JSON
and TOML files. The topology file refused semicolons, tabs, padded names and empty rows, and read `loss_percent,0,5` as 0.
