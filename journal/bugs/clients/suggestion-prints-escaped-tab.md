# A mistyped command suggested `\ttransfer`

Case `suggestion-prints-escaped-tab`. Found by an independent test, by a model, in release 0.4.0.

**Cause.** Errors escape control characters, and the command parser indents its suggestions by a tab.

**Fix.** A tab that starts a later line becomes two spaces.

**Test.** `TestErrorKeepsTheIndentationOfASuggestionAndEscapesOtherTabs`.
