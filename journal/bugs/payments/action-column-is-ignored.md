# A row with `cancel` under `action` was paid

An unconfirmed report, which the test below reproduced.

**Cause.** The check of ignored columns knew states, such as `cancelled`, and flags, such as `yes` under `cancel`, but no commands.

**Fix.** Under a name such as `action`, `operation_type` or `decision`, a value that starts with a word such as `cancel`, `delete` or `hold` makes the file invalid. Other columns may
still hold those words, since `cancel` under `action_on_timeout` says nothing about the payment. Codes such as `D` stay unknown.

**Test.** `TestActionThatSaysNotToPayIsRefused` in `internal/backoffice/paymentfile`.
