# An accept ignored its body if that was chunked

Case `chunked-accept-ignores-body`. Found by an independent test of the gateway, by a model, in release 0.4.0.

**Symptom.** `{"amount": "20.00"}` with `Transfer-Encoding: chunked` accepted all 50 EUR. With a length it got 400.

**Cause.** The body was read only if `ContentLength > 0`, and that is -1 for a chunked one. A reject tested `!= 0`, and so refused an empty chunked body.

**Fix.** Both read the body, and decode it unless it is empty. It costs nothing measurable.

**Test.** `TestBodyOfAnAnswerCountsInEachTransferEncoding`.
