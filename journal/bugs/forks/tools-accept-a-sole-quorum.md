# The tools gave one of several firms a quorum, whose restore can fork the chain

Found by a model's review of the known issues. No rule of consensus can
[prevent that fork](../../decisions/protocol-5/incarnations.md).

**Fix.** `genesis create` and `genesis check` refuse such stakes, and `governance check` refuses a change that leads to
them, also by a removal. A firm that has a quorum may keep it: a sole founder admits firms whose validators can only
start afterwards. Block validity is unchanged, since a running chain may have such stakes.

**Cost.** `genesis check` also fails for the file of a running chain that began with such stakes on protocol 2 or later.

**Test.** `TestNoGenesisOrChangeGivesOneOfSeveralFirmsAQuorum`.
