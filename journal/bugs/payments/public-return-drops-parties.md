# A public memo dropped the parties of a return

Case: `public-return-drops-parties`, found by an independent test of the importer, by a model.

**How it showed.** A pacs.004 with parties settled with `--public-memo`, without them. The manual says that such a file is refused.

**Cause.** The check knew only `Dbtr` and `Cdtr` of a transaction. A return has them in `RtrChain`.

**Fix.** It checks those too. A return that has only a reason is still accepted, as documented.

**Test.** `TestPublicMemoIsRefusedForAReturnWithParties` in `internal/backoffice/importer`.
