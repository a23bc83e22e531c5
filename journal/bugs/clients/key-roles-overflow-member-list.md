# Participants' key roles pushed the list of members past 24 MiB, and nobody could pay

Case: `key-roles-overflow-member-list`, found by an independent test of the limits, by a model.

**How it showed.** 1,080 participants each set 480 daily limits. Every client's `ListMembers` then failed.

**Cause.** The list has every role, each in two records, and nothing bounded their sum.

**Fix.** Under protocol 6 a limit is in one record. Once all roles have 524,288 limits, a member can add them only up to 24, and keeps what it
has. With the most members, keys and limits the list then fits. Under protocol 5 validators pool no change beyond 220,000.

Pages, or reading two members, lost as the fix: the SDKs of release 0.4.0 read the whole list, and must keep paying. An equal share for each
member lost, since it would be about 100 limits, also on a chain of 120 firms.

**Cost.** Over a thousand members together can use up the common part. At the bound a client downloads 24 MB. `chain.VerifyMember` shows a key
with limits as read-only if its member has a daily limit or a screening key.

**Tests.** `TestListOfMembersFitsOneResponseWhateverRolesTheySet`, `TestActivationRewritesTheRecordsOfRolesAsANewChainHasThem`.
