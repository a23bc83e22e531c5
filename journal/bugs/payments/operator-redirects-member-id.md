# The scheme operator redirected a member's payments without a vote

Case: `operator-redirects-member-id`, found by an independent test of the scheme controls, by a model.

**How it showed.** The operator assigned `USABA:021000021` to one firm while another had `021000021`. The next import paid the first.

**Cause.** A code with a system overrides the bare member ID, and the ledger took it for free.

**Fix.** Either form needs a vote while another member has the other. The bare form counts too, since an import falls back to it in a
currency that the other lacks. Protocol 6 rejects the change; under protocol 5 validators do not pool it, and `governance check` says why.
Refusing the ambiguous agent in the importer lost: the operator could then stop payments, and a vote may mean exactly that override.

**Cost.** Such an assignment needs a vote.

**Test.** `TestOperatorAssignsNoCodeWithAnotherMembersID`.
