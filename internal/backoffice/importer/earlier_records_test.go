package importer

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
)

func TestImportRenewsAnExpiredCancelOfProtocolV1(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixtureWith(t, apitest.Options{ProtocolVersion: chain.ProtocolV1})
		cancel := client.Operation{Kind: chain.KindCancel, ID: "scheduled", CreatedAtMs: f.GetTime().UnixMilli()}
		require.Equal(t, client.OutcomeCancelled, f.commitOperation(0, cancel).Outcome)
		f.advanceTime(month)
		height := f.CommitBlock().Header.Height + 20
		activation := governance.Action{Kind: governance.ActivateProtocol, Value: chain.ProtocolV5, Height: height}
		require.True(t, f.commitChange(nil, activation).IsApplied())
		for f.CommitBlock().Header.Height <= height {
			continue
		}
		f.advanceTime(month)
		require.Equal(t, "unknown incomplete_history", f.describeState("scheduled"))
		index := f.openIndex()
		uses, err := index.ListIDUses("scheduled") // The commands refuse an ID with such a use.
		require.NoError(t, err)
		require.Len(t, uses, 1)
		require.NoError(t, index.Close())

		require.Equal(t, "cancelled earlier", f.importID("scheduled"))
		require.Equal(t, "failed", f.describeState("scheduled"))
		f.advanceTime(month)
		transfer := client.NewTransfer(debitAccount, creditAccount, 1, "EUR")
		transfer.ID, transfer.CreatedAtMs = "scheduled", f.GetTime().UnixMilli()
		transfer.Alias.Key = chain.DeriveKey("", transfer.ID)
		require.Equal(t, client.OutcomeCancelled, f.commitOperation(0, transfer).Outcome)
		f.requireCredited(0)
	})
}

func TestReturnIsResumedAfterARunThatEndedBetweenItsAttempts(t *testing.T) {
	runWithFixture(t, "repeated", func(f *fixture) { f.checkInterruptedReturn(false) })
}

// Expected: r-2 settles, unless r-3 is known to replace it.
func TestKnownIssueInterruptedReturnStaysAPossibleDuplicateOfALaterOne(t *testing.T) {
	runWithFixture(t, "replaced by another RtrId", func(f *fixture) { f.checkInterruptedReturn(true) })
}

// checkInterruptedReturn repeats a return whose first attempt has lost to a concurrent one. If isReplaced, another of
// its amount settles first.
func (f *fixture) checkInterruptedReturn(isReplaced bool) {
	f.receivePayment()
	buildText := func(id string) string {
		return buildReturn(f.GetTime().Truncate(time.Hour), "<RtrId>"+id+"</RtrId>"+originalReference, "0.3")
	}
	text := buildText("r-2")
	loser := f.validate(text)
	require.Equal(f.t, "settled", f.importText(buildText("r-1")))
	require.NoError(f.t, loser.readInstructions(func(i *instruction, _ int) error {
		attempt, err := loser.buildOperation(i)
		require.NoError(f.t, err)
		receipt, err := f.config.Client.Submit(f.t.Context(), attempt)
		require.Equal(f.t, client.OutcomeDuplicate, receipt.Result.Outcome)
		return err
	}))
	expected := []string{"settled", "settled earlier"}
	if isReplaced {
		require.Equal(f.t, "settled", f.importText(buildText("r-3")))
		expected = []string{possibleDuplicateText}
	}
	require.Equal(f.t, possibleDuplicateText, f.importText(strings.Replace(text, ">0.3<", ">0.2<", 1)))
	for _, result := range expected {
		require.Equal(f.t, result, f.importText(text))
		f.moveToAnotherMachine()
	}
	f.requireCredited(40)
}

func TestStatedDateIsComparedWithTheBlockOfAnUndatedPayment(t *testing.T) {
	runWithFixture(t, "return", func(f *fixture) {
		f.receivePayment()
		importReturn := func(id string, date time.Time) string {
			return f.importText(buildReturn(f.GetTime(), "<RtrId>"+id+"</RtrId>"+originalReference+
				"<OrgnlIntrBkSttlmDt>"+date.UTC().Format(time.DateOnly)+"</OrgnlIntrBkSttlmDt>", "0.1"))
		}
		for _, offset := range []time.Duration{-2000 * day, -2 * day, 2 * day} {
			require.Contains(f.t, importReturn("other", f.GetTime().Add(offset)), "correct or remove OrgnlIntrBkSttlmDt")
		}
		require.Equal(f.t, "settled", importReturn("west", f.GetTime().Add(-12*time.Hour)))
		require.Equal(f.t, "settled", importReturn("east", f.GetTime().Add(13*time.Hour)))
		f.requireCredited(80)
	})
}
