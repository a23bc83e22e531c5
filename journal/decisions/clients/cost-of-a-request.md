# The cost of a request follows its answer

**Problem.** Other members choose how many payments and holds a firm's index has, and how large their details are. An element of 5
bytes decodes to 56 or more. A caller chooses the shape of a body. Three cases showed gigabytes for answers of a kilobyte.

**The check** came first (`internal/gateway/costs_linux_test.go`). It sends every route its worst shapes, and each kind of request after
300 and after 3,000 operations of another member, and counts allocated and read bytes. Besides the known cases it found:

| Request | Before | After |
|---|---|---|
| 4 MiB of empty `TxInf`, with 32 MiB reserved | 1,420 MB allocated | Ends after 100 problems |
| 4 MiB of returns | 532 MB before the 413 | Ends at the 1,001st |
| pacs.002 that names its payer, after the 3,000 | 361 MB allocated, 23 MB read | No growth |
| Return with a wrong position, or an ambiguous one | 130 MB, 7 MB | 0.2 and 0.9 MB, 0.1 MB |
| One event | 3.7 MB, since 64 were decoded | 0.15 MB |

## Rules

- A scan lists at most 64 records under the index's lock, decodes without it, and ends with the request's context.
- It decodes details only for an entry that it uses, and keeps two candidates at most. Ten end the count.
- A body's limits apply while it is decoded. XML reserves 160 bytes for each element and attribute, if that exceeds 8 times its size.
- A request reserves the details that its answer keeps, and the originals that it embeds. Those are copied, since a receipt shares the memory
  of its whole block.

A limit on the elements of a transaction lost: empty ones are valid, and a batch of 2 MB would still have had half a million.

## The holds that are open at a time

The keys of holds sort by expiry, so a statement of a past period read every later hold.

| Option | Result |
|---|---|
| End 30 days after the period | Still a month of instant payments |
| Per range of expiries, its earliest opening | One long hold in each range defeats it, as in any mix of lifetimes |
| Keys by lifetime and opening time | Reads no later hold, but needs a point lookup for the answer to each earlier one |
| **Levels by remaining lifetime** (2 minutes, 70 minutes, 37 hours) | One sequential scan, in the old order. An instant payment gets no new key |

Only the last was built. It still reads the later holds that were opened within 2 minutes of the period, or 32 times their lifetime.
Payments with unreadable details are also listed by payer, so that a return or answer that names its payer skips the others'.

`State.HasScanKeys` marks both kinds of key. Release 0.4.0 drops it, scans without it are correct, and the next update adds the keys: 0.6 s for
150,000 holds. With 50,000 accepted holds of a day among those, the index had 403 MiB in place of 383.

## Measurements

Four validators and a gateway shared four cores. Other members had sent 20,000 holds, 5,000 transfers and 5,000 messages of 15,000 bytes in small
elements, and 200,000 transfers, all with one reference. Each of 31 kinds of request ran alone and 32 at once, with `wait=2s`. A watchdog would have
ended the gateway at 1 GB. Single runs:

| | Before, a tenth of that history | After, a tenth | After, all |
|---|---|---|---|
| Peak memory | Ended at the sixth kind | 875 MiB | 878 MiB, of which 483 were live |
| Return of an unknown payment | 850 ms | 6 ms | 8 ms |
| Slowest response with a `wait` | 18 s | 2.3 s | 2.2 s |
| `statement`; `holds --json` | 721; 1,644 MiB | | 59; 57 MiB |

With 250 at once the peak was 908 MiB, and the slowest response took 3.4 s. The runtime's limit of 850 MiB sets those peaks. That run also showed that a
client that was still uploading got a reset connection in place of its 503, so the gateway now reads the body first.

Ordinary work is unchanged. Medians of alternating runs; the first four rows on 32 quiet cores, where every difference is within the range of the runs:

| | Before | After |
|---|---|---|
| Gateway, JSON; instant pacs.008 (3 runs) | 23,000; 12,600 requests/s | 22,200; 11,700 |
| Gateway, pacs.008 (3 runs; 7 more) | 14,200; 10,500 | 13,100; 11,000 |
| Import of 200,000 pacs.008 | 22,100/s | 21,800/s |
| Writing CSV; camt.053 | 344,000; 181,000 entries/s | 359,000; 193,000 |
| Indexing 200,000 transfers; with 150,000 holds | 2.84; 6.78 s | 2.82; 6.66 s |
| CSV statement of 100; 200,000 entries | 0.03; 1.36 s | 0.03; 1.38 s |
| The same 100, before those holds | 0.080 s | 0.055 s |
| Check of 1; 20,000 returns | 0.05; 1.88 s | 0.04; 1.73 s |

## Limits

- A search still reads the terms of every payment that has all its references, at about 4 µs each: 0.8 s for 230,000. So does one without a payer for
  payments with unreadable details. Keys by reference and payer would double the hashed keys of every payment, and need a pass over the whole history.
- A statement reads the terms of the holds and messages in its period, although it prints none of them.
- The SDK signs under its lock, so a token that has just hung delays payments beyond their `wait`. Only signing outside that lock ends this.
