package ledger

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

var settledResult = chain.Result{Outcome: chain.OutcomeSettled}

func buildRejection(reason chain.Reason) chain.Result {
	return chain.Result{Outcome: chain.OutcomeRejected, Reason: reason}
}

func buildOpening(name string) chain.Operation {
	return chain.Operation{
		Kind: chain.KindOpenAccount, ID: "open " + name, CreatedAtMs: ledgertest.StartTimeMs, Credit: name,
		Currency: "EUR",
	}
}

func TestCancelGivesOneFinalOutcome(t *testing.T) {
	h := newSmallHarness(t, Options{})
	first, second := h.buildTransfer("first", 5), h.buildTransfer("second", 7)
	require.Equal(t, settledResult, h.submit(firmA, first))
	require.Equal(t, chain.Result{
		Outcome: chain.OutcomeSettled, Original: chain.Position{Height: 1}, OriginalOutcome: chain.OutcomeSettled,
		OriginalKind: chain.KindTransfer,
	}, h.submit(firmA, chain.Operation{Kind: chain.KindCancel, ID: "first"}))
	require.Equal(t, chain.Result{Outcome: chain.OutcomeCancelled},
		h.submit(firmA, chain.Operation{Kind: chain.KindCancel, ID: "second"}))
	require.Equal(t, buildRepeat(chain.KindCancel, chain.OutcomeCancelled, chain.Position{Height: 3}),
		h.submit(firmA, second))
	require.Equal(t, chain.Result{Outcome: chain.OutcomeCancelled},
		h.submit(firmB, chain.Operation{Kind: chain.KindCancel, ID: "first"}), "IDs are scoped to the signer")
	require.EqualValues(t, ledgertest.OpeningBalance-5, h.getBalance(accountA))
}

func TestSupplyFollowsIssuanceAndBalancesNeverOverflow(t *testing.T) {
	h := newSmallHarness(t, Options{})
	reserve, headroom := ledgertest.Issuer+"/reserve", int64(math.MaxInt64-ledgertest.OpeningBalance)
	issue := chain.Operation{
		Kind: chain.KindIssue, ID: "too much", Credit: accountA, Currency: "EUR", Amount: headroom + 1,
	}
	require.Equal(t, buildRejection(chain.ReasonOverflow), h.submit(ledgertest.Issuer, issue))
	issue.ID, issue.Amount = "all", headroom
	require.Equal(t, buildRejection(chain.ReasonNotAuthorized), h.submit(firmA, issue))
	require.Equal(t, settledResult, h.submit(ledgertest.Issuer, issue))

	overflow := h.buildTransfer("overflow", 1)
	overflow.Debit, overflow.Credit = accountB, accountA
	require.Equal(t, buildRejection(chain.ReasonOverflow), h.submit(firmB, overflow))

	redemption := chain.Operation{Kind: chain.KindRedeem, ID: "foreign", Debit: accountA, Currency: "EUR", Amount: 10}
	require.Equal(t, buildRejection(chain.ReasonNotAuthorized), h.submit(ledgertest.Issuer, redemption))
	require.Equal(t, settledResult, h.submit(ledgertest.Issuer, buildOpening(reserve)))
	transfer := h.buildTransfer("return", 10)
	transfer.Credit = reserve
	require.Equal(t, settledResult, h.submit(firmA, transfer))
	redemption.ID, redemption.Debit = "own", reserve
	require.Equal(t, settledResult, h.submit(ledgertest.Issuer, redemption))
	h.writeCheckpoint()
	h.restart()
	require.Equal(t, fmt.Sprint(uint64(math.MaxInt64+7*ledgertest.OpeningBalance-10)),
		h.ListCurrencies()[0].Supply.String())
}

func TestExpiredIDCannotPayAgainAfterRetentionGrows(t *testing.T) {
	genesis := ledgertest.NewGenesis(testFirmCount, 8)
	genesis.Parameters.IDRetentionMs = 10_000
	h := newHarness(t, disk.NewMemory(), genesis, Options{})
	transfer := h.buildTransfer("payment", 5)
	transfer.CreatedAtMs += MaxClockSkewMs
	require.Equal(t, settledResult, h.submit(firmA, transfer))
	h.timeMs = transfer.CreatedAtMs + 10_000
	require.True(t, h.submit(firmA, transfer).IsRepeat(), "the record lives through the last moment of execution")

	h.commitInput(Input{})
	_, found, err := h.LookUpID(firmA, transfer.ID)
	require.NoError(t, err)
	require.False(t, found)
	action := governance.Action{
		Kind: governance.SetParameter, Name: governance.ParameterIDRetentionMs, Value: 3_600_000,
	}
	require.Equal(t, settledResult, h.submit(firmB, h.buildGovernance("lengthen", nil, action)))
	requireRefusal(t, chain.ReasonCreatedTooLongAgo, h.submit(firmA, transfer))
	require.Equal(t, settledResult, h.submit(firmA, h.buildTransfer(transfer.ID, 1)),
		"a new operation may reuse a forgotten ID")
}

func TestGovernanceStartsEpochAndReplacesKeysWithinTheBlock(t *testing.T) {
	h := newSmallHarness(t, Options{})
	initial := h.commitInput(Input{}).NextEpoch
	newKey := ledgertest.DeriveKey("new payment key")
	rotation := h.buildGovernance("rotate", []*chain.PrivateKey{newKey},
		governance.Action{
			Kind: governance.SetPaymentKeys, Name: firmA, PaymentKeys: []chain.PublicKey{newKey.GetPublicKey()},
		})
	execution := h.commitInput(Input{Batches: []*chain.Batch{
		buildBatch(firmB, rotation), buildBatch(firmA, h.buildTransfer("payment", 1)),
		ledgertest.BuildUnsignedBatch(firmA, newKey.GetPublicKey(), h.timeMs, h.buildTransfer("payment", 1)),
	}})
	requireRefusal(t, chain.ReasonUnknownKey, execution.Results[1])
	require.Equal(t, []chain.Result{settledResult, execution.Results[1], settledResult}, execution.Results)
	require.Same(t, initial, execution.NextEpoch)
	require.True(t, h.CheckSigner(firmA, newKey.GetPublicKey()))

	require.Equal(t, buildRejection(chain.ReasonInvalidChange), h.submit(firmB,
		h.buildGovernance("unknown", nil, governance.Action{Kind: governance.RemoveFirm, Name: "nobody"})))
	require.Equal(t, settledResult,
		h.submit(firmB, h.buildGovernance("remove", nil, governance.Action{Kind: governance.RemoveFirm, Name: firmA})))
	epoch := h.GetNextEpoch()
	require.Equal(t, []uint64{1, h.GetHeight() + chain.DefaultPipelineDepth, testFirmCount - 1},
		[]uint64{epoch.Number, epoch.StartHeight, uint64(len(epoch.Validators))})
	stranded := h.buildTransfer("stranded", 1)
	stranded.Debit, stranded.Credit = accountB, accountA
	require.Equal(t, buildRejection(chain.ReasonUnknownCreditAccount), h.submit(firmB, stranded))

	h.writeCheckpoint()
	h.restart()
	require.Equal(t, epoch.GetHash(), h.commitInput(Input{}).NextEpoch.GetHash())
}

func buildEvidence(key chain.PublicKey, height uint64) chain.Evidence {
	vote := chain.Vote{Ballot: chain.Ballot{Step: chain.StepPrevote, Height: height}}
	evidence := chain.Evidence{Key: key, First: vote, Second: vote}
	evidence.Second.BlockHash[0] = 1
	return evidence
}

func TestEvidenceIsRecordedOncePerKnownKey(t *testing.T) {
	h := newSmallHarness(t, Options{})
	keyA, keyB := h.genesis.Firms[0].ConsensusKey, h.genesis.Firms[1].ConsensusKey
	h.commitInput(Input{
		Evidence: []chain.Evidence{
			buildEvidence(keyA, 1), buildEvidence(keyA, 2), buildEvidence(chain.PublicKey{1}, 1),
		},
	})
	h.submit(firmA, h.buildGovernance("remove", nil, governance.Action{Kind: governance.RemoveFirm, Name: firmB}))
	require.False(t, h.HasEvidence(keyB))
	h.commitInput(Input{Evidence: []chain.Evidence{buildEvidence(keyA, 3), buildEvidence(keyB, 1)}})
	h.writeCheckpoint()
	h.restart()
	require.True(t, h.HasEvidence(keyB), "a retired key stays known")
	require.Equal(t, []EvidenceRecord{{firmA, 1, buildEvidence(keyA, 1)}, {firmB, 3, buildEvidence(keyB, 1)}},
		h.ListEvidence())
}

func TestProtocolV1ReservesAFewAccountsPerOwner(t *testing.T) {
	h := newHarness(t, disk.NewMemory(), newGenesisV1(8), Options{SharedAccountLimit: reservedAccountsV1 + 100})
	var openings []chain.Operation
	for index := range reservedAccountsV1 + 100 {
		openings = append(openings, buildOpening(fmt.Sprintf("%s/new-%d", firmA, index)))
	}
	results := h.commitInput(Input{Batches: []*chain.Batch{buildBatch(firmA, openings...)}}).Results
	require.Equal(t, []chain.Result{settledResult, buildRejection(chain.ReasonAccountLimit)},
		results[len(results)-9:][:2])
	require.Equal(t, buildRejection(chain.ReasonAccountLimit), h.submit(firmA, buildOpening(firmA+"/another")))
	require.Equal(t, settledResult, h.submit(firmB, buildOpening(firmB+"/another")))
}

func TestLosingBranchAcrossAccountGroupsLeavesNoTrace(t *testing.T) {
	genesis := ledgertest.NewGenesis(testFirmCount, groupAccounts-1)
	h := newHarness(t, disk.NewMemory(), genesis, Options{})
	linear := newHarness(t, disk.NewMemory(), genesis, Options{})
	openings := []chain.Operation{buildOpening(firmA + "/x"), buildOpening(firmA + "/y"), buildOpening(firmA + "/z")}
	for _, winning := range [][]chain.Operation{nil, openings[2:], openings[:1]} {
		height := h.GetHeight() + 1
		loser, err := h.Execute(nil, Input{
			Height: height, TimeMs: h.timeMs, Batches: []*chain.Batch{buildBatch(firmA, openings...)},
		})
		require.NoError(t, err)
		input := Input{Batches: []*chain.Batch{buildBatch(firmA, winning...)}}
		require.Equal(t, linear.commitInput(input).StateHash, h.commitInput(input).StateHash)
		_, err = h.Execute(loser, Input{Height: height + 1, TimeMs: h.timeMs})
		require.ErrorIs(t, err, ErrStaleBranch)
	}
	h.writeCheckpoint()
	require.EqualValues(t, 3, h.restart())
	require.Equal(t, linear.commitInput(Input{}).StateHash, h.commitInput(Input{}).StateHash)
	require.Zero(t, h.getBalance(firmA+"/x"))
}

func TestListAccountsPagesInNameOrder(t *testing.T) {
	h := newSmallHarness(t, Options{})
	listNames := func(prefix, after string, limit int) (names []string) {
		accounts, _ := h.ListAccounts(prefix, after, limit)
		for _, account := range accounts {
			names = append(names, account.Name)
		}
		return names
	}
	require.Equal(t, []string{"firm-001/account-0", "firm-001/account-1"}, listNames(firmB+"/", "", 10))
	h.submit(firmB, buildOpening("firm-001/account-05"))
	require.Equal(t, []string{"firm-001/account-05"}, listNames(firmB+"/", "firm-001/account-0", 1))
	require.Equal(t, []string{"firm-001/account-1", "firm-002/account-0"}, listNames("", "firm-001/account-05", 2))
	require.Empty(t, listNames("firm-9", "", 10))
}

func TestOneSignersRejectedChangesAreBoundedPerBlock(t *testing.T) {
	h := newSmallHarness(t, Options{})
	var changes []chain.Operation
	for index := range 100 {
		changes = append(changes,
			h.buildGovernance(fmt.Sprint(index), nil, governance.Action{Kind: governance.RemoveFirm, Name: "nobody"}))
	}
	valid := h.buildGovernance("valid", nil, governance.Action{Kind: governance.SetStake, Name: firmA, Stake: 2})
	batch := buildBatch(firmA, append(changes, changes[0], h.buildTransfer("payment", 1))...)
	results := h.commitInput(Input{Batches: []*chain.Batch{batch, buildBatch(firmB, valid)}}).Results

	rejection := buildRejection(chain.ReasonInvalidChange)
	refusal := chain.Result{
		Outcome: chain.OutcomeRefused, Reason: chain.ReasonChangeLimit, RefusedBatch: batch.GetReference(),
	}
	examinedCount := (maxRejectedChangeBytes-1)/len(changes[0].Payload) + 1
	require.Equal(t, slices.Concat(slices.Repeat([]chain.Result{rejection}, examinedCount),
		slices.Repeat([]chain.Result{refusal}, 100-examinedCount)), results[:100])
	require.True(t, results[100].IsRepeat())
	require.Equal(t, []chain.Result{settledResult, settledResult}, results[101:])
	require.Equal(t, rejection, h.submit(firmA, changes[99]),
		"a refusal consumes no ID, and the next block has a new limit")
}
