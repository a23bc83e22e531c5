package businessday

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

const (
	dailyLimitCents = 10_000
	rowCents        = 100
	// Each file is within the limit, and any two together are above it.
	rowsPerFile = 60
)

func formatCSVPayments(idPrefix, debitAccount, creditAccount string, rowCount int) string {
	text := "id,created_at,debit_account,credit_account,amount,currency\n"
	for number := range rowCount {
		text += fmt.Sprintf("%s-%d,%s,%s,%s,%s,EUR\n", idPrefix, number, time.Now().Format(time.RFC3339), debitAccount,
			creditAccount, formatCents(rowCents))
	}
	return text
}

// sumPaidCentsByDay returns what has left the payer's account or has been put on hold, by UTC date.
func sumPaidCentsByDay(t *testing.T, payer *firm) map[string]int {
	payer.runCommand(exitSuccess, "statement "+payerAccount+" --output statement.csv")
	sums := make(map[string]int)
	for _, row := range payer.readCSV("statement.csv") {
		date := row["time"][:len(time.DateOnly)]
		switch row["record"] {
		case "debit":
			sums[date] -= parseCents(t, row["amount"])
		case "held":
			sums[date] -= parseCents(t, row["balance"])
		}
	}
	return sums
}

// paymentForm is a way to pay rowCount times rowCents with one command, which it returns.
type paymentForm func(m machine, idPrefix string, rowCount int) (commandLine string)

func listPaymentForms(payee *firm) map[string]paymentForm {
	importWith := func(flags string) paymentForm {
		return func(m machine, idPrefix string, rowCount int) string {
			m.writeFile("payments.csv", formatCSVPayments(idPrefix, payerAccount, payeeAccount, rowCount))
			return "import payments.csv " + flags
		}
	}
	return map[string]paymentForm{
		"file": importWith(""), "atomic": importWith("--atomic"), "holds": importWith("--hold"),
		"returns": func(m machine, idPrefix string, rowCount int) string {
			payee.writeFile("payments.csv", formatCSVPayments(idPrefix, payeeAccount, payerAccount, rowCount))
			payee.runCommand(exitSuccess, "import payments.csv")
			var returns []paymentReturn
			for number := range rowCount {
				original := references{TransactionID: fmt.Sprint(idPrefix, "-", number)}
				returns = append(returns, paymentReturn{original, formatCents(rowCents)})
			}
			m.writeFile("returns.xml", formatPacs004(returns))
			return "import returns.xml"
		},
		// The key approves its own payments, which must not count as a second key.
		"prepared": func(m machine, idPrefix string, rowCount int) string {
			m.runCommand(exitSuccess, importWith("--prepare prepared.json")(m, idPrefix, rowCount))
			m.runCommand(exitSuccess, "prepared approve prepared.json")
			return "prepared submit prepared.json"
		},
		// Another firm, whose key has no limit, submits a group with a leg that the key has approved.
		"leg": func(m machine, idPrefix string, rowCount int) string {
			legPath := m.getPath("leg.json")
			m.runCommand(exitSuccess, fmt.Sprintf("transfer %s %s %s EUR --prepare leg.json", payerAccount,
				payeeAccount, formatCents(rowCount*rowCents)))
			payee.runCommand(exitSuccess, "transfer firm-001/USD firm-000/USD 1 USD --prepare "+idPrefix+".json")
			payee.runCommand(exitSuccess, "group "+idPrefix+".json", legPath, "--prepare", m.getPath("group.json"))
			m.runCommand(exitSuccess, "prepared approve group.json")
			m.writeFile("payee.toml", string(payee.readFile("client.toml")))
			return "prepared submit group.json --profile payee.toml"
		},
	}
}

func TestAKeyCannotPassItsDailyLimitInAnyFormOrOnSeveralMachines(t *testing.T) {
	network := devnettest.Start(t, devnet.Options{})
	payer := setUpFirm(t, network, 0, map[string]string{"clerk": fmt.Sprint("EUR:daily=", dailyLimitCents)})
	payee := setUpFirm(t, network, 1, nil)
	forms := listPaymentForms(payee)
	startDate := time.Now().UTC().Format(time.DateOnly)

	// A file that cannot fit consumes no ID, so its rows can still be paid.
	for _, name := range []string{"file", "atomic", "holds", "returns"} {
		m := payer.addMachine("clerk", 0)
		commandLine := forms[name](m, "large-"+name, dailyLimitCents/rowCents+1)
		require.Contains(t, m.runCommand(exitError, commandLine), "daily limit", name)
	}
	require.Empty(t, sumPaidCentsByDay(t, payer))

	// runForms runs all forms at once, each on a machine with its own index, journal and validator.
	runForms := func(round string, rowCount int) (outputs map[string]string) {
		starts := make(map[string]func() *process)
		for name, form := range forms {
			m := payer.addMachine("clerk", len(starts)%len(network.Validators))
			commandLine := form(m, round+"-"+name, rowCount)
			starts[name] = func() *process { return m.startCommand(commandLine) }
		}
		processes := make(map[string]*process)
		for name, start := range starts {
			processes[name] = start()
		}
		outputs = make(map[string]string)
		for name, p := range processes {
			outputs[name] = p.waitForExit(exitSuccess, exitPending, exitNotSettled)
		}
		return outputs
	}
	allowedOutputs := runForms("allowed", 1)
	runForms("competing", rowsPerFile)
	refusedOutputs := runForms("refused", 1)

	sums := sumPaidCentsByDay(t, payer)
	for date, cents := range sums {
		require.LessOrEqual(t, cents, dailyLimitCents, date)
	}
	if time.Now().UTC().Format(time.DateOnly) != startDate {
		t.Log("the limit was renewed at midnight, so the test cannot tell which payments had to be refused")
		return
	}
	require.Equal(t, map[string]int{startDate: dailyLimitCents}, sums)
	for name := range forms {
		require.NotRegexp(t, "rejected|refused", allowedOutputs[name], name)
		require.Contains(t, refusedOutputs[name], "daily_limit_exceeded", name)
	}

	// The payee's reject of a hold restores nothing.
	payee.runCommand(exitSuccess, "reject firm-000 allowed-holds-0")
	require.Regexp(t, " reject .* allowed-holds-0 ", payer.runCommand(exitSuccess, "history --limit 1 "+payerAccount))
	output := payer.addMachine("clerk", 1).runCommand(exitPending, "transfer firm-000/EUR firm-001/EUR 0.01 EUR")
	require.Contains(t, output, "daily_limit_exceeded")

	// A file above only the remainder of the limit keeps its IDs, in any form, so that another key can pay it.
	for name, flags := range map[string]string{"file": "", "atomic": "--atomic", "prepared": "--prepare prepared.json"} {
		m := payer.addMachine("clerk", 0)
		content := formatCSVPayments("remainder-"+name, payerAccount, payeeAccount, 2)
		m.writeFile("payments.csv", content)
		commandLine := "import payments.csv " + flags
		if name == "prepared" {
			m.runCommand(exitSuccess, commandLine)
			commandLine = "prepared submit prepared.json"
		}
		require.Contains(t, m.runCommand(exitPending, commandLine), "daily_limit_exceeded", name)
		payer.writeFile("payments.csv", content)
		require.Regexp(t, `settled +2\n`, payer.runCommand(exitSuccess, "import payments.csv"), name)
	}
}
