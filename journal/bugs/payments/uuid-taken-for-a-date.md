# A random UUID made a CSV file invalid

Found by CI: `TestKilledImportPaysEachRowOnceAndReconciles` failed once, because the import refused the ID `5118640e-364e-4238-903e-1dec21024906` as one that a spreadsheet would change.

Cause: an ID of digits, `e` and names of months counts as a date or a number unless it has a listed arrangement. A UUID can consist of those, and `dec` and `feb` are hexadecimal.
Any firm with large files of UUIDs would have met it.

Fix: the form of a UUID is listed. The failing test is unchanged. Test: `TestNoUUIDCountsAsChangedByASpreadsheet`.
