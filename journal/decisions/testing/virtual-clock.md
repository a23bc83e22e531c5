# Tests of the API, the back office and the gateway run on a virtual clock

`apitest.RunInVirtualTime` runs a test under `testing/synctest`, with buffered connections in memory.
