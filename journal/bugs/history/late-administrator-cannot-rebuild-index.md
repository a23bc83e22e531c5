# An administrator that was appointed after the removal could not rebuild an index

A model found it by reading the fix of [removed-participant-loses-history](removed-participant-loses-history.md), and a test
reproduced it. A new index of the removed participant failed with "no endpoint still has the blocks after height 0".

**Cause.** A removal deletes the record of the admission, unless the same change appoints the administrator. Without it, the
index asks for the history from height 1, and the sponsor has it only from the admission.

**Fix.** The new index of a later member without that record starts where its history does, if the proven balances less all
entries of that history are zero. So the sponsor can hide no payment in an opening balance. Keeping the record lost, since it
changes the state and would not help under protocol 5.

**Cost.** Nothing proves that start, so the index counts as one from a snapshot, and reads every block twice.

**Test.** `TestAdministratorRebuildsTheIndexOfARemovedParticipant`.
