package importer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/client"
)

// settleForeignGroup commits a group of the payee with id, which credits the importing firm.
func (f *fixture) settleForeignGroup(id string) {
	group, err := client.NewGroup(time.Hour, client.NewTransfer(creditAccount, debitAccount, 1, "EUR"))
	require.NoError(f.t, err)
	group.ID = id
	require.True(f.t, f.commitOperation(1, group).IsApplied())
}

func TestAnotherFirmsGroupDoesNotHideACancel(t *testing.T) {
	f := startXMLFixture(t)
	payment := f.prepareText(f.buildPayment("a", transactionID+firstUETR, "1"))[0]
	f.settleForeignGroup(payment.ID)
	require.Equal(t, client.OutcomeConflict, f.cancelID(payment.ID).Outcome)
	require.Equal(t, client.OutcomeCancelled, f.commitOperation(0, payment).Outcome)
	f.moveToAnotherMachine()
	require.Equal(t, "cancelled earlier", f.importText(f.buildPayment("a", transactionID, "1")))
}
