package importer

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/identity"
	"github.com/wickerline/wickerline/internal/server/api/apitest"
)

func changeMemo(text string) string { return strings.Replace(text, "Fee", "Annual fee", 1) }

func TestPublicPaymentWithAnotherMemoAndNoUETRIsNotPaidAgain(t *testing.T) {
	for _, kind := range []string{"transfer", "hold", "group"} {
		runForEachProtocol(t, kind, func(f *fixture) {
			f.publishMemos()
			f.options.IsHeld = kind == "hold"
			f.options.HoldLifetime = time.Hour
			f.options.IsAtomic = kind == "group"
			createdAt := time.Now()
			require.Regexp(f.t, "^(settled|held)$", f.importText(buildCreditTransfer(createdAt, transactionID+firstUETR, "")))
			changed := changeMemo(buildCreditTransfer(createdAt, transactionID, ""))
			for range 2 {
				require.Equal(f.t, "conflict possible_duplicate", f.importText(changed))
				f.moveToAnotherMachine()
			}
		})
	}
}

func TestPreconditionLinksAPublicPaymentWithItsTransactionID(t *testing.T) {
	f := startXMLFixture(t)
	f.publishMemos()
	now := time.Now()
	require.Equal(t, "settled", f.importText(buildCreditTransfer(now, transactionID+firstUETR, "")))
	f.moveToAnotherMachine()
	require.Equal(t, "settled", f.importText(changeMemo(buildCreditTransfer(now, "<TxId>2</TxId>", ""))))
	row := csvHeader + buildRow("1", now, debitAccount, creditAccount, "0.25,EUR")
	require.Equal(t, "conflict possible_duplicate", f.importText(row))
	f.passTime(month)
	f.publishMemos()
	changed := changeMemo(buildCreditTransfer(f.getTime(), transactionID, ""))
	require.Contains(t, f.importText(changed), "was already imported")
	f.requireCredited(50)
}

func TestUnlinkedPublicPaymentLeavesAFailureFinal(t *testing.T) {
	f := startXMLFixtureWith(t, apitest.Options{ProtocolVersion: chain.ProtocolV1})
	f.publishMemos()
	now := time.Now()
	require.Equal(t, client.OutcomeCancelled, f.cancelID("2").Outcome)
	cancelled := changeMemo(buildCreditTransfer(now, "<TxId>2</TxId>", ""))
	require.Equal(t, "cancelled earlier", f.importText(cancelled))
	f.moveToAnotherMachine()
	require.Equal(t, "settled", f.importText(buildCreditTransfer(now, transactionID+firstUETR, "")))
	f.moveToAnotherMachine()
	require.Equal(t, "cancelled earlier", f.importText(cancelled))
}

// TestOrdinaryMonthWithPublicMemosNeedsNoOverride pays one amount on every third day, with and without a UETR. The
// machines take turns, except where the firm has both kinds of payment before protocol 3.
func TestOrdinaryMonthWithPublicMemosNeedsNoOverride(t *testing.T) {
	for _, uetrCount := range []int{0, 1, 2} {
		runForEachProtocol(t, fmt.Sprint(uetrCount, " UETRs"), func(f *fixture) {
			machines := []string{f.machine, f.t.TempDir()}
			if uetrCount == 1 && !f.Genesis.Parameters.GetProtocol().HasPreconditions {
				machines = machines[:1]
			}
			for fileNumber := range 11 {
				f.publishMemos()
				f.machine = machines[fileNumber%len(machines)]
				var transactions []string
				for index := range 2 {
					reference := fmt.Sprint(fileNumber, "-", index)
					identifiers := "<TxId>" + reference + "</TxId>"
					if index < uetrCount {
						identifiers += fmt.Sprintf("<UETR>%s</UETR>", uuid.New())
					}
					replacer := strings.NewReplacer("customer-a", reference, "Fee", "Invoice "+reference)
					transactions = append(transactions, replacer.Replace(buildTransaction(identifiers, "")))
				}
				text := buildMessage("FIToFICstmrCdtTrf", f.getTime().Add(-time.Minute), transactions...)
				require.Equal(f.t, "settled, settled", f.importText(text))
				f.machine = machines[(fileNumber+1)%len(machines)]
				require.Equal(f.t, "settled earlier, settled earlier", f.importText(text))
				f.passTime(3 * day)
			}
		})
	}
}

func changeCustomer(text string) string { return strings.Replace(text, "customer-a", "customer-b", 1) }

func TestConcurrentPublicPaymentsOfTwoCustomersHaveTwoResults(t *testing.T) {
	date := "<IntrBkSttlmDt>" + time.Now().UTC().Format(time.DateOnly) + "</IntrBkSttlmDt>"
	undated := buildCreditTransfer(time.Now(), transactionID, "")
	for name, texts := range map[string][]string{
		"one settlement date": {
			buildCreditTransfer(time.Now().Add(-3*day), transactionID, date),
			changeCustomer(buildCreditTransfer(time.Now().Add(-4*day), transactionID, date)),
		},
		"one creation time": {undated, changeCustomer(undated)},
	} {
		for _, version := range []uint32{chain.ProtocolV1, chain.LatestProtocolVersion} {
			t.Run(fmt.Sprint(name, ", protocol ", version), func(t *testing.T) {
				requireTwoResults(t, newFixture(t, apitest.Start(t, apitest.Options{ProtocolVersion: version})), texts)
			})
		}
	}
}

// requireTwoResults imports both texts at the same time, on two machines.
func requireTwoResults(t *testing.T, f *fixture, texts []string) {
	f.options.Agents = readAgents(t)
	f.options.DeadlineMargin = time.Minute
	f.CommitBlock()
	f.publishMemos()
	first := f.validate(texts[0])
	f.moveToAnotherMachine()
	second := f.validate(texts[1])
	outcomes := []chan string{make(chan string, 1), make(chan string, 1)}
	for index, file := range []*File{first, second} {
		require.Empty(t, file.Problems)
		go func() {
			_, results := f.submit(t.Context(), file)
			outcomes[index] <- strings.TrimSpace(results[0].Outcome + " " + results[0].Reason)
		}()
		require.Eventually(t, func() bool { return f.GetPendingCount() > index }, apitest.Timeout, time.Millisecond)
	}
	f.CommitContinuously(5 * time.Millisecond)
	expected := []string{<-outcomes[0], <-outcomes[1]}
	require.ElementsMatch(t, []string{"settled", "conflict possible_duplicate"}, expected)
	require.Equal(t, expected[1], strings.TrimSuffix(f.importText(texts[1]), " earlier"))
	for index, text := range texts {
		f.moveToAnotherMachine()
		require.Equal(t, expected[index], strings.TrimSuffix(f.importText(text), " earlier"))
	}
	f.requireCredited(25)
}

func TestContentOffsetMakesNoPublicPaymentTooOld(t *testing.T) {
	const horizonMs = 1_000_000
	for publicAtMs, expected := range map[int64]int64{
		0: horizonMs + 70_000, horizonMs + 20_000: horizonMs + 70_000, horizonMs + 65_000: horizonMs + 65_000,
	} {
		payment := identity.Identity{CreatedAtMs: horizonMs + 70_000, PublicAtMs: publicAtMs}
		require.Equal(t, expected, payment.SelectPublicTime(horizonMs))
	}
}

func TestPublicImportRecordsTheAddedTransactionIDOfAPrivatePayment(t *testing.T) {
	for amount, expected := range map[string]string{"1": "settled", "20000": "rejected insufficient_funds"} {
		for _, remittance := range []string{"<RmtInf><Ustrd>Fee</Ustrd></RmtInf>", ""} {
			t.Run(fmt.Sprint(expected, " with remittance text ", remittance != ""), func(t *testing.T) {
				f := startXMLFixtureWith(t, apitest.Options{ProtocolVersion: chain.ProtocolV2})
				importForm := func(identifiers string) string {
					return f.importText(strings.Replace(f.buildPayment("a", identifiers, amount),
						"<RmtInf><Ustrd>Fee</Ustrd></RmtInf>", remittance, 1))
				}
				require.Equal(t, expected, importForm(firstUETR))
				f.publishMemos()
				for range 2 {
					require.Equal(t, expected+" earlier", importForm(transactionID+firstUETR))
				}
				f.moveToAnotherMachine()
				f.useClient(0, nil)
				require.Equal(t, expected+" earlier", importForm(transactionID))
			})
		}
	}
}
