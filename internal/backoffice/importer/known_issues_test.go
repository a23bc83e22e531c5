package importer

import (
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/server/api/apitest"
	"github.com/wickerline/wickerline/internal/storage/store"
)

// Expected: the second machine gives the result of the first, whose journal has the TxId, and 25 cents are paid.
func TestKnownIssuePublicPaymentWithAnotherMemoAndNoUETRIsPaidAgain(t *testing.T) {
	f := startXMLFixture(t)
	f.publishMemos()
	createdAt := time.Now()
	require.Equal(t, "settled", f.importText(buildCreditTransfer(createdAt, transactionID+firstUETR, "")))
	changed := strings.Replace(buildCreditTransfer(createdAt, transactionID, ""), "Fee", "Annual fee", 1)
	require.Equal(t, "conflict possible_duplicate", f.importText(changed))
	f.moveToAnotherMachine()
	require.Equal(t, "settled", f.importText(changed))
	f.requireCredited(50)
}

// Expected: one result is possible_duplicate, as it is if that machine submits after the other has paid.
func TestKnownIssueConcurrentPublicPaymentsOfTwoCustomersShareOneResult(t *testing.T) {
	f := startFixture(t)
	f.options.Agents = readAgents(t)
	f.options.DeadlineMargin = time.Minute
	f.CommitBlock()
	f.publishMemos()
	date := "<IntrBkSttlmDt>" + time.Now().UTC().Format(time.DateOnly) + "</IntrBkSttlmDt>"
	first := f.validate(buildCreditTransfer(time.Now().Add(-3*day), transactionID, date))
	f.moveToAnotherMachine()
	text := buildCreditTransfer(time.Now().Add(-4*day), transactionID, date)
	second := f.validate(strings.Replace(text, "customer-a", "customer-b", 1))
	outcomes := make(chan string, 2)
	for index, file := range []*File{first, second} {
		require.Empty(t, file.Problems)
		go func() {
			_, results := f.submit(t.Context(), file)
			outcomes <- strings.TrimSpace(results[0].Outcome + " " + results[0].Reason)
		}()
		require.Eventually(t, func() bool { return f.GetPendingCount() > index }, apitest.Timeout, time.Millisecond)
	}
	f.CommitContinuously(5 * time.Millisecond)
	require.Equal(t, []string{"settled", "settled"}, []string{<-outcomes, <-outcomes})
	f.requireCredited(25)
}

// Expected: the second import fails its precondition, as it does under protocol 4.
func TestKnownIssueUUIDInUpperCaseIsPaidTwiceBeforeProtocolV4(t *testing.T) {
	f := startXMLFixtureWith(t, apitest.Options{ProtocolVersion: chain.ProtocolV3})
	row := csvHeader + buildRow(strings.ToUpper(firstUETRText), time.Now(), debitAccount, creditAccount, "0.25,EUR")
	concurrent := f.validate(buildCreditTransfer(time.Now(), transactionID+firstUETR, ""))
	f.moveToAnotherMachine()
	require.Equal(t, "settled", f.importText(row))
	_, results := f.submit(t.Context(), concurrent)
	require.Equal(t, "settled", results[0].Outcome)
	f.requireCredited(50)
}

// Expected: a leg of the group that release 0.2.0 reported as rejected is not paid, whether or not its block is pruned.
func TestKnownIssuePrunedRejectionOfAReleasedIndexIsPaid(t *testing.T) {
	for isPruned, expected := range map[bool]string{false: "rejected group_rejected earlier", true: "settled"} {
		f := startReleasedFixtureWith(t, store.Options{SegmentBytes: 4096})
		require.NoError(t, os.Remove(filepath.Join(f.machine, "journal")))
		configure := func(config *client.Config) {
			config.MaxBlockAge = math.MaxInt64
			config.BatchLifetime = 0
			addEncryptionKey(config)
		}
		f.useClient(0, configure)
		if isPruned {
			for range 50 {
				f.CommitBlock()
			}
			indexedHeight := f.CommitBlock().Header.Height
			f.runIndex()
			for _, validator := range f.Validators {
				require.NoError(t, validator.Store.Prune(indexedHeight))
			}
			f.useClient(0, configure)
		}
		rows := strings.SplitAfter(readReleasedFile(t, "group.csv"), "\n")
		require.Equal(t, expected, f.importText(rows[0]+rows[1]))
	}
}
