package businessday

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

// The month's files have the settlement dates of the 31 days before the test, and follow each other without a pause.
// The ID retention stands for a week: on the days that start one, the test waits until the earlier ones are pruned.
const (
	dayCount       = 31
	monthRetention = 30 * time.Second
	newMachineDay  = 8
	rentCents      = 120_000
)

// month is two firms whose profiles never change, and who pass no flag that overrides a check.
type month struct {
	t            *testing.T
	reader       *client.Client
	payer, payee *firm
	// machines are the payer's.
	machines []machine
	firstDay time.Time
	// files holds the daily files, and paidCents what the payee has kept of them.
	files     []string
	paidCents int
	// entryCount counts the entries that each firm's statement must have.
	entryCount int
}

func TestMonthNeedsNoOverride(t *testing.T) {
	t.Parallel()
	parameters := chain.GetDefaultParameters()
	parameters.IDRetentionMs = monthRetention.Milliseconds()
	network := devnettest.Start(t, devnet.Options{
		Parameters: parameters, ConfigOverrides: []string{"storage.segment_bytes = 4096", "storage.checkpoint_blocks = 4"},
	})
	m := &month{t: t, reader: devnettest.NewClient(t, network, 2), firstDay: time.Now().UTC().AddDate(0, 0, -dayCount-1)}
	m.payer = setUpFirm(t, network, 0, nil)
	m.payee = setUpFirm(t, network, 1, nil)
	m.payer.runCommand(exitSuccess, "identifiers declare --txid unique-per-date")
	m.addMachine(0)
	m.addMachine(2)

	for day := 1; day <= dayCount; day++ {
		if day == newMachineDay || day == dayCount {
			m.waitUntilPruned()
			m.addMachine(3)
			m.repeatFirstFile()
		}
		m.importDailyFile(day)
		if day%10 == 3 {
			m.correctRejectedPayment(day)
		}
		if day%10 == 5 {
			m.holdAnswerAndReturn(day)
		}
	}
	m.checkStatement(m.machines[0], payerAccount, -m.paidCents)
	m.checkStatement(m.machines[len(m.machines)-1], payerAccount, -m.paidCents)
	m.checkStatement(m.payee.machine, payeeAccount, m.paidCents)
}

func (m *month) addMachine(validatorIndex int) {
	added := machine{m.t, m.t.TempDir()}
	m.payer.writeProfile(added, m.payer.member.GetPaymentKeyPath(), validatorIndex)
	added.writeFile("agents.csv", agentsFile)
	m.machines = append(m.machines, added)
}

// waitUntilPruned returns once no validator has a block from before the call, and the ledger has forgotten its IDs.
func (m *month) waitUntilPruned() {
	latest, err := m.reader.GetCommit(m.t.Context(), 0)
	require.NoError(m.t, err)
	require.Eventually(m.t, func() bool {
		// The validators prune whole files of their logs, which need blocks to fill.
		_, err := m.reader.Submit(m.t.Context(), client.NewTransfer("firm-002/EUR", "firm-003/EUR", 1, "EUR"))
		if err == nil {
			_, err = m.reader.GetBlock(m.t.Context(), latest.Header.Height)
		}
		return history.IsPrunedEverywhere(err)
	}, commandTimeout, 200*time.Millisecond)
}

func (m *month) formatDate(day int) string {
	return m.firstDay.AddDate(0, 0, day).Format(time.DateOnly)
}

// formatFile returns a message with the day's settlement date in its header.
func (m *month) formatFile(day int, payments ...creditTransfer) string {
	return strings.Replace(formatPacs008(payments), "<SttlmInf>",
		"<IntrBkSttlmDt>"+m.formatDate(day)+"</IntrBkSttlmDt><SttlmInf>", 1)
}

// buildPayment returns a payment whose TxId is a counter that restarts each day.
func buildPayment(counter int, endToEndID string, cents int) creditTransfer {
	return creditTransfer{
		References: references{TransactionID: fmt.Sprint(counter), EndToEndID: endToEndID},
		Amount:     formatCents(cents), Debtor: "Acme Ltd", Creditor: "Customer", Remittance: endToEndID,
	}
}

// importFile returns each payment's outcome and reason, followed by "earlier" if the import has moved nothing.
func (m *month) importFile(on machine, expectedStatus int, text, flags string) (outcomes []string) {
	m.t.Helper()
	on.writeFile("file.xml", text)
	if on != m.payee.machine {
		flags += " --agents agents.csv"
	}
	on.runCommand(expectedStatus, "import file.xml --results results.csv "+flags)
	for _, row := range on.readCSV("results.csv") {
		suffix := map[string]string{"true": " earlier"}[row["repeat"]]
		outcomes = append(outcomes, strings.TrimSpace(row["outcome"]+" "+row["reason"])+suffix)
	}
	return outcomes
}

func (m *month) recordEntry(cents int) {
	m.paidCents += cents
	m.entryCount++
}

// importDailyFile pays a fee that never changes, an invoice with a UETR, and each week the same rent. Another machine
// imports the file at the same time or afterwards.
func (m *month) importDailyFile(day int) {
	payments := []creditTransfer{buildPayment(1, "fee", 250), buildPayment(2, fmt.Sprint("invoice-", day), 1000+day)}
	payments[1].References.UETR = uuid.NewString()
	if day%7 == 1 {
		payments = append(payments, buildPayment(3, "rent", rentCents))
	}
	text := m.formatFile(day, payments...)
	m.files = append(m.files, text)
	other := m.machines[(day+1)%len(m.machines)]
	other.writeFile("daily.xml", text)
	const otherLine = "import daily.xml --agents agents.csv"
	var concurrent *process
	if day%2 == 0 {
		concurrent = other.startCommand(otherLine)
	}
	for index, outcome := range m.importFile(m.machines[day%len(m.machines)], exitSuccess, text, "") {
		require.Regexp(m.t, "^settled( earlier)?$", outcome)
		m.recordEntry(parseCents(m.t, payments[index].Amount))
	}
	if concurrent == nil {
		concurrent = other.startCommand(otherLine)
	}
	concurrent.waitForExit(exitSuccess)
}

// repeatFirstFile runs on a machine without an index, after the ledger has forgotten the file.
func (m *month) repeatFirstFile() {
	added := m.machines[len(m.machines)-1]
	settled := []string{"settled earlier", "settled earlier", "settled earlier"}
	require.Equal(m.t, settled, m.importFile(added, exitSuccess, m.files[0], ""))
	exportedAgain := m.formatFile(1, buildPayment(1, "fee", 250), buildPayment(3, "rent", rentCents+1))
	require.Equal(m.t, []string{"settled earlier", "conflict possible_duplicate earlier"},
		m.importFile(added, exitPending, exportedAgain, ""))
}

// correctRejectedPayment imports a file with a mistyped amount, and then the whole file with that payment renumbered.
func (m *month) correctRejectedPayment(day int) {
	correct := buildPayment(10, "salary", 300_000)
	require.Equal(m.t, []string{"settled", "rejected insufficient_funds"}, m.importFile(m.machines[0], exitNotSettled,
		m.formatFile(day, correct, buildPayment(11, "bonus", 100*openingCents)), ""))
	require.Equal(m.t, []string{"settled earlier", "settled"}, m.importFile(m.machines[1], exitSuccess,
		m.formatFile(day, correct, buildPayment(12, "bonus", 10_000)), ""))
	m.recordEntry(300_000)
	m.recordEntry(10_000)
}

// holdAnswerAndReturn uses the same references each time. The payee names a hold by what `wickerline holds` lists, and
// the returned payment by its TxId and settlement date.
func (m *month) holdAnswerAndReturn(day int) {
	text := m.formatFile(day, buildPayment(20, "deposit", 5000), buildPayment(21, "advance", 7000))
	require.Equal(m.t, []string{"held", "held"}, m.importFile(m.machines[0], exitPending, text, "--hold"))
	m.payee.runCommand(exitSuccess, "holds --output holds.xml")
	var answers []transactionStatus
	for _, hold := range m.payee.readPacs008("holds.xml") {
		answer := transactionStatus{InstructionID: hold.References.InstructionID, Status: "ACCP"}
		if hold.References.EndToEndID == "advance" {
			answer.Status = "RJCT"
		}
		answers = append(answers, answer)
	}
	require.ElementsMatch(m.t, []string{"settled", "rejected hold_released"},
		m.importFile(m.payee.machine, exitSuccess, formatPacs002(answers), ""))
	require.Equal(m.t, []string{"settled earlier", "rejected hold_released earlier"},
		m.importFile(m.machines[1], exitNotSettled, text, "--hold"))
	m.recordEntry(5000)

	refund := formatPacs004([]paymentReturn{{references{TransactionID: "20"}, formatCents(2000)}})
	if day > 5 {
		m.payee.writeFile("ambiguous.xml", refund)
		require.Contains(m.t, m.payee.runCommand(exitError, "import ambiguous.xml"), "payments, such as")
	}
	refund = strings.Replace(refund, "<RtrdIntrBkSttlmAmt",
		"<OrgnlIntrBkSttlmDt>"+m.formatDate(day)+"</OrgnlIntrBkSttlmDt><RtrdIntrBkSttlmAmt", 1)
	require.Equal(m.t, []string{"settled"}, m.importFile(m.payee.machine, exitSuccess, refund, ""))
	require.Equal(m.t, []string{"settled earlier"}, m.importFile(m.payee.machine, exitSuccess, refund, ""))
	m.recordEntry(-2000)
}

// checkStatement compares both formats with the files and with the ledger.
func (m *month) checkStatement(on machine, account string, expectedChangeCents int) {
	on.runCommand(exitSuccess, "statement "+account+" --output statement.csv")
	on.runCommand(exitSuccess, "statement "+account+" --output statement.xml")
	rows := on.readCSV("statement.csv")
	require.Len(m.t, rows, m.entryCount+2)
	balanceCents := openingCents
	for _, row := range rows[1 : len(rows)-1] {
		balanceCents += parseCents(m.t, row["amount"])
		require.Equal(m.t, formatCents(balanceCents), row["balance"])
	}
	require.Equal(m.t, openingCents+expectedChangeCents, balanceCents)
	balances, entries := on.readCamt053("statement.xml")
	require.Equal(m.t, []string{formatCents(openingCents), formatCents(balanceCents)}, balances)
	require.Len(m.t, entries, m.entryCount)
	proven, _, err := m.reader.GetAccount(m.t.Context(), account)
	require.NoError(m.t, err)
	require.EqualValues(m.t, balanceCents, proven.Balance)
}
