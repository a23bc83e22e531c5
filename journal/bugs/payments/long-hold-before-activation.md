# A long hold was sent just before protocol 3

Case: `long-hold-before-activation`. Found by an independent test of an activation, by a model.

Before protocol 3 the ledger forgets an open hold's ID, so clients refuse a hold that outlives the retention. Both SDKs took the protocol from the
latest known epoch, which is announced 8 blocks before it starts. A hold in those blocks opened under protocol 2, and could later be neither found nor accepted.

They now take the protocol of the block after the highest verified one. The retention still comes from the latest epoch, because that does apply from its announcement.

Test: `TestLongHoldIsRefusedUntilProtocol3HasStarted` in `client`.
