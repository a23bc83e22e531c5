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
	"github.com/wickerline/wickerline/internal/backoffice/paymentfile"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
	"github.com/wickerline/wickerline/money"
)

const (
	firstUETR  = "<UETR>0b9f2d4e-1c3a-4e5f-8a7b-6c5d4e3f2a1b</UETR>"
	secondUETR = "<UETR>6c1d9a40-2b7e-4f35-8a19-5e0d7c3b2f01</UETR>"
	payerAgent = "<FinInstnId><BICFI>PAYRDEFF</BICFI></FinInstnId>"
	payeeAgent = "<FinInstnId><BICFI>PAYEFRPP</BICFI></FinInstnId>"
)

func readAgents(t testing.TB) paymentfile.AgentMap {
	agents, err := paymentfile.ReadAgentMap(strings.NewReader(
		"agent,currency,account\nPAYRDEFF,EUR," + debitAccount + "\nPAYEFRPP,EUR," + creditAccount))
	require.NoError(t, err)
	return agents
}

// startXMLFixture returns a running chain.
func startXMLFixture(t *testing.T) *fixture { return startXMLFixtureWith(t, apitest.Options{}) }

func startXMLFixtureWith(t *testing.T, options apitest.Options) *fixture {
	f := newFixture(t, apitest.Start(t, options))
	f.CommitContinuously(5 * time.Millisecond)
	f.options.Agents = readAgents(t)
	f.options.HoldLifetime, f.options.DeadlineMargin = time.Hour, time.Minute
	return f
}

func (f *fixture) moveToAnotherMachine() { f.machine = f.t.TempDir() }

func buildMessage(root string, createdAt time.Time, transactions ...string) string {
	return fmt.Sprintf("<%s><GrpHdr><MsgId>m</MsgId><CreDtTm>%s</CreDtTm><NbOfTxs>%d</NbOfTxs></GrpHdr>%s</%[1]s>",
		root, createdAt.Format(time.RFC3339), len(transactions), strings.Join(transactions, ""))
}

func buildTransaction(identifiers, extra string) string {
	return "<CdtTrfTxInf><PmtId><EndToEndId>customer-a</EndToEndId>" + identifiers +
		`</PmtId><IntrBkSttlmAmt Ccy="EUR">0.25</IntrBkSttlmAmt>` +
		"<DbtrAgt>" + payerAgent + "</DbtrAgt><CdtrAgt>" + payeeAgent +
		"</CdtrAgt><RmtInf><Ustrd>Fee</Ustrd></RmtInf>" + extra + "</CdtTrfTxInf>"
}

// buildCreditTransfer returns a message with one payment of 25 cents.
func buildCreditTransfer(createdAt time.Time, identifiers, extra string) string {
	return buildMessage("FIToFICstmrCdtTrf", createdAt, buildTransaction(identifiers, extra))
}

// importText returns the first problem of text or, if it has none, the results of importing it.
func (f *fixture) importText(text string) string {
	file := f.validate(text)
	if file.ProblemCount > 0 {
		return file.Problems[0].Message
	}
	return f.submitFile(file)
}

// submitFile returns the results of a valid file.
func (f *fixture) submitFile(file *File) string {
	_, results := f.submit(f.t.Context(), file)
	var descriptions []string
	for _, result := range results {
		description := strings.TrimSpace(result.Outcome + " " + result.Reason)
		if result.IsRepeat && result.Outcome != "conflict" {
			description += " earlier"
		}
		descriptions = append(descriptions, description)
	}
	return strings.Join(descriptions, ", ")
}

// prepareText returns the operations that text has for a second signature.
func (f *fixture) prepareText(text string) (operations []client.Operation) {
	_, err := f.validate(text).Prepare(f.t.Context(), func(operation client.Operation) error {
		operations = append(operations, operation)
		return nil
	})
	require.NoError(f.t, err)
	return operations
}

// useClient replaces the client by one of the firm with firmIndex, which configure may change.
func (f *fixture) useClient(firmIndex int, configure func(*client.Config)) {
	config := f.GetClientConfig(firmIndex)
	config.BatchLifetime = time.Duration(max(f.ClockOffsetMs.Load(), 0))*time.Millisecond + 30*time.Second
	if configure != nil {
		configure(&config)
	}
	f.config.Signer = config.Signer
	f.config.Verifier = config.Verifier
	f.config.Client = apitest.NewClient(f.t, config)
}

func TestPaymentOfTheFirstReleaseIsNotPaidAgain(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f, writtenAt := startXMLFixture(t), time.Now().AddDate(0, 0, -3).Truncate(time.Second)
		// Release 0.1.0 made these operations of the two transactions.
		var operations []client.Operation
		for _, id := range []string{"1", firstUETR[6:42]} {
			operation := client.NewTransfer(debitAccount, creditAccount, 25, "EUR")
			operation.ID, operation.CreatedAtMs, operation.Memo = id, writtenAt.UnixMilli(), "Fee"
			operations = append(operations, operation)
		}
		f.CommitBlock(f.SignBatch(0, operations...))
		today := "<IntrBkSttlmDt>" + time.Now().UTC().Format(time.DateOnly) + "</IntrBkSttlmDt>"
		text := buildMessage("FIToFICstmrCdtTrf", writtenAt, buildTransaction("<TxId>1</TxId>", today),
			buildTransaction("<TxId>2</TxId>"+firstUETR, ""))
		require.Equal(t, "settled earlier, settled earlier", f.importText(text))
		require.Equal(t, "settled earlier, settled earlier", f.importText(text))
		f.requireCredited(50)
	})
}

// buildTimeLimit states instant in a zone whose date is not after the present date in UTC, at any time of day.
func buildTimeLimit(name string, instant time.Time) string {
	local := instant.In(time.FixedZone("", -12*60*60))
	return fmt.Sprintf("<IntrBkSttlmDt>%s</IntrBkSttlmDt><SttlmTmReq><%s>%s</%[2]s></SttlmTmReq>",
		local.Format(time.DateOnly), name, local.Format("15:04:05-07:00"))
}

func TestNothingSettlesOutsideItsTimes(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f, now := startXMLFixture(t), time.Now().UTC()
		buildDate := func(instant time.Time) string {
			return "<IntrBkSttlmDt>" + instant.Format(time.DateOnly) + "</IntrBkSttlmDt>"
		}
		for _, f.options.SkipsAccounts = range []bool{false, true} {
			for extra, expected := range map[string]string{
				buildDate(now.Add(25 * time.Hour)):                "must not settle before",
				buildTimeLimit("FrTm", now.Add(time.Hour)):        "must not settle before",
				buildTimeLimit("RjctTm", now.Add(-time.Second)):   "must settle before",
				buildTimeLimit("TillTm", now.Add(30*time.Second)): "must settle before",
			} {
				require.Contains(t, f.importText(buildCreditTransfer(now, "<TxId>1</TxId>", extra)), expected)
			}
		}
		file := f.validate(buildCreditTransfer(now, "<TxId>1</TxId>", buildTimeLimit("RjctTm", now.Add(time.Hour))))
		file.options.DeadlineMargin = 2 * time.Hour // As if the earlier payments of a long file had taken that time.
		_, results := f.submit(t.Context(), file)
		require.Equal(t, []string{OutcomeNotSubmitted, ReasonDeadline}, []string{results[0].Outcome, results[0].Reason})
		f.requireCredited(0)

		forwardDated := buildCreditTransfer(now.AddDate(0, 0, -10), "<TxId>2</TxId>", buildDate(now))
		require.Equal(t, "settled", f.importText(forwardDated))
		f.moveToAnotherMachine()
		require.Equal(t, "settled earlier", f.importText(forwardDated))
		repeatedID := buildMessage("FIToFICstmrCdtTrf", now, buildTransaction("<TxId>3</TxId>"+firstUETR, ""),
			buildTransaction("<TxId>3</TxId>", ""))
		require.Contains(t, f.importText(repeatedID), `id "3" is already used`)
		f.requireCredited(25)
	})
}

func TestReturnsFromAFileNeverExceedTheirOriginal(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f, now := startXMLFixture(t), time.Now()
		require.Equal(t, "settled", f.importText(buildCreditTransfer(now, "<TxId>1</TxId>"+firstUETR, "")))
		f.useClient(1, nil)
		buildReturn := func(id, amount, extra string) string {
			return buildMessage("PmtRtr", now,
				"<TxInf><RtrId>"+id+"</RtrId>"+strings.ReplaceAll(firstUETR, "UETR", "OrgnlUETR")+extra+
					`<RtrdIntrBkSttlmAmt Ccy="EUR">`+amount+"</RtrdIntrBkSttlmAmt><InstgAgt>"+payeeAgent+
					"</InstgAgt><InstdAgt>"+payerAgent+"</InstdAgt>"+
					"<RtrRsnInf><Rsn><Cd>AC04</Cd></Rsn></RtrRsnInf></TxInf>")
		}
		require.Contains(t, f.importText(buildReturn("r1", "0.26", "")), "has a smaller amount")
		require.Contains(t, f.importText(buildReturn("r1", "0.20", "<OrgnlEndToEndId>other</OrgnlEndToEndId>")),
			`has the EndToEndId "customer-a"`)
		require.Contains(t, f.importText(strings.Replace(buildReturn("r1", "0.20", ""), "0b9f", "1b9f", 1)),
			"which the network does not know")
		require.Equal(t, "settled", f.importText(buildReturn("r1", "0.20", "<OrgnlTxId>1</OrgnlTxId>")))
		require.Equal(t, "settled earlier", f.importText(buildReturn("r1", "0.20", "<OrgnlTxId>1</OrgnlTxId>")))
		require.Equal(t, "rejected return_exceeds_original", f.importText(buildReturn("r2", "0.20", "")))
		f.requireCredited(5)
	})
}

// The command line generates such IDs.
func TestPaymentWithAVersion7UUIDIsReturnedByItsTxIdInTheStatement(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixture(t)
		row := buildRow("018f3c9a-7b2e-7c11-8a19-5e0d7c3b2f01", time.Now(), debitAccount, creditAccount, "0.25,EUR")
		require.Equal(t, "settled", f.importText(csvHeader+row))
		f.useClient(1, nil)
		require.Equal(t, "settled", f.importText(buildMessage("PmtRtr", time.Now(),
			"<TxInf><OrgnlTxId>018f3c9a7b2e7c118a195e0d7c3b2f01</OrgnlTxId>"+
				`<RtrdIntrBkSttlmAmt Ccy="EUR">0.20</RtrdIntrBkSttlmAmt></TxInf>`)))
		f.requireCredited(5)
	})
}

func TestPaymentsToAScreenedAccountAreHeldUntilThePayeeAnswers(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f, requirement := startXMLFixture(t), client.NewOperation(chain.KindRequireHolds)
		requirement.Credit = creditAccount
		f.CommitBlock(f.SignBatch(1, requirement))
		text := buildFile(3)
		require.Equal(t, "held, held, held", f.importText(text))
		f.requireCredited(0)
		for id, buildAnswer := range map[string]func(client.Operation) (client.Operation, error){
			"row-0": client.NewAccept, "row-1": client.NewReject,
		} {
			hold, err := f.config.Client.GetPayment(t.Context(), f.config.Signer, id)
			require.NoError(t, err)
			answer, err := buildAnswer(hold)
			require.NoError(t, err)
			f.commitOperation(1, answer)
		}
		require.Equal(t, "settled earlier, rejected hold_released earlier, held earlier", f.importText(text))
		f.requireCredited(1)
		f.options.IsAtomic = true
		require.Equal(t, "settled earlier, rejected hold_released earlier, held earlier", f.importText(text))
		require.Contains(t, f.importText(strings.Replace(buildFile(1), "row-0", "new", 1)), "requires holds")
	})
}

func TestAtomicFileSettlesWholeOrNotAtAll(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f, now := startXMLFixture(t), time.Now()
		f.options.IsAtomic = true
		text := buildFile(2)
		tooLarge := text + buildRow("large", now, debitAccount, creditAccount, "10000,EUR")
		require.Equal(t, strings.TrimSuffix(strings.Repeat("rejected insufficient_funds, ", 3), ", "),
			f.importText(tooLarge))
		require.Equal(t, "rejected insufficient_funds earlier, rejected insufficient_funds earlier", f.importText(text))
		f.requireCredited(0)
		text = strings.ReplaceAll(text, "row-", "second-")
		tooLarge = text + buildRow("second-large", now, debitAccount, creditAccount, "10000,EUR")
		require.Equal(t, "settled, settled", f.importText(text))
		require.Equal(t, "settled earlier, settled earlier", f.importText(text))
		require.Contains(t, f.importText(tooLarge), `id "second-0" already has the outcome settled`)
		f.cancelID("third-0")
		require.Contains(t, f.importText(strings.ReplaceAll(text, "second-", "third-")),
			`id "third-0" already has the outcome cancelled`)
		f.options.IsAtomic = false
		f.moveToAnotherMachine()
		require.Equal(t, "settled earlier, settled earlier", f.importText(text))
		f.requireCredited(2)

		f.options.IsAtomic = true
		require.Contains(t, f.importText(buildFile(chain.MaxGroupLegs+1)), "at most 1000 payments")
		longMemos := strings.ReplaceAll(buildFile(500), "EUR\n", "EUR,"+strings.Repeat("m", 500)+"\n")
		require.Contains(t, f.importText(strings.Replace(longMemos, "\n", ",memo\n", 1)), "the limit is 229376")
		outcomes := f.importText(strings.ReplaceAll(buildFile(chain.MaxGroupLegs), "row-", "leg-"))
		require.Equal(t, chain.MaxGroupLegs, strings.Count(outcomes+",", "settled,"))
		f.requireCredited(2 + chain.MaxGroupLegs)
	})
}

func TestNewPaymentsAboveTheDailyLimitAreFoundBeforeTheyConsumeTheirIDs(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixture(t)
		f.options.KeyRole.Limits = []chain.KeyLimit{{Currency: "EUR", DailyAmount: 2}}
		text := buildFile(3)
		require.Contains(t, f.importText(text), "the new payments in EUR up to this one exceed the daily limit")
		require.Equal(t, "settled, settled", f.importText(strings.Join(strings.SplitAfter(text, "\n")[:3], "")))
		require.Equal(t, "settled earlier, settled earlier, settled", f.importText(text))
	})
}

func TestPaymentsOutsideTheKeysRoleAreFoundBeforeTheyConsumeTheirIDs(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f, now := startXMLFixture(t), time.Now()
		f.options.KeyRole.Limits = []chain.KeyLimit{{Currency: "EUR", MaxAmount: 100, ApprovalThreshold: 2}}
		require.Contains(t, f.importText(csvHeader+buildRow("a", now, debitAccount, creditAccount, "1.01,EUR")),
			"outside the limits")
		require.Contains(t, f.importText(csvHeader+buildRow("a", now, debitAccount, creditAccount, "0.03,EUR")),
			"a second signature")
		f.options.IsAtomic = true
		text := buildFile(3)
		require.Contains(t, f.importText(text), "the total in EUR needs a second signature")

		f.options.IsPrepared = true
		f.commitOperation(0, f.prepareText(text)[0])
		f.options.IsPrepared = false
		require.Equal(t, "settled earlier, settled earlier, settled earlier", f.importText(text))
	})
}

func BenchmarkValidatePacs008(b *testing.B) {
	const transactionCount = 20_000
	const parties = "<Dbtr><Nm>Debtor</Nm></Dbtr><DbtrAcct><Id><IBAN>DE00000000000000000000</IBAN></Id></DbtrAcct>" +
		"<Cdtr><Nm>Creditor</Nm></Cdtr><CdtrAcct><Id><IBAN>DE00000000000000000001</IBAN></Id></CdtrAcct>"
	transactions := make([]string, transactionCount)
	for index := range transactions {
		transactions[index] = buildTransaction(fmt.Sprintf("<TxId>t-%d</TxId><UETR>%s</UETR>", index, uuid.New()),
			parties)
	}
	text := buildMessage("FIToFICstmrCdtTrf", time.Now(), transactions...)
	options := Options{}
	options.Currencies, options.Agents = money.Currencies{"EUR": {Code: "EUR", Decimals: 2}}, readAgents(b)
	for b.Loop() {
		file, err := New(Config{Signer: "firm-000"}).Validate(b.Context(), strings.NewReader(text), options)
		require.NoError(b, err)
		require.Equal(b, transactionCount, file.PaymentCount)
		require.NoError(b, file.Close())
	}
	b.ReportMetric(float64(b.N*transactionCount)/b.Elapsed().Seconds(), "transactions/s")
}

func TestPaymentIsNotSentIfTheBlockTimeHasPassedItsDeadline(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f, now := startXMLFixture(t), time.Now().UTC()
		file := f.validate(buildCreditTransfer(now, "<TxId>1</TxId>", buildTimeLimit("RjctTm", now.Add(time.Hour))))
		f.ClockOffsetMs.Store(2 * time.Hour.Milliseconds())
		require.NoError(t, f.config.Verifier.VerifyCommit(f.CommitBlock().GetCommit()))
		_, results := f.submit(t.Context(), file)
		require.Equal(t, []string{OutcomeNotSubmitted, ReasonDeadline}, []string{results[0].Outcome, results[0].Reason})
	})
}
