package businessday

import (
	"cmp"
	"fmt"
	"strings"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

const (
	paymentCount = 30_000
	payerAccount = "firm-000/EUR"
	payeeAccount = "firm-001/EUR"
	// openingCents is the balance of each account of a generated network.
	openingCents = 100_000_000

	// The payee rejects, leaves open or returns a payment by the start of its creditor's name.
	closedCreditor     = "Closed"
	reviewedCreditor   = "Reviewed"
	refundingCreditor  = "Refunding"
	rejectionCode      = "AC04"
	rejectionText      = "The account is closed"
	importPaymentsLine = "import payments.xml --agents agents.csv"
)

// generatePayments returns payments of 0.02 to 10.00 EUR, some without a UETR and some without a TxId.
func generatePayments(count int) (payments []creditTransfer) {
	for number := range count {
		creditor := "Customer"
		switch {
		case number%997 == 1:
			creditor = reviewedCreditor
		case number%47 == 2:
			creditor = closedCreditor
		case number%61 == 3:
			creditor = refundingCreditor
		}
		payment := creditTransfer{
			References: references{
				fmt.Sprint("instruction-", number), fmt.Sprint("order-", number), fmt.Sprint("transaction-", number),
				uuid.NewString(),
			},
			Amount: formatCents(2 + number*37%999), Debtor: fmt.Sprint("Debtor Müller ", number),
			Creditor: fmt.Sprint(creditor, " ", number), Remittance: fmt.Sprint("Invoice ", number),
		}
		switch number % 7 {
		case 0:
			payment.References.UETR = ""
		case 1:
			payment.References.TransactionID = ""
		}
		payments = append(payments, payment)
	}
	return payments
}

// selectReference returns one of the references by which the payee's systems may name a hold that it has exported.
func selectReference(all references, variant int) references {
	switch {
	case variant%4 == 0:
		return references{InstructionID: all.InstructionID}
	case variant%4 == 1:
		return references{EndToEndID: all.EndToEndID}
	case variant%4 == 2 && all.UETR != "" || all.TransactionID == "":
		return references{UETR: all.UETR}
	}
	return references{TransactionID: all.TransactionID}
}

// getExpectedStatus returns the payee's answer to a payment, and its status in the results after that.
func getExpectedStatus(payment creditTransfer) transactionStatus {
	switch {
	case strings.HasPrefix(payment.Creditor, reviewedCreditor):
		return transactionStatus{Status: "PDNG"}
	case strings.HasPrefix(payment.Creditor, closedCreditor):
		return transactionStatus{Status: "RJCT", ReasonCode: rejectionCode, ReasonTexts: []string{rejectionText}}
	}
	return transactionStatus{Status: "ACSC"}
}

// booking is a row that a statement must have, by the files of its firm.
type booking struct {
	payment creditTransfer
	// kind is that of the CSV: accept, return or hold.
	kind, amount string
}

// bookings are listed by their ClrSysRef.
type bookings map[string]booking

type businessDay struct {
	t                         *testing.T
	payer, payee              *firm
	clerk, checker, screening machine
	reader                    *client.Client
}

func TestStatementsOfABusinessDayMatchTheFilesOfBothFirms(t *testing.T) {
	network := devnettest.Start(t, devnet.Options{})
	day := &businessDay{t: t, reader: devnettest.NewClient(t, network, 2)}
	day.payer = setUpFirm(t, network, 0, map[string]string{
		"clerk": "EUR:max=1000:approval=500:daily=20000000", "checker": "EUR:max=1000",
	})
	day.payee = setUpFirm(t, network, 1, map[string]string{"screening": "screening-only"})
	day.clerk = day.payer.addMachine("clerk", 0)
	day.checker = day.payer.addMachine("checker", 2)
	day.screening = day.payee.addMachine("screening", 1)
	day.payee.runCommand(exitSuccess, "account require-holds "+payeeAccount)

	payments := generatePayments(paymentCount)
	heldStatuses := day.sendPayments(payments)
	holds, payeeBookings := day.screenHolds(payments)
	returnBookings := day.returnPayments(holds)
	payerBookings := day.collectResults(payments, heldStatuses)

	paymentsByOrder := make(map[string]creditTransfer)
	for _, payment := range payments {
		paymentsByOrder[payment.References.EndToEndID] = payment
	}
	for clearingReference, returned := range returnBookings {
		payeeBookings[clearingReference] = returned
		returned.payment = paymentsByOrder[returned.payment.References.EndToEndID]
		payerBookings[clearingReference] = returned
	}
	payerCents := checkStatements(day.clerk, payerAccount, payerBookings)
	payeeCents := checkStatements(day.payee.machine, payeeAccount, payeeBookings)
	require.EqualValues(t, day.getAccount(payerAccount).Balance, payerCents)
	require.EqualValues(t, day.getAccount(payeeAccount).Balance, payeeCents)
	require.Equal(t, 2*openingCents, payerCents+payeeCents)
}

// getAccount returns the zero account after an error, since it also runs outside the test's goroutine.
func (d *businessDay) getAccount(name string) client.Account {
	account, _, err := d.reader.GetAccount(d.t.Context(), name)
	if err != nil {
		d.t.Log("read account:", err)
	}
	return account
}

// sendPayments has the clerk submit payments with the checker's approval, and returns their first results.
func (d *businessDay) sendPayments(payments []creditTransfer) []transactionStatus {
	d.clerk.writeFile("agents.csv", agentsFile)
	d.clerk.writeFile("payments.xml", formatPacs008(payments))
	require.Contains(d.t, d.clerk.runCommand(exitError, importPaymentsLine), "--prepare")
	d.clerk.runCommand(exitSuccess, importPaymentsLine+" --prepare payments.json")
	require.Contains(d.t, d.clerk.runCommand(exitError, "prepared submit payments.json"), "approval_required")

	totalCents := 0
	for _, payment := range payments {
		totalCents += parseCents(d.t, payment.Amount)
	}
	preparedPath := d.clerk.getPath("payments.json")
	require.Contains(d.t, d.checker.runCommand(exitSuccess, "prepared show", preparedPath), formatCents(totalCents))
	d.checker.runCommand(exitSuccess, "prepared approve", preparedPath)

	d.clerk.startCommand("prepared submit payments.json").killWhen(func() bool {
		return d.getAccount(payerAccount).Held > 0
	})
	require.Less(d.t, int(d.getAccount(payerAccount).Held), totalCents, "the kill interrupts the file")
	d.clerk.runCommand(exitSuccess, "prepared submit payments.json")
	require.EqualValues(d.t, totalCents, d.getAccount(payerAccount).Held)
	d.clerk.runCommand(exitPending, importPaymentsLine+" --results held.xml")
	return d.clerk.readPacs002("held.xml")
}

// screenHolds has the payee export and answer its holds. It returns them, and what its statement must show for them.
func (d *businessDay) screenHolds(payments []creditTransfer) ([]creditTransfer, bookings) {
	d.screening.runCommand(exitSuccess, "holds --output holds.xml")
	holds := d.screening.readPacs008("holds.xml")
	require.Equal(d.t, len(payments), len(holds))
	var answers []transactionStatus
	for index, hold := range holds {
		reference := selectReference(hold.References, index)
		answer := getExpectedStatus(hold)
		answer.InstructionID = reference.InstructionID
		answer.EndToEndID = reference.EndToEndID
		answer.TransactionID = reference.TransactionID
		answer.UETR = reference.UETR
		answers = append(answers, answer)
	}
	d.screening.writeFile("answers.xml", formatPacs002(answers))
	const importLine = "import answers.xml --results ended.xml"
	d.screening.startCommand(importLine).killWhen(func() bool {
		return d.getAccount(payeeAccount).Balance > openingCents
	})
	require.NoFileExists(d.t, d.screening.getPath("ended.xml"))
	d.screening.runCommand(exitSuccess, importLine)

	results := d.screening.readPacs002("ended.xml")
	expected := make(bookings)
	for index, answer := range answers {
		hold := holds[index]
		if answer.Status == "PDNG" { // It has no result.
			expected[strings.TrimPrefix(hold.References.InstructionID, "hold-")] = booking{hold, "hold", hold.Amount}
			continue
		}
		require.NotEmpty(d.t, results)
		require.Equal(d.t, answer.getReferences(), results[0].getReferences())
		require.Equal(d.t, answer.Status, results[0].Status)
		if answer.Status == "ACSC" {
			expected[results[0].ClearingReference] = booking{hold, "accept", hold.Amount}
		}
		results = results[1:]
	}
	require.Empty(d.t, results)
	return holds, expected
}

// returnPayments has the payee return some accepted holds, in whole or in part, and import that file twice.
func (d *businessDay) returnPayments(holds []creditTransfer) bookings {
	var returns []paymentReturn
	var originals []creditTransfer
	for _, hold := range holds {
		if strings.HasPrefix(hold.Creditor, refundingCreditor) {
			cents := parseCents(d.t, hold.Amount) / (1 + len(returns)%3/2)
			returns = append(returns, paymentReturn{selectReference(hold.References, len(returns)), formatCents(cents)})
			originals = append(originals, hold)
		}
	}
	require.NotEmpty(d.t, returns)
	d.screening.writeFile("returns.xml", formatPacs004(returns))
	require.Contains(d.t, d.screening.runCommand(exitError, "import returns.xml"), "screening-only")
	returnsPath := d.screening.getPath("returns.xml")
	d.payee.runCommand(exitSuccess, "import --results returned.xml", returnsPath)
	d.payee.runCommand(exitSuccess, "import --results repeated.xml", returnsPath)

	results := d.payee.readPacs002("returned.xml")
	require.Equal(d.t, results, d.payee.readPacs002("repeated.xml"))
	require.Len(d.t, results, len(returns))
	expected := make(bookings)
	for index, result := range results {
		require.Equal(d.t, "ACSC", result.Status)
		require.Equal(d.t, returns[index].original, result.getReferences())
		expected[result.ClearingReference] = booking{originals[index], "return", returns[index].amount}
	}
	require.Len(d.t, expected, len(returns))
	return expected
}

// collectResults has the payer import its file again, and returns what its statement must show for it.
func (d *businessDay) collectResults(payments []creditTransfer, heldStatuses []transactionStatus) bookings {
	d.clerk.runCommand(exitPending, importPaymentsLine+" --results final.xml")
	results := d.clerk.readPacs002("final.xml")
	require.Equal(d.t, len(payments), len(results))
	require.Equal(d.t, len(payments), len(heldStatuses))
	expected := make(bookings)
	for index, payment := range payments {
		result := results[index]
		require.Equal(d.t, "PDNG", heldStatuses[index].Status)
		require.Equal(d.t, heldStatuses[index].ClearingReference, result.ClearingReference)
		require.Equal(d.t, payment.References, result.getReferences())
		require.Equal(d.t, getExpectedStatus(payment).Status, result.Status)
		require.Empty(d.t, expected[result.ClearingReference].kind, "two payments have one ClrSysRef")
		switch result.Status {
		case "ACSC":
			expected[result.ClearingReference] = booking{payment, "accept", payment.Amount}
		case "PDNG":
			expected[result.ClearingReference] = booking{payment, "hold", payment.Amount}
		default:
			require.Equal(d.t, rejectionCode, result.ReasonCode)
			require.Contains(d.t, result.ReasonTexts, rejectionText)
		}
	}
	return expected
}

// checkStatements requires that the CSV and the camt.053 of account have exactly one row per booking. It returns the
// closing balance.
func checkStatements(m machine, account string, expected bookings) (closingCents int) {
	m.runCommand(exitSuccess, "statement "+account+" --output statement.csv")
	m.runCommand(exitSuccess, "statement "+account+" --output statement.xml")
	balances, entries := m.readCamt053("statement.xml")
	rows := m.readCSV("statement.csv")
	closingCents = openingCents
	for _, row := range rows {
		if row["cursor"] == "" {
			continue
		}
		clearingReference := row["height"] + "-" + row["index"]
		b, exists := expected[clearingReference]
		require.True(m.t, exists, "no file has the row %v, or it is repeated", row)
		delete(expected, clearingReference)
		b.checkCSVRow(m.t, account, row)
		if b.kind == "hold" {
			continue
		}
		closingCents += parseCents(m.t, row["amount"])
		require.Equal(m.t, formatCents(closingCents), row["balance"])
		require.NotEmpty(m.t, entries)
		require.Equal(m.t, b.buildCamt053Entry(account, row), entries[0])
		entries = entries[1:]
	}
	require.Zero(m.t, len(expected), "rows are missing")
	require.Empty(m.t, entries)
	require.Equal(m.t, formatCents(closingCents), rows[len(rows)-1]["balance"])
	require.Equal(m.t, []string{formatCents(openingCents), formatCents(closingCents)}, balances[:2])
	return closingCents
}

func (b booking) isDebit(account string) bool {
	return (account == payerAccount) != (b.kind == "return")
}

func (b booking) checkCSVRow(t *testing.T, account string, row map[string]string) {
	stated := b.payment.References
	paymentID := cmp.Or(stated.UETR, stated.TransactionID)
	expected := map[string]string{
		"kind": b.kind, "memo": b.payment.Remittance, "uetr": stated.UETR, "transaction_id": stated.TransactionID,
		"end_to_end_id": stated.EndToEndID, "message_id": pacs008Name, "details_unreadable": "false",
	}
	amountColumn := "amount"
	if b.kind == "hold" {
		amountColumn = "balance"
	}
	expected[amountColumn] = b.amount
	if b.isDebit(account) {
		expected[amountColumn] = "-" + b.amount
	}
	// The InstrId of the payee's export is the reference of the hold.
	if account == payerAccount {
		expected["instruction_id"] = stated.InstructionID
	} else if b.kind != "return" {
		expected["hold_reference"] = stated.InstructionID
	}
	if b.kind == "return" {
		expected["signer"] = "firm-001"
		expected["original_signer"] = "firm-000"
		expected["original_id"] = paymentID
		expected["memo"] = ""
	} else {
		expected["signer"] = "firm-000"
		expected["id"] = paymentID
	}
	for column, cell := range expected {
		require.Equal(t, cell, row[column], "%s of %v", column, row)
	}
}

// buildCamt053Entry takes from the checked CSV row what the firm's files do not have.
func (b booking) buildCamt053Entry(account string, row map[string]string) camt053Entry {
	entry := camt053Entry{
		Amount: b.amount, Indicator: "CRDT", Debtor: b.payment.Debtor, Creditor: b.payment.Creditor,
		Remittance: b.payment.Remittance,
	}
	if b.isDebit(account) {
		entry.Indicator = "DBIT"
	}
	entry.References.references = b.payment.References
	entry.References.InstructionID = row["instruction_id"]
	entry.References.MessageID = pacs008Name
	entry.References.ClearingReference = row["height"] + "-" + row["index"]
	entry.References.Proprietary = row["hold_reference"]
	if b.kind == "return" {
		entry.ReturnReason = returnReasonCode
		entry.References.Proprietary = row["id"]
	}
	return entry
}
