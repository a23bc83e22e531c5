# Two tests failed on a loaded machine

Found by a run of CI beside other work. Neither was a fault of the product.

- The audit in `test/audit` ended with concurrent map writes. The activation of protocol 3 builds transfers beside the workload, and both counted IDs in one map. It has a mutex now.
- `TestRunbookStallWithLostSigningLogs` waited for a survivor to hold the prevote of the validator that it then wipes. The kill came between the two steps of a height:
  the survivor reported that validator's precommit, and never its prevote. Either vote is one that the wipe makes it forget, so the test waits for either.
