# A payee above its volume lost every instant payment

Case: `payee-over-volume-loses-every-hold`. Found by an independent test at the limits, by a model.

**How it showed.** A payee could afford about 13 accepts a second, and was sent 25 holds. All 375 of the last 15 s expired.

**Cause.** Accepts waited for the volume for up to 30 s, and executed after their hold's 10 s.

**Fix.** Both SDKs [refuse or drop](../../decisions/clients/volume-admission.md) an answer that would miss the expiry. The same
mistake was in holds and groups, whose expiry now counts too. In the case, 211 of the 375 now settle.

**Tests.** `TestPayeeSpendsNoVolumeOnTheAcceptOfAnExpiredHold`, `TestAcceptsPassTheTransfersThatWaitForVolume`, and `volume.test.ts`.
