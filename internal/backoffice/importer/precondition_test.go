package importer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/codec"
	"github.com/wickerline/wickerline/internal/server/api/apitest"
)

// requirePreconditionFailure submits file, which was validated before another form of its payment executed.
func (f *fixture) requirePreconditionFailure(file *File) {
	require.Empty(f.t, file.Problems)
	_, results := f.submit(f.t.Context(), file)
	require.Equal(f.t, "refused precondition_failed", results[0].Outcome+" "+results[0].Reason)
}

func TestConcurrentFormsOnTwoMachinesPayOnce(t *testing.T) {
	now := time.Now()
	withUETR := buildCreditTransfer(now, transactionID+firstUETR, "")
	withoutUETR := buildCreditTransfer(now, transactionID, "")
	row := csvHeader + buildRow("1", now, debitAccount, creditAccount, "0.25,EUR")
	for name, test := range map[string]struct{ first, second, expectedRepeat string }{
		"UETR first":  {withUETR, withoutUETR, "settled earlier"},
		"UETR second": {withoutUETR, withUETR, "settled earlier"},
		"another UETR": {withUETR, buildCreditTransfer(now, transactionID+secondUETR, ""),
			"conflict possible_duplicate"},
		"CSV first":  {row, withUETR, "conflict possible_duplicate"},
		"CSV second": {withUETR, row, "conflict possible_duplicate"},
	} {
		for _, kind := range []string{"transfer", "hold", "group"} {
			t.Run(name+" as "+kind, func(t *testing.T) {
				t.Parallel()
				f := startXMLFixture(t)
				f.options.IsAtomic = kind == "group"
				first := f.validate(test.first)
				f.moveToAnotherMachine()
				f.options.IsHeld = kind == "hold"
				second := f.validate(test.second)
				_, results := f.submit(t.Context(), first)
				require.Equal(t, "settled", results[0].Outcome)
				f.requirePreconditionFailure(second)
				require.Equal(t, test.expectedRepeat, f.importText(test.second))
				f.requireCredited(25)
			})
		}
	}
}

func TestConcurrentPaymentWithTheSameTransactionIDIsPaid(t *testing.T) {
	f := startXMLFixture(t)
	now := time.Now()
	text := buildCreditTransfer(now, transactionID+secondUETR, "<Cdtr><Nm>Grace</Nm></Cdtr>")
	file := f.validate(text)
	machine := f.machine
	f.moveToAnotherMachine()
	require.Equal(t, "settled", f.importText(buildCreditTransfer(now, transactionID+firstUETR, "")))
	f.requirePreconditionFailure(file)
	f.machine = machine
	require.Equal(t, "settled", f.importText(text))
	f.requireCredited(50)
}

func TestCancelIsFinalForAConcurrentForm(t *testing.T) {
	now := time.Now()
	cancelled := buildCreditTransfer(now, transactionID+firstUETR, "")
	other := buildCreditTransfer(now, transactionID, "")
	t.Run("answered before the other form", func(t *testing.T) {
		f := startXMLFixture(t)
		file := f.validate(other)
		f.moveToAnotherMachine()
		f.cancelID("0b9f2d4e-1c3a-4e5f-8a7b-6c5d4e3f2a1b")
		require.Equal(t, "cancelled earlier", f.importText(cancelled))
		f.requirePreconditionFailure(file)
		f.requireCredited(0)
	})
	t.Run("not answered after the other form", func(t *testing.T) {
		f := startXMLFixture(t)
		f.cancelID("0b9f2d4e-1c3a-4e5f-8a7b-6c5d4e3f2a1b")
		file := f.validate(cancelled)
		f.moveToAnotherMachine()
		require.Equal(t, "settled", f.importText(other))
		f.requirePreconditionFailure(file)
	})
}

func TestConcurrentFormsOfAReturnPayOnce(t *testing.T) {
	const original = "<OrgnlTxId>1</OrgnlTxId>"
	forms := []string{"<RtrId>r1</RtrId>" + original, original}
	for index := range forms {
		f := startXMLFixture(t)
		now := time.Now()
		require.Equal(t, "settled", f.importText(buildCreditTransfer(now, transactionID, "")))
		f.useClient(1, nil)
		bothForms := buildMessage("PmtRtr", now, buildReturnTransaction(forms[index], "0.05"),
			buildReturnTransaction(forms[1-index], "0.05"))
		f.moveToAnotherMachine()
		require.Contains(t, f.importText(bothForms), "only one of them has an RtrId")
		file := f.validate(buildReturn(now, forms[index], "0.05"))
		f.moveToAnotherMachine()
		require.Equal(t, "settled", f.importText(buildReturn(now, forms[1-index], "0.05")))
		f.requirePreconditionFailure(file)
		f.requireCredited(20)
	}
}

func TestPreconditionCoversWhatThePreparedCheckCannotSee(t *testing.T) {
	now := time.Now()
	forms := []string{buildCreditTransfer(now, transactionID+firstUETR, ""),
		buildCreditTransfer(now, transactionID, "")}
	for index := range 2 * len(forms) {
		f := startXMLFixture(t)
		f.publishEncryptionKey(0, encryptionKey)
		f.useClient(0, addEncryptionKey)
		f.options.IsPrepared = true
		var operations []client.Operation
		_, err := f.validate(forms[index%2]).Prepare(t.Context(), f.options.Client, func(o client.Operation) error {
			operations = append(operations, o)
			return nil
		})
		require.NoError(t, err)
		isCheckedFirst := index < len(forms)
		if isCheckedFirst {
			require.NoError(t, f.checkPrepared(operations))
		}
		f.moveToAnotherMachine()
		f.options.IsPrepared = false
		require.Equal(t, "settled", f.importText(forms[1-index%2]))
		if !isCheckedFirst {
			f.moveToAnotherMachine()
			f.useClient(0, nil) // Without the encryption key.
			require.NoError(t, f.checkPrepared(operations))
		}
		require.Equal(t, client.ReasonPreconditionFailed, f.commitOperation(0, operations[0]).Reason)
	}
}

func TestTransactionIDBesideAUETRStaysPrivate(t *testing.T) {
	f := startXMLFixture(t)
	_, results := f.submit(t.Context(),
		f.validate(buildCreditTransfer(time.Now(), "<TxId>"+privateText+"1</TxId>"+firstUETR, "")))
	block, err := f.options.Client.GetBlock(t.Context(), results[0].Position.Height)
	require.NoError(t, err)
	operation := &block.Batches[0].Operations[0]
	require.NotEmpty(t, operation.GetPrecondition().SecondKeys[0])
	require.NotContains(t, string(codec.Encode(operation)), privateText)
}

// Expected: no other member can confirm a guess at a TxId that has a UETR beside it. See journal/private-txid.md.
func TestKnownIssueTransactionIDCanBeGuessed(t *testing.T) {
	f := startXMLFixture(t)
	operation := f.prepareText(buildCreditTransfer(time.Now(), transactionID+firstUETR, ""))[0]
	require.Equal(t, chain.ComputeIDKey("firm-000", "1"), operation.GetPrecondition().SecondKeys[0])
}

func TestFormInFlightAtTheActivationIsNotPaidBesideALaterForm(t *testing.T) {
	for _, extra := range []string{"", "<Cdtr><Nm>Grace</Nm></Cdtr>"} {
		f := startXMLFixtureWith(t, apitest.Options{ProtocolVersion: chain.ProtocolV2})
		now := time.Now()
		inFlight := f.prepareText(buildCreditTransfer(now, transactionID+firstUETR, ""))
		f.activateProtocol(chain.ProtocolV3)
		later := buildCreditTransfer(now, transactionID, extra)
		require.Equal(t, "settled", f.importText(later))
		require.False(t, f.commitOperation(0, inFlight[0]).IsApplied())
		f.moveToAnotherMachine()
		require.Equal(t, "settled earlier", f.importText(later))
		f.requireCredited(25)
	}
}
