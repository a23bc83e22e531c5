package importer

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
)

// buildKeylessPayment returns the first payment of text as release 0.3.0 signed it, without its precondition.
func (f *fixture) buildKeylessPayment(text string, isPublic bool) client.Operation {
	file, err := New(Config{Signer: f.config.Signer}).Validate(f.t.Context(), strings.NewReader(text), f.options)
	require.NoError(f.t, err)
	operation := file.lastChunk[0].Operation
	if isPublic {
		operation.Details = nil
		return operation
	}
	operation, err = f.config.Client.EncryptDetails(f.t.Context(), operation)
	require.NoError(f.t, err)
	return operation
}

func runUnderProtocolV4(t *testing.T, name string, test func(*fixture)) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		apitest.RunInVirtualTime(t, func(t *testing.T) {
			test(startXMLFixtureWith(t, apitest.Options{ProtocolVersion: chain.ProtocolV4}))
		})
	})
}

func TestFilesNeedProtocolV5(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixtureWith(t, apitest.Options{ProtocolVersion: chain.ProtocolV4})
		_, err := f.newImporter().Validate(t.Context(), strings.NewReader(buildFile(1)), f.options)
		require.ErrorIs(t, err, ErrProtocolTooOld)
		require.ErrorContains(t, err, "runs protocol 4")
		f.activateProtocol(chain.ProtocolV5)
		require.Equal(t, "settled", f.importText(buildFile(1)))
	})
}

func TestPaymentFromBeforeProtocolV5IsNotPaidAgain(t *testing.T) {
	for _, pair := range listFormPairs(apitest.StartTime.Add(-time.Minute)) {
		runUnderProtocolV4(t, pair.name, func(f *fixture) {
			require.True(f.t, f.commitOperation(0, f.buildKeylessPayment(pair.first, false)).IsApplied())
			f.activateProtocol(chain.ProtocolV5)
			expected := possibleDuplicateText
			if pair.isEqual {
				expected = "settled earlier"
			}
			for range 2 {
				require.Equal(f.t, expected, f.importText(pair.second))
				require.Equal(f.t, "settled earlier", f.importText(pair.first))
				f.passTime(month)
			}
			f.requireCredited(25)
		})
	}
}

func TestPublicPaymentFromBeforeProtocolV5IsNotPaidAgain(t *testing.T) {
	now := apitest.StartTime.Add(-time.Minute)
	both := buildCreditTransfer(now, transactionID+firstUETR, "")
	for _, version := range []uint32{chain.ProtocolV2, chain.ProtocolV4} {
		apitest.RunSubtest(t, fmt.Sprint("protocol ", version), func(t *testing.T) {
			f := startXMLFixtureWith(t, apitest.Options{ProtocolVersion: version})
			payment := f.buildKeylessPayment(both, true)
			if version == chain.ProtocolV4 {
				require.NoError(f.t, payment.SetPrecondition(chain.Precondition{
					Height: f.CommitBlock().Header.Height, SecondKeys: []string{chain.ComputeIDKey("firm-000", "1")},
				}))
			}
			require.True(f.t, f.commitOperation(0, payment).IsApplied())
			f.activateProtocol(chain.ProtocolV5)
			require.Equal(f.t, possibleDuplicateText, f.importText(buildCreditTransfer(now, transactionID, "")))
			if version == chain.ProtocolV4 {
				require.Equal(f.t, "unknown possible_duplicate", f.describeState("1"))
			}
			require.Equal(f.t, "settled earlier", f.importText(both))
			require.Equal(f.t, possibleDuplicateText, f.importText(f.buildPayment("b", transactionID, "2")))
			f.requireCredited(25)
		})
	}
}

func TestFailureFromBeforeProtocolV5IsFinalAfterItsReissue(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixtureWith(t, apitest.Options{ProtocolVersion: chain.ProtocolV4})
		rejected := f.buildPayment("a", transactionID+firstUETR, unfundedAmount)
		reissued := f.buildPayment("a", transactionID+secondUETR, "1")
		f.commitOperation(0, f.buildKeylessPayment(rejected, false))
		f.commitOperation(0, f.buildKeylessPayment(reissued, false))
		f.activateProtocol(chain.ProtocolV5)
		require.Equal(t, unfundedText+" earlier", f.importText(rejected))
		require.Equal(t, "settled earlier", f.importText(reissued))
	})
}

func TestUnreadableKeylessPaymentRefusesOnlyItsTerms(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixtureWith(t, apitest.Options{ProtocolVersion: chain.ProtocolV4})
		f.publishEncryptionKey(0, encryptionKey)
		f.useClient(0, addEncryptionKey)
		text := f.buildPayment("a", transactionID+firstUETR, "1")
		require.True(t, f.commitOperation(0, f.buildKeylessPayment(text, false)).IsApplied())
		nextKey := ledgertest.DeriveKey("next encryption")
		f.publishEncryptionKey(0, nextKey)
		f.activateProtocol(chain.ProtocolV5)
		f.useClient(0, func(config *client.Config) { config.EncryptionKeys = []*client.PrivateKey{nextKey} })
		importRow := func(id, amount string) string {
			return f.importText(csvHeader + buildRow(id, f.GetTime(), debitAccount, creditAccount, amount+",EUR"))
		}
		require.Equal(t, possibleDuplicateText, f.importText(strings.Replace(text, transactionID, "", 1)))
		require.Equal(t, "settled", importRow("other-amount", "2"))
		f.options.AcceptsIncompleteHistory = true
		require.Equal(t, "settled", importRow("accepted", "1"))
		f.options.AcceptsIncompleteHistory = false
		require.Contains(t, importRow("1", "1"), "details that no configured key decrypts")
		f.options.AcceptedUntilMs = f.GetTime().UnixMilli()
		require.Equal(t, "settled", importRow("accepted-until-now", "1"))
		f.options.AcceptedUntilMs = 0
		f.useClient(0,
			func(config *client.Config) { config.EncryptionKeys = []*client.PrivateKey{nextKey, encryptionKey} })
		require.Equal(t, possibleDuplicateText, importRow("1", "1"))
	})
}

func TestPreparedFileOfAnEarlierReleaseWorksOrIsPreparedAgain(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixtureWith(t, apitest.Options{ProtocolVersion: chain.ProtocolV4})
		prepare := func(text string) []client.Operation {
			payment := f.buildKeylessPayment(text, false)
			require.NoError(t, payment.SetPrecondition(chain.Precondition{Height: 1, SecondKeys: []string{""}}))
			return []client.Operation{payment}
		}
		row := prepare(buildFile(1))
		onlyUETR := prepare(f.buildPayment("a", secondUETR, "1"))
		both := prepare(f.buildPayment("a", transactionID+firstUETR, "1"))
		paid := prepare(f.buildPayment("a", secondTransactionID, "1"))
		require.True(t, f.commitOperation(0, paid[0]).IsApplied())
		f.activateProtocol(chain.ProtocolV5)
		for _, operations := range [][]client.Operation{row, onlyUETR, paid} {
			require.NoError(t, f.checkPrepared(operations))
			result := f.commitOperation(0, operations[0])
			require.Equal(t, client.OutcomeSettled, result.Outcome, result.Reason)
		}
		require.ErrorContains(t, f.checkPrepared(both), "prepare its file again")
		require.NoError(t, f.withdrawPrepared(both))
		require.Equal(t, "cancelled earlier", f.importText(f.buildPayment("a", transactionID, "1")))
		f.requireCredited(201)
	})
}

func TestWithdrawalFindsAPaidFormThatTheLedgerDoesNotKnow(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixtureWith(t, apitest.Options{ProtocolVersion: chain.ProtocolV4})
		prepared := f.buildKeylessPayment(f.buildPayment("a", transactionID+firstUETR, "1"), false)
		f.commitOperation(0, f.buildKeylessPayment(f.buildPayment("a", transactionID, "1"), false))
		f.activateProtocol(chain.ProtocolV5)
		require.ErrorContains(t, f.withdrawPrepared([]client.Operation{prepared}), `was submitted as "1"`)
	})
}

func TestTransferAndAConcurrentImportOfItsIDAsATransactionIDPayOnce(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixture(t)
		concurrent := f.validate(f.buildPayment("a", transactionID+firstUETR, "1"))
		f.commitOperation(0, f.buildKeylessPayment(f.buildPayment("a", transactionID, "1"), false))
		require.Equal(t, "settled earlier", f.submitFile(concurrent))
		require.Equal(t, possibleDuplicateText, f.importText(f.buildPayment("b", transactionID+secondUETR, "1")))
		f.requireCredited(100)
	})
}

func TestPublicPaymentOfProtocolV2RefusesEveryNewTransactionIDUntilTheFirmConsents(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixtureWith(t, apitest.Options{ProtocolVersion: chain.ProtocolV2})
		f.commitOperation(0, f.buildKeylessPayment(f.buildPayment("a", transactionID+firstUETR, "1"), true))
		f.activateProtocol(chain.ProtocolV5)
		activatedAtMs := f.GetTime().UnixMilli()
		require.Contains(t, f.importText(f.buildPayment("a", transactionID, "2")), "TxIds no block shows")
		f.passTime(7 * day)
		require.Contains(t, f.importText(f.buildPayment("a", transactionID, "1")), "TxIds no block shows")
		require.Equal(t, "settled", f.importText(f.buildPayment("b", secondUETR, "2")))
		f.options.AcceptedUntilMs = activatedAtMs
		require.Equal(t, "settled", f.importText(f.buildPayment("c", secondTransactionID, "4")))
		f.requireCredited(700)
	})
}

func TestPublicPaymentOfAnEarlierReleaseAnswersForNoOtherCustomer(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixtureWith(t, apitest.Options{ProtocolVersion: chain.ProtocolV4})
		f.commitOperation(0, f.buildKeylessPayment(f.buildPayment("a", transactionID, "1"), true))
		f.activateProtocol(chain.ProtocolV5)
		// The block has nothing that depends on the customer, so the original's own retry gets the same answer.
		for _, customer := range []string{"a", "b", "a"} {
			require.Equal(t, possibleDuplicateText, f.importText(f.buildPayment(customer, transactionID, "1")), customer)
		}
		f.requireCredited(100)
	})
}

// Expected: the file of the paid return gives "settled earlier". The block has nothing that depends on the MsgId.
func TestKnownIssuePublicPartialReturnOfAnEarlierReleaseIsAPossibleDuplicateOfItself(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixture(t)
		f.receivePayment()
		text := buildReturn(f.GetTime(), originalReference, "0.4")
		file := f.validate(text)
		operation, err := chain.BuildReturn(file.lastChunk[0].Operation.ID, file.lastChunk[0].Operation.CreatedAtMs,
			*file.lastChunk[0].original, 40)
		require.NoError(t, err)
		require.True(t, f.commitOperation(1, operation).IsApplied())
		require.Equal(t, possibleDuplicateText, f.importText(text))
		f.requireCredited(60)
	})
}
