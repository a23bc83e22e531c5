package importer

import (
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
)

const (
	transactionID = "<TxId>1</TxId>"
	month         = 31 * 24 * time.Hour
)

var encryptionKey = ledgertest.DeriveKey("encryption")

func addEncryptionKey(config *client.Config) {
	config.EncryptionKeys = []*client.PrivateKey{encryptionKey}
}

func (f *fixture) commitChange(keys []*chain.PrivateKey, actions ...governance.Action) client.Result {
	timeMs := f.GetTime().UnixMilli()
	change, err := ledgertest.BuildGovernance(f.ChainID, client.GenerateID(timeMs), timeMs, 4, keys, actions...)
	require.NoError(f.t, err)
	return f.commitOperation(0, change)
}

// publishEncryptionKey separates the encryption key of a firm from its payment key.
func (f *fixture) publishEncryptionKey(firmIndex int, key *chain.PrivateKey) {
	firm := ledgertest.GetFirmName(firmIndex)
	result := f.commitChange([]*chain.PrivateKey{key, ledgertest.GetPaymentKey(firm)},
		governance.Action{Kind: governance.SetEncryptionKey, Name: firm, Key: key.GetPublicKey()})
	require.Equal(f.t, client.OutcomeSettled, result.Outcome)
}

// activateProtocol returns once the latest block has version. Continuous blocks can overtake the height in a vote,
// which is then repeated.
func (f *fixture) activateProtocol(version uint64) {
	for range 10 {
		height := f.CommitBlock().Header.Height + 20
		actions := []governance.Action{{Kind: governance.ActivateProtocol, Value: version, Height: height}}
		for index := range 4 {
			actions = append(actions,
				governance.Action{Kind: governance.DeclareProtocol, Name: ledgertest.GetFirmName(index), Value: version})
		}
		if f.commitChange(nil, actions...).Outcome != client.OutcomeSettled {
			continue
		}
		for f.CommitBlock().Header.Height <= height {
			continue
		}
		return
	}
	f.t.Fatalf("no vote has activated protocol %d", version)
}

func (f *fixture) advanceTime(duration time.Duration) {
	f.ClockOffsetMs.Add(duration.Milliseconds())
	f.CommitBlock()
	f.CommitBlock()
}

func (f *fixture) commitOperation(firmIndex int, operation client.Operation) client.Result {
	firm := ledgertest.GetFirmName(firmIndex)
	signBatch := chain.SignBatch
	if f.newImporter().findProtocol(math.MaxUint64).HasPaymentIdentity {
		signBatch = func(
			chainID chain.Hash, signer string, key chain.SigningKey, deadlineMs int64, operations []chain.Operation,
		) (*chain.Batch, error) {
			var nonce chain.BatchNonce
			_, _ = rand.Read(nonce[:]) // It never fails.
			return chain.SignBatchV2(chainID, signer, key, deadlineMs, nonce, operations)
		}
		if operation.CheckedThroughMs == 0 && operation.NeedsCheckedThrough(firm) {
			operation.CheckedThroughMs = f.GetTime().UnixMilli()
		}
	}
	batch, err := signBatch(f.ChainID, firm, ledgertest.GetPaymentKey(firm),
		f.GetTime().Add(time.Minute).UnixMilli(), []client.Operation{operation})
	require.NoError(f.t, err)
	return f.CommitBlock(batch).Results[0]
}

// buildPlainCancel returns a cancel that consumes no key of an import: its alias is a false one.
func buildPlainCancel(id string, createdAtMs int64) client.Operation {
	cancel := client.Operation{Kind: chain.KindCancel, ID: id, CreatedAtMs: createdAtMs}
	if cancel.NeedsIDAlias() {
		cancel.Alias.Key = chain.DeriveKey("", id)
	}
	return cancel
}

func (f *fixture) cancelID(id string) client.Result {
	return f.commitOperation(0, buildPlainCancel(id, f.GetTime().UnixMilli()))
}

// runIndex is `wickerline index` with the present client.
func (f *fixture) runIndex() (isCurrent bool) {
	index := f.openIndex()
	defer index.Close()
	source := history.Source{Client: f.config.Client, Verifier: f.config.Verifier, Genesis: f.Genesis}
	err := index.CatchUp(f.t.Context(), source, f.CommitBlock().Header.Height)
	if !f.isPruned || !errors.Is(err, client.ErrPruned) {
		require.NoError(f.t, err)
	}
	return err == nil
}

// checkPrepared is the check of `wickerline prepared submit`.
func (f *fixture) checkPrepared(operations []client.Operation) error {
	return f.newImporter().CheckPrepared(f.t.Context(), operations, f.options.AcceptsIncompleteHistory)
}

// declareRules commits the declaration of the importing firm.
func (f *fixture) declareRules(rules chain.IdentifierRules) { f.declareRulesOf(0, rules) }

func (f *fixture) declareRulesOf(firmIndex int, rules chain.IdentifierRules) {
	createdAtMs := f.GetTime().UnixMilli()
	declaration, err := chain.BuildDeclaration(client.GenerateID(createdAtMs), createdAtMs, rules)
	require.NoError(f.t, err)
	require.Equal(f.t, client.OutcomeSettled, f.commitOperation(firmIndex, declaration).Outcome)
}

// answerHold commits the payee's accept or reject of the hold with id.
func (f *fixture) answerHold(id string, buildAnswer func(client.Operation) (client.Operation, error)) {
	hold, err := f.config.Client.GetPayment(f.t.Context(), "firm-000", id)
	require.NoError(f.t, err)
	answer, err := buildAnswer(hold)
	require.NoError(f.t, err)
	require.Equal(f.t, client.OutcomeSettled, f.commitOperation(1, answer).Outcome)
}

// buildReturn returns a pacs.004 message with one return from the payee.
func buildReturn(createdAt time.Time, references, amount string) string {
	return buildMessage("PmtRtr", createdAt, buildReturnTransaction(references, amount))
}

func buildReturnTransaction(references, amount string) string {
	return "<TxInf>" + references + `<RtrdIntrBkSttlmAmt Ccy="EUR">` + amount + "</RtrdIntrBkSttlmAmt><InstgAgt>" +
		payeeAgent + "</InstgAgt><InstdAgt>" + payerAgent + "</InstdAgt></TxInf>"
}

func TestCancelOfASecondIdentifierDoesNotDenyAPayment(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixture(t)
		now := time.Now()
		require.Equal(t, "settled", f.importText(buildCreditTransfer(now, transactionID+firstUETR, "")))
		require.Equal(t, client.OutcomeCancelled, f.cancelID("1").Outcome)
		for range 2 {
			require.Equal(t, "conflict possible_duplicate",
				f.importText(buildCreditTransfer(now, transactionID, "<Cdtr><Nm>Grace</Nm></Cdtr>")))
		}
	})
}

func TestCancelledUETROfAnOldFileBindsItsTransactionID(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixture(t)
		text := buildCreditTransfer(f.GetTime(), transactionID+firstUETR, "")
		f.advanceTime(8 * 24 * time.Hour)
		f.useClient(0, nil)
		uetr := strings.TrimSuffix(strings.TrimPrefix(firstUETR, "<UETR>"), "</UETR>")
		require.Equal(t, client.OutcomeCancelled, f.cancelID(uetr).Outcome)
		require.Equal(t, "cancelled earlier", f.importText(text))
		for _, identifiers := range []string{transactionID, transactionID + firstUETR} {
			f.moveToAnotherMachine()
			require.Regexp(t, "^cancelled", f.importText(buildCreditTransfer(f.GetTime(), identifiers, "")))
		}
		f.requireCredited(0)
	})
}

// pruneHistory makes every index that does not follow the chain miss blocks.
func (f *fixture) pruneHistory() {
	for range 50 {
		f.CommitBlock()
	}
	for _, validator := range f.Validators {
		require.NoError(f.t, validator.Store.Prune(f.CommitBlock().Header.Height-10))
	}
	f.isPruned = true
	f.useClient(0, nil)
}

func TestImportRefusesWhatPrunedBlocksCouldHide(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixtureWith(t, apitest.Options{Store: blocklog.Options{SegmentBytes: 4096}})
		createdAt := f.GetTime().Add(-time.Minute) // A row is the same payment only with the same creation time.
		importRow := func(id string) string {
			return f.importText(csvHeader + buildRow(id, createdAt, debitAccount, creditAccount, "1,EUR"))
		}
		const refusal = "cannot tell whether this payment was made before"
		require.Equal(t, "settled", importRow("rent"))
		f.runIndex()
		firstMachine := f.machine
		f.moveToAnotherMachine()
		require.Equal(t, "settled", importRow("fee"))
		f.advanceTime(month)
		createdAt = createdAt.Add(month)
		f.pruneHistory()

		f.machine = firstMachine
		require.Equal(t, possibleDuplicateText, importRow("rent"))
		require.Contains(t, importRow("fee"), refusal, "this index ends before that payment")
		f.moveToAnotherMachine()
		require.Contains(t, importRow("rent"), refusal)
		f.options.AcceptsIncompleteHistory = true
		require.Equal(t, "settled", importRow("wages"))
		require.Equal(t, "settled earlier", importRow("wages"))
		f.options.AcceptsIncompleteHistory = false
		require.Contains(t, importRow("tax"), refusal, "the index still misses every new block")
		f.requireCredited(300)
	})
}

func TestAcceptedHistoryCoversOnlyTheBlocksBeforeIt(t *testing.T) {
	fromSnapshot := history.State{HasBalances: true, StartMs: 1001}
	require.Contains(t, describeGap(fromSnapshot, true, 999), "the index starts only at")
	require.Empty(t, describeGap(fromSnapshot, true, 1000))
	require.Contains(t, describeGap(fromSnapshot, false, 1000), "no endpoint has the next block")
}

func TestPrunedBlocksHideNoOtherFormOfAPreparedPayment(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixtureWith(t, apitest.Options{Store: blocklog.Options{SegmentBytes: 4096}})
		now := time.Now()
		withoutUETR := buildCreditTransfer(now, transactionID, "")
		operations := f.prepareText(withoutUETR)
		firstMachine := f.machine
		f.moveToAnotherMachine()
		require.Equal(t, "settled", f.importText(buildCreditTransfer(now, transactionID+firstUETR, "")))
		f.pruneHistory()

		f.machine = firstMachine
		require.ErrorContains(t, f.checkPrepared(operations), "cannot tell whether")
		require.Contains(t, f.importText(withoutUETR), "cannot tell whether")
		f.options.AcceptsIncompleteHistory = true
		require.NoError(t, f.checkPrepared(operations))
		require.Equal(t, chain.OutcomeDuplicate, f.commitOperation(0, operations[0]).Outcome)
		require.Equal(t, possibleDuplicateText, f.importText(withoutUETR))
		f.requireCredited(25)
	})
}

func TestFailedGroupIsFinalForItsPaymentsInEveryForm(t *testing.T) {
	now := apitest.StartTime
	transactions := []string{
		buildTransaction(transactionID+firstUETR, ""), buildTransaction("<TxId>2</TxId>"+secondUETR, ""),
	}
	large := strings.Replace(buildTransaction("<TxId>3</TxId>", ""), "0.25", "10000", 1)
	buildText := func(transactions ...string) string { return buildMessage("FIToFICstmrCdtTrf", now, transactions...) }
	rejectGroup := func(f *fixture) []string {
		all := append(slices.Clone(transactions), large)
		require.Equal(t, 3, strings.Count(f.importText(buildText(all...)), "rejected"))
		return all
	}
	rejectPreparedGroup := func(f *fixture) []string {
		all := append(slices.Clone(transactions), large)
		require.Equal(t, client.OutcomeRejected, f.commitOperation(0, f.prepareText(buildText(all...))[0]).Outcome)
		return all
	}
	withdrawGroup := func(f *fixture) []string {
		require.NoError(f.t, f.withdrawPrepared(f.prepareText(buildText(transactions...))))
		return slices.Clone(transactions)
	}
	reverse := func(all []string) []string {
		slices.Reverse(all)
		return all
	}
	keepFirst := func(all []string) []string { return all[:1] }
	dropUETR := func([]string) []string { return []string{buildTransaction(transactionID, "")} }
	for _, row := range []struct {
		name                  string
		fail                  func(*fixture) []string
		change                func([]string) []string
		isAtomic, isElsewhere bool
	}{
		{"rejected, then singly", rejectGroup, slices.Clip[[]string], false, false},
		{"rejected, then a part elsewhere", rejectGroup, keepFirst, true, true},
		{"rejected, then without its UETR elsewhere", rejectGroup, dropUETR, false, true},
		{"prepared and rejected, then a part elsewhere", rejectPreparedGroup, keepFirst, false, true},
		{"withdrawn, then a part", withdrawGroup, keepFirst, false, false},
		{"withdrawn, then reordered elsewhere", withdrawGroup, reverse, true, true},
		{"withdrawn, then singly elsewhere", withdrawGroup, reverse, false, true},
	} {
		runWithFixture(t, row.name, func(f *fixture) {
			t := f.t
			f.options.IsAtomic = true
			changed := row.change(row.fail(f))
			if f.options.IsAtomic = row.isAtomic; row.isElsewhere {
				f.moveToAnotherMachine()
			}
			for range 2 {
				for outcome := range strings.SplitSeq(f.importText(buildText(changed...)), ", ") {
					require.Regexp(t, "^(rejected|cancelled)", outcome)
				}
			}
			f.requireCredited(0)
		})
	}
}

func TestOnlyTheLegsWithoutFundsGetInsufficientFunds(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		const emptyAccount = "firm-000/empty"
		f := startXMLFixture(t)
		opening := client.NewOperation(client.KindOpenAccount)
		opening.Credit = emptyAccount
		opening.Currency = "EUR"
		f.commitOperation(0, opening)
		f.options.IsAtomic = true
		text := buildFile(1) + buildRow("unfunded", time.Now(), emptyAccount, creditAccount, "1,EUR")
		require.Equal(t, "rejected group_rejected, rejected insufficient_funds", f.importText(text))
		require.Equal(t, "rejected group_rejected earlier, rejected insufficient_funds earlier", f.importText(text))
		transfer := client.NewTransfer(debitAccount, emptyAccount, ledgertest.OpeningBalance, "EUR")
		require.Equal(t, client.OutcomeSettled, f.commitOperation(0, transfer).Outcome)
		f.moveToAnotherMachine()
		require.Equal(t, "rejected group_rejected earlier, rejected insufficient_funds earlier", f.importText(text))
	})
}

func TestPreparedPaymentIsRefusedOnceAnotherMachineHasPaidIt(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixture(t)
		now := time.Now()
		operations := f.prepareText(buildCreditTransfer(now, transactionID+firstUETR, ""))
		require.NoError(t, f.checkPrepared(operations))
		f.moveToAnotherMachine()
		require.Equal(t, "settled", f.importText(buildCreditTransfer(now, transactionID, "")))
		require.ErrorContains(t, f.checkPrepared(operations), `may be the one that was submitted as "1"`)
	})
}

func TestReturnIDOfAnotherPaymentIsAConflict(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixture(t)
		now := time.Now()
		require.Equal(t, "settled, settled", f.importText(buildFile(2)))
		original, err := f.config.Client.GetPayment(t.Context(), "firm-000", "row-0")
		require.NoError(t, err)
		refund, err := chain.BuildReturn("r", now.UnixMilli(), original, 1)
		require.NoError(t, err)
		payment := client.NewTransfer(creditAccount, debitAccount, 1, "EUR")
		payment.ID = "t"
		f.commitOperation(1, refund)
		f.commitOperation(1, payment)
		f.useClient(1, nil)
		for _, id := range []string{"r", "t"} {
			require.Equal(t, possibleDuplicateText,
				f.importText(buildReturn(now, "<RtrId>"+id+"</RtrId><OrgnlTxId>row-1</OrgnlTxId>", "0.01")))
		}
		require.Equal(t, possibleDuplicateText,
			f.importText(csvHeader+buildRow("r", now, creditAccount, debitAccount, "0.01,EUR")))
		f.requireCredited(0)
	})
}

func TestHoldIsNoPaymentUntilItIsAccepted(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixture(t)
		now := time.Now()
		f.options.IsHeld = true
		require.Equal(t, "held, held, held", f.importText(buildFile(3)))
		require.Equal(t, "held", f.importText(buildCreditTransfer(now, transactionID+firstUETR, "")))
		f.useClient(1, nil)
		importReturn := func(id string) string {
			return f.importText(buildReturn(now, "<RtrId>r</RtrId><OrgnlTxId>"+id+"</OrgnlTxId>", "0.01"))
		}
		require.Contains(t, importReturn("row-0"), "is an open hold")
		f.answerHold("row-0", client.NewAccept)
		f.answerHold("row-1", client.NewReject)
		f.advanceTime(2 * time.Hour)
		f.useClient(1, nil)
		require.Contains(t, importReturn("row-1"), "has paid nothing")
		require.Contains(t, importReturn("row-2"), "has paid nothing")
		require.Equal(t, "settled", importReturn("row-0"))

		f.useClient(0, nil)
		require.Equal(t, "conflict",
			f.importText(buildCreditTransfer(now, transactionID+firstUETR, "<Cdtr><Nm>Grace</Nm></Cdtr>")))
		require.Equal(t, "conflict", f.importText(buildCreditTransfer(now, transactionID+secondUETR, "")))
		require.Equal(t, "held", f.importText(buildCreditTransfer(now, "<TxId>2</TxId>", "")))
	})
}

func TestReturnFindsItsPaymentByAnyReference(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixture(t)
		f.declareRules(chain.TxIDMayRepeat)
		now := time.Now()
		require.Equal(t, "settled",
			f.importText(buildCreditTransfer(now, "<InstrId>i</InstrId>"+transactionID+firstUETR, "")))
		f.useClient(1, nil)
		const byTransactionID = "<OrgnlTxId>1</OrgnlTxId>"
		const byEndToEndID = "<OrgnlEndToEndId>customer-a</OrgnlEndToEndId>"
		for index, reference := range []string{byTransactionID, byEndToEndID, "<OrgnlInstrId>i</OrgnlInstrId>"} {
			require.Equal(t, "settled",
				f.importText(buildReturn(now, fmt.Sprintf("<RtrId>r%d</RtrId>", index)+reference, "0.01")))
		}
		f.requireCredited(22)

		f.useClient(0, nil)
		other := strings.Replace(buildCreditTransfer(now, transactionID+secondUETR, ""), "customer-a", "customer-b", 1)
		require.Equal(t, "settled", f.importText(other))
		f.useClient(1, nil)
		require.Contains(t, f.importText(buildReturn(now, "<RtrId>s</RtrId>"+byTransactionID, "0.25")),
			"fits 2 payments")
		require.Equal(t, "settled", f.importText(buildReturn(now,
			"<RtrId>s</RtrId><OrgnlEndToEndId>customer-b</OrgnlEndToEndId>"+byTransactionID, "0.25")))
		f.requireCredited(22)
	})
}

func TestReturnWithoutItsOwnIDIsPaidOnce(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixture(t)
		now := time.Now()
		require.Equal(t, "settled", f.importText(buildCreditTransfer(now, transactionID+firstUETR, "")))
		f.useClient(1, nil)
		const reference = "<OrgnlTxId>1</OrgnlTxId>"
		text := buildReturn(now, reference, "0.05")
		require.Equal(t, "settled", f.importText(text))
		f.moveToAnotherMachine()
		require.Equal(t, "settled earlier", f.importText(text))
		require.Equal(t, "conflict possible_duplicate", f.importText(strings.Replace(text, ">m<", ">n<", 1)))
		require.Equal(t, "conflict possible_duplicate",
			f.importText(buildReturn(now, "<RtrId>a</RtrId>"+reference, "0.05")))
		require.Equal(t, "settled", f.importText(buildReturn(now, "<RtrId>b</RtrId>"+reference, "0.06")))
		require.Equal(t, "conflict possible_duplicate", f.importText(buildReturn(now, reference, "0.06")))
		transaction := buildReturnTransaction(reference, "0.01")
		require.Contains(t, f.importText(buildMessage("PmtRtr", now, transaction, transaction)),
			"is already used on line")
		f.requireCredited(14)
	})
}
