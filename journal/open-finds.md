# Finds without a fix or a test

Independent tests of the core, the clients, the importer, forks and the operators' tools, each by a model, reproduced these on real processes at 74b36e7d. Each is absent without its trigger.

| Rank | Case | Steps and result | Cause |
|---|---|---|---|
| 1 | `column-exemptions-pay-deferred-rows` | Rows with a future `scheduled_time_ms`, or with `status_name` `Draft`, are paid at once. | Exemptions in `paymentfile/ignored_columns.go`, since ccabd6ef. |
| 1 | `repeated-answer-accepts-later-hold` | With an index from a snapshot older than the retention, an old pacs.002 accepts another payer's later hold. | `importer/candidates.go:190` |
| 1 | `snapshot-return-by-uetr-pays-other-firm` | With an index from a snapshot and `--accept-incomplete-history-until`, a return pays a firm that reused the UETR, despite `OrgnlMsgId`. | `importer/candidates.go:200` |
| 1 | `pooled-group-settles-after-cancel` | Protocol 3: a group waits for its quota. Its payer's own transfer with that ID is rejected, and its cancel says `rejected`. The group settles. | `Selection.Add` does not call `checkGroupIDs`. |
| 2 | `two-forms-in-one-batch-protocol-3` | One batch has `b` with the second ID `a`, and then `a`. Both settle. | `checkOwnAliases` ignores the batch's own aliases. |
| 2 | `settled-retry-left-out-protocol-3` | `a` settles, then `b` with the second ID `a`. A batch that retries `a` stays pending. | `checkOwnAliases` ignores that the ID is consumed, since 02ed3250. |
| 2 | `payee-cancels-group-settled-before-activation` | A group settles under protocol 3. Under protocol 4, its payee's cancel says `cancelled`. | Protocol 3 writes no party records. |
| 2 | `plain-transfer-blocks-returns` | A third firm's transfer or hold without a memo invalidates a pacs.004 or pacs.002 that selects by `TxId`. | `importer/candidates.go:71` takes a generated UUID for unknown references, since 5d32fafd. |
| 2 | `when-column-ignores-time-of-day` | A `when` of 23:59 today, as in `20270109T235900Z`, is paid at once. | `paymentfile/ignored_values.go:129` |
| 2 | `old-unchanged-file-loses-result` | After the retention, a paid file with an added UETR is invalid, and `AM05` becomes pending. | `importer/earlier.go:160`, `outcome.go:275` |
| 2 | `typescript-stream-falls-behind` | At 97 blocks/s and a round trip of 200 ms, the stream is 30 s behind after 41 s. | At most 8 blocks per round trip, since 4d1edc00. |
| 2 | `typescript-stream-abandons-archive` | `PrunedError`, if the archive is the fourth endpoint or takes 600 ms. A regression. | `failover.ts` stops at three such errors. |
| 2 | `typescript-stream-stuck-on-slow-link` | Two full blocks at 1.5 Mbit/s give no entry in 130 s. | By reading: hedged downloads share the link and all time out. |
| 2 | `quick-retry-of-rejected-hold-says-settled` | A new client retries a rejected hold within 5 s of its opening. | `isNew` in `mayBeReleased`, in both SDKs. |
| 2 | `cancel-command-says-settled-for-rejected-hold` | At a round trip of 1.6 s, `cancel` prints no hold state. | The error of a read with `optionalStateTimeout` is dropped. |
| 2 | `read-error-after-scan-is-final` | 3 s of EIO on a tentative block make the signing log's loss final. | `store/open.go` records a read error as damage. |
| 2 | `abandoned-validator-with-rotated-key-never-stops` | It rotated its key on the abandoned branch and was down during the resolution. It reports no fork. | By reading: `epoch_exchange.go` informs only the other end. |
| 2 | `abandoned-validator-stops-kept-observer` | An observer that joined after the resolution stops when an abandoned validator returns during a 7 s pause of the others. | By reading: `fork/observer.go` ignores announced resolutions. |
| 2 | `safe-to-stop-ignores-next-epoch` | It says yes just before an activation or `remove_firm` makes the validator necessary. | `monitor/stop.go` counts only the current epoch. |
| 3 | `cancel-of-pruned-released-hold-says-settled` | An SDK cancels a released, pruned hold with a later creation time. | `resolveRelease` takes a pruned original for no hold. |
| 3 | `duplicate-self-not-reported` | A validator that sees an ended duplicate's votes stops signing without that finding. | Only the transport's refusals are counted. |

Seen once: `snapshot import` accepted a snapshot of an abandoned branch although the validator's own block at that height differed, and the next start failed.
