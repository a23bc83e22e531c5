package importer

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/paymentfile"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
)

// useDirectory maps the payee's code to payeeAccount, unless that is "".
func (f *fixture) useDirectory(payeeAccount string) {
	accountsByCode := map[string]string{"PAYRDEFF": debitAccount, "PAYEFRPP": payeeAccount, "OTHRFRPP": "firm-002/account-0"}
	var directory []chain.Agent
	for code, account := range accountsByCode {
		if account != "" {
			directory = append(directory, chain.Agent{Code: code, Accounts: []chain.AgentAccount{{Currency: "EUR", Account: account}}})
		}
	}
	f.options.Agents = nil
	f.options.FindAgents = func() (paymentfile.AgentMap, error) { return paymentfile.NewAgentMap(directory), nil }
}

func TestRepeatGetsItsResultAfterThePayeeHasChangedItsCode(t *testing.T) {
	for name, laterAccount := range map[string]string{
		"moved": "firm-001/account-1", "freed": "", "reassigned": "firm-002/account-0",
	} {
		runWithFixture(t, name, func(f *fixture) {
			f.useDirectory(creditAccount)
			text := buildCreditTransfer(time.Now(), firstUETR, "")
			require.Equal(f.t, "settled", f.importText(text))
			f.useDirectory(laterAccount)
			_, results := f.submit(f.t.Context(), f.validate(text))
			require.Equal(f.t, []string{OutcomeSettled, creditAccount}, []string{results[0].Outcome, results[0].Operation.Credit})

			instructedAgent := "<InstdAgt><FinInstnId><BICFI>OTHRFRPP</BICFI></FinInstnId></InstdAgt><DbtrAgt>"
			require.Equal(f.t, possibleDuplicateText, f.importText(strings.Replace(text, "<DbtrAgt>", instructedAgent, 1)))
			require.Equal(f.t, possibleDuplicateText, f.importText(strings.Replace(text, "PAYEFRPP", "OTHRFRPP", 1)))
			if laterAccount == "" {
				require.Contains(f.t, f.importText(strings.Replace(text, "0.25", "0.26", 1)), "has no EUR account")
				require.Contains(f.t, f.importText(strings.Replace(text, firstUETR, secondUETR, 1)), "has no EUR account")
			}
			f.requireCredited(25)
		})
	}
}

func TestRepeatGetsItsResultAfterThePayeeHasClosedItsAccount(t *testing.T) {
	runWithFixture(t, "CSV", func(f *fixture) {
		text := buildFile(1)
		require.Equal(f.t, "settled", f.importText(text))
		f.commitTransfer(1, creditAccount, "firm-002/account-0", ledgertest.OpeningBalance+1)
		timeMs := f.GetTime().UnixMilli()
		require.True(f.t, f.commitOperation(1, client.Operation{
			Kind: chain.KindCloseAccount, ID: client.GenerateID(timeMs), CreatedAtMs: timeMs, Debit: creditAccount,
		}).IsApplied())
		require.Equal(f.t, "settled earlier", f.importText(text))
		require.Contains(f.t, f.importText(strings.Replace(text, "row-0", "row-1", 1)), "does not exist")
	})
}
