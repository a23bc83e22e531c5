# Making a participant a firm lifted its suspension

Case: `promotion-lifts-suspension`, found by a review of the code, by a model.

**How it showed.** After `remove_participant` and `admit_firm` in one change, a suspended member's payment settled, and its quota was gone.

**Cause.** A removal deletes a name's settings, so that a later member does not inherit them.

**Fix.** Under protocol 6, a member that a change leaves as a firm or participant keeps its suspensions, quotas, agent codes and encryption
key. Under protocol 5 validators pool such a change for a suspended member only if it also has `suspend` or `resume`. `governance check`
names every setting that a remaining member loses, as an estate does.

Deleting the settings at the end of the change lost: it would also delete those that a later action gives to an administrator.

**Cost.** None.

**Tests.** `TestParticipantThatBecomesAFirmKeepsItsSuspensionAndSettings`, `TestCheckNamesTheSettingsThatAReadmissionEnds`.
