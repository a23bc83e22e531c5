package backoffice

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/backoffice/importer"
)

func TestPendingPossibleDuplicateIsNotDescribedAsAConflict(t *testing.T) {
	description := describeResult(&importer.Result{
		Status: importer.Status{
			Outcome: importer.OutcomePending, Reason: importer.ReasonPossibleDuplicate,
			ReasonText: "import the file again",
		},
	})
	require.Contains(t, description, "pending")
	require.Contains(t, description, "import the file again")
	require.NotContains(t, description, "new identifiers")
}
