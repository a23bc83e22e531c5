package importer

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/identity"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
)

const originalReference = "<OrgnlTxId>1</OrgnlTxId>"

// receivePayment settles the 1 EUR that originalReference names, and switches to the payee's client.
func (f *fixture) receivePayment() {
	require.Equal(f.t, "settled", f.importText(f.buildPayment("a", transactionID, "1")))
	f.useClient(1, nil)
}

func changeMessageID(text string) string { return strings.Replace(text, "<MsgId>m<", "<MsgId>n<", 1) }

func TestPartialReturnIsRepeatedOnlyByItsOwnMessage(t *testing.T) {
	for _, isForwardDated := range []bool{false, true} {
		runWithFixture(t, fmt.Sprint("forward-dated ", isForwardDated), func(f *fixture) {
			f.receivePayment()
			createdAt := f.GetTime()
			references := originalReference
			if isForwardDated {
				references += "<IntrBkSttlmDt>" + createdAt.Add(2*day).UTC().Format(time.DateOnly) + "</IntrBkSttlmDt>"
			}
			f.advanceTime(3 * day)
			f.useClient(1, nil)
			text := buildReturn(createdAt, references, "0.4")
			require.Equal(f.t, "settled", f.importText(text))
			for range 2 {
				for _, delay := range []time.Duration{0, time.Minute} {
					second := changeMessageID(buildReturn(createdAt.Add(delay), references, "0.4"))
					require.Equal(f.t, "conflict possible_duplicate", f.importText(second))
					require.Equal(f.t, "settled earlier", f.importText(text))
				}
				f.moveToAnotherMachine()
			}
			f.advanceTime(month)
			f.useClient(1, nil)
			require.Equal(f.t, "settled earlier", f.importText(text))
			f.requireCredited(60)
		})
	}
}

func TestCancelledReturnIsPaidWithAnAddedReturnID(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixture(t)
		f.receivePayment()
		createdAt := f.GetTime()
		cancel := client.Operation{
			Kind: client.KindCancel, ID: identity.DeriveReturnID("firm-000", "1", 100),
			CreatedAtMs: createdAt.UnixMilli(),
		}
		require.Equal(t, client.OutcomeCancelled, f.commitOperation(1, cancel).Outcome)
		text := buildReturn(createdAt, originalReference, "1")
		require.Equal(t, "cancelled earlier", f.importText(text))
		require.Equal(t, "settled", f.importText(buildReturn(createdAt, "<RtrId>r</RtrId>"+originalReference, "1")))
		require.Equal(t, "cancelled earlier", f.importText(text))
		f.requireCredited(0)
	})
}

func TestFailureOfAReturnIsFinalAfterItsReissueWithAReturnID(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixture(t)
		const otherAccount = "firm-002/account-0"
		transferBalance := func(firmIndex int, debit, credit string) {
			transfer := client.NewTransfer(debit, credit, ledgertest.OpeningBalance+100, "EUR")
			require.Equal(f.t, client.OutcomeSettled, f.commitOperation(firmIndex, transfer).Outcome)
		}
		f.receivePayment()
		transferBalance(1, creditAccount, otherAccount)
		text := buildReturn(f.GetTime(), originalReference, "0.4")
		require.Equal(f.t, "rejected insufficient_funds", f.importText(text))
		require.Equal(f.t, "conflict", f.importText(changeMessageID(text)))
		transferBalance(2, otherAccount, creditAccount)
		reissued := buildReturn(f.GetTime(), "<RtrId>r</RtrId>"+originalReference, "0.4")
		require.Equal(f.t, "settled", f.importText(reissued))
		for range 2 {
			require.Equal(f.t, "rejected insufficient_funds earlier", f.importText(text))
			require.Equal(f.t, "conflict", f.importText(changeMessageID(text)))
			require.Equal(f.t, "settled earlier", f.importText(reissued))
			f.moveToAnotherMachine()
		}
		f.requireCredited(60)
	})
}

func TestConflictOfAReturnWithoutAnIDIsFinalAfterALaterReturn(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixture(t)
		f.receivePayment()
		importReturn := func(returnID string) string {
			return f.importText(buildReturn(f.GetTime(), returnID+originalReference, "0.4"))
		}
		withdrawal := client.NewTransfer(creditAccount, "firm-002/account-0", ledgertest.OpeningBalance+100, "EUR")
		f.commitOperation(1, withdrawal)
		require.Equal(t, unfundedText, importReturn("<RtrId>r</RtrId>"))
		require.Equal(t, "conflict", importReturn(""))
		f.commitOperation(2, client.NewTransfer(withdrawal.Credit, creditAccount, 100, "EUR"))
		require.Equal(t, "settled", importReturn("<RtrId>s</RtrId>"))
		require.Equal(t, "conflict", importReturn(""))
	})
}

func TestReturnThatIsWithdrawnAfterAFormWithAReturnIDIsAPossibleDuplicate(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixture(t)
		f.receivePayment()
		text := buildReturn(f.GetTime(), originalReference, "0.4")
		prepared := f.prepareText(text)[0]
		require.Equal(t, "settled", f.importText(buildReturn(f.GetTime(), "<RtrId>r</RtrId>"+originalReference, "0.4")))
		cancel := buildPlainCancel(prepared.ID, prepared.CreatedAtMs)
		require.Equal(t, client.OutcomeCancelled, f.commitOperation(1, cancel).Outcome)
		require.NotEqual(t, client.OutcomeSettled, f.commitOperation(1, prepared).Outcome)
		require.Equal(t, "conflict possible_duplicate", f.importText(text))
	})
}

func TestConcurrentReturnsWithDistinctIDsSettleWithinTheOriginal(t *testing.T) {
	runWithFixture(t, "three of 0.40", func(f *fixture) {
		f.receivePayment()
		var texts []string
		var files []*File
		for _, id := range []string{"r-1", "r-2", "r-2", "r-3"} {
			texts = append(texts, buildReturn(f.GetTime().Truncate(time.Hour), "<RtrId>"+id+"</RtrId>"+originalReference, "0.4"))
			files = append(files, f.validate(texts[len(texts)-1]))
		}
		const excessive = "rejected return_exceeds_original"
		for index, expected := range []string{"settled", "settled", "settled earlier", excessive} {
			require.Equal(f.t, expected, f.submitFile(files[index]), index)
		}
		for _, delay := range []time.Duration{0, month} {
			f.advanceTimeAsPayee(delay)
			f.moveToAnotherMachine()
			for index, expected := range []string{"settled", "settled", "settled", excessive} {
				require.Equal(f.t, expected+" earlier", f.importText(texts[index]), index)
			}
			require.Equal(f.t, "settled", f.describeState("r-2"))
			require.Equal(f.t, "return settled", f.findText("r-2"))
			require.Equal(f.t, "failed return_exceeds_original", f.describeState("r-3"))
		}
		f.requireCredited(20)
		f.useClient(0, nil)
		f.moveToAnotherMachine()
		for _, id := range []string{"r-1", "r-2"} {
			require.Equal(f.t, "return settled", f.findText(id), "the recipient's search for %s", id)
		}
	})
}

func TestHoldWithAPublicMemoIsAnsweredFromTheIndexAfterPruning(t *testing.T) {
	for _, answer := range []string{"file", "command", "release"} {
		apitest.RunSubtest(t, answer, func(t *testing.T) {
			f := startXMLFixtureWith(t, apitest.Options{Store: blocklog.Options{SegmentBytes: 1}})
			hold := client.NewHold(debitAccount, creditAccount, 7, "EUR", time.Hour)
			hold.Memo = "public"
			require.True(t, f.commitOperation(0, hold).IsApplied())
			f.PruneWithHistory(f.CommitBlock().Header.Height)
			firmIndex := map[string]int{"file": 1, "command": 1}[answer]
			f.useClient(firmIndex, nil)
			require.True(t, f.runIndex())
			f.useClient(firmIndex, nil) // Its verifier has not seen the hold.
			switch answer {
			case "file":
				_, transactionID := identity.DeriveReferences(hold.ID)
				require.Equal(t, "settled", f.importText(buildAnswers(buildAnswer(transactionID, "ACCP"))))
			case "command":
				found, err := f.newImporter().FindHold(t.Context(), "firm-000", hold.ID)
				require.NoError(t, err)
				accept, err := client.NewAccept(found)
				require.NoError(t, err)
				receipt, err := f.config.Client.Submit(t.Context(), accept)
				require.NoError(t, err)
				require.True(t, receipt.Result.IsApplied())
			default:
				f.commitChange(nil,
					governance.Action{Kind: governance.Suspend, Name: "firm-001", Scope: chain.ScopeAll, Reason: "r"})
				outcomes, err := f.newImporter().ReleaseHolds(t.Context(), []client.Suspension{{Member: "firm-001"}},
					chain.KeyRole{})
				require.NoError(t, err)
				require.Equal(t, map[string]int{"released": 1}, outcomes)
			}
		})
	}
}

func TestConcurrentReturnSettlesIfTwoInstancesSendItsFirstAttempt(t *testing.T) {
	runWithFixture(t, "two copies", func(f *fixture) {
		f.receivePayment()
		text := buildReturn(f.GetTime().Truncate(time.Hour), "<RtrId>r-2</RtrId>"+originalReference, "0.3")
		first, second := f.validate(text), f.validate(text)
		require.Equal(f.t, "settled", f.importText(strings.Replace(text, "r-2", "r-1", 1)))
		for range 2 {
			attempt, err := first.buildOperation(first.lastChunk[0])
			require.NoError(f.t, err)
			receipt, err := f.config.Client.Submit(f.t.Context(), attempt)
			require.NoError(f.t, err)
			require.True(f.t, receipt.Result.IsRepeat())
		}
		require.Equal(f.t, "settled", f.submitFile(first))
		require.Equal(f.t, "settled earlier", f.submitFile(second))
		require.Equal(f.t, "settled", f.describeState("r-2"))
		f.requireCredited(40)
	})
}

func TestReturnWithAParticipantsSettlementAccountIsRefused(t *testing.T) {
	runWithFixture(t, "without agents", func(f *fixture) {
		key := ledgertest.GetPaymentKey("corner")
		admission := f.commitChange([]*chain.PrivateKey{key},
			governance.Action{Kind: governance.SetQuota, Name: "disk_budget", Value: 1 << 50},
			governance.Action{
				Kind: governance.AdmitParticipant, Name: "corner", Member: "firm-002",
				PaymentKeys: []chain.PublicKey{key.GetPublicKey()},
			})
		require.Equal(f.t, client.OutcomeSettled, admission.Outcome)
		f.receivePayment()
		f.options.Agents = nil
		text := buildBareReturn(f.GetTime(), "<RtrId>r-1</RtrId>"+originalReference, "0.01")
		importWithAccount := func(account string) string {
			return f.importText(strings.Replace(text, "</GrpHdr>",
				"<SttlmInf><SttlmAcct><Id><Othr><Id>"+account+"</Id></Othr></Id></SttlmAcct></SttlmInf></GrpHdr>", 1))
		}
		require.Contains(f.t, importWithAccount("corner/main"), "SttlmAcct is corner/main")
		require.Equal(f.t, "settled", importWithAccount("nostro/main"))
	})
}

func TestConcurrentReturnsWithSpellingsOfOneIDPayOnce(t *testing.T) {
	compact := strings.ReplaceAll(version7UUID, "-", "")
	runWithFixture(t, "both lose the key", func(f *fixture) {
		f.receivePayment()
		formatReturn := func(id string) string {
			return buildReturn(f.GetTime().Truncate(time.Hour), "<RtrId>"+id+"</RtrId>"+originalReference, "0.2")
		}
		first, second := f.validate(formatReturn(compact)), f.validate(formatReturn(strings.ToUpper(compact)))
		require.Equal(f.t, "settled", f.importText(formatReturn("r-1")))
		require.Equal(f.t, "settled", f.submitFile(first))
		require.Equal(f.t, possibleDuplicateText, f.submitFile(second))
		f.requireCredited(60)
	})
}
