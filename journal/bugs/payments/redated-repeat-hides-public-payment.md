# A redated repeat hid a forgotten public payment

Found by seed 42096 of the back office's model with public memos.

Steps: pay a transaction with a `UETR` and a `TxId`. Four days later, a second machine imports a new export of it. After the retention, that machine paid it again without the `UETR`.

Cause: the index's record gave way to the journal's, which had the later date, so the payment did not count as forgotten.

Fix: the index's record of a forgotten payment stays, unless the journal shows another payment. Test: `TestRedatedRepeatDoesNotHideAForgottenPublicPayment`.
