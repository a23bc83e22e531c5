package ledger

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

func (h *harness) verifyAccount(name string) (account chain.AccountState, found bool) {
	proof, err := h.ProveAccount(name)
	require.NoError(h.t, err)
	require.Equal(h.t, h.blocks[len(h.blocks)-1].header.ComputeHash(), proof.Header.ComputeHash())
	account, found, err = chain.VerifyAccount(proof.Header, name, proof.Encoded)
	require.NoError(h.t, err)
	return account, found
}

// listProvenAccounts returns the open accounts with prefix, from verified pages of pageSize.
func (h *harness) listProvenAccounts(prefix string, pageSize int) (accounts []Account) {
	for after, isLast := "", false; !isLast; {
		proof, err := h.ProveAccounts(prefix, after, pageSize)
		require.NoError(h.t, err)
		page, err := chain.VerifyAccountPage(proof.Header, prefix, after, proof.Encoded)
		require.NoError(h.t, err)
		require.LessOrEqual(h.t, len(page.Accounts), pageSize)
		for _, account := range page.Accounts {
			if after = account.Name; !account.IsClosed {
				accounts = append(accounts, Account{
					account.Name, account.Currency, account.Balance, chain.DecodeAccountAttributes(account.Attributes),
				})
			}
		}
		isLast = page.IsLast
	}
	return accounts
}

func TestProofsShowTheCommittedStateWhileLaterBlocksExecute(t *testing.T) {
	h := newHarness(t, disk.NewMemory(), ledgertest.NewGenesis(testFirmCount, groupAccounts+700), Options{})
	_, err := h.ProveAccount(accountA)
	require.ErrorIs(t, err, ErrNoProof)
	closed := firmA + "/closed"
	h.submit(firmA, buildOpening(closed))
	h.submit(firmA, chain.Operation{Kind: chain.KindCloseAccount, ID: "close", Debit: closed})
	h.verifyAccount(accountA)
	h.submit(firmA, h.buildTransfer("committed", 5))
	speculative := buildBatch(firmA, h.buildTransfer("speculative", 7), buildOpening(firmA+"/speculative"))
	_, err = h.Execute(nil, Input{Height: h.GetHeight() + 1, TimeMs: h.timeMs, Batches: []*chain.Batch{speculative}})
	require.NoError(t, err)

	for name, expected := range map[string]chain.AccountState{
		accountA:  {Name: accountA, Currency: "EUR", Balance: ledgertest.OpeningBalance - 5},
		closed:    {Name: closed, Currency: "EUR", IsClosed: true},
		"a/first": {}, "z/last": {}, firmA + "/account-": {}, firmA + "/speculative": {},
	} {
		account, found := h.verifyAccount(name)
		require.Equal(t, []any{expected, expected.Name != ""}, []any{account, found})
	}
	for _, prefix := range []string{firmA + "/", firmB + "/account-77", "firm-9"} {
		expected, _ := h.ListAccounts(prefix, "", math.MaxInt)
		require.Equal(t, expected, h.listProvenAccounts(prefix, 1000))
	}
}

func TestAlteredOrMisappliedProofGivesNoWrongAnswer(t *testing.T) {
	h := newHarness(t, disk.NewMemory(), ledgertest.NewGenesis(testFirmCount, 400), Options{})
	h.commitInput(Input{})
	expected, _ := h.verifyAccount(accountB)
	proof, err := h.ProveAccount(accountB)
	require.NoError(t, err)
	for offset := range proof.Encoded {
		for _, mask := range []byte{1, 2, 3, 0x80} {
			altered := slices.Clone(proof.Encoded)
			altered[offset] ^= mask
			_, _, err := chain.VerifyAccount(proof.Header, expected.Name, altered)
			require.ErrorIs(t, err, chain.ErrInvalidProof, "offset %d", offset)
		}
	}
	absence, err := h.ProveAccount(firmB + "/absent")
	require.NoError(t, err)
	for index := range 400 {
		_, _, err := chain.VerifyAccount(
			absence.Header,
			ledgertest.GetAccountName(index, testFirmCount),
			absence.Encoded,
		)
		require.ErrorIs(t, err, chain.ErrInvalidProof, "the absence of one account does not prove that of another")
	}
	laterPage, err := h.ProveAccounts(firmB+"/", firmB+"/account-5", 100)
	require.NoError(t, err)
	_, err = chain.VerifyAccountPage(laterPage.Header, firmB+"/", "", laterPage.Encoded)
	require.ErrorContains(t, err, "omits")
}

func TestMemberProofFollowsGovernance(t *testing.T) {
	h := newSmallHarness(t, Options{})
	key := ledgertest.DeriveKey("new payment key")
	keys := []chain.PublicKey{key.GetPublicKey()}
	require.Equal(t, settledResult, h.submit(firmA, h.buildGovernance("change", []*chain.PrivateKey{key},
		governance.Action{Kind: governance.SetPaymentKeys, Name: firmA, PaymentKeys: keys})))
	h.submit(firmB, h.buildGovernance("remove", nil, governance.Action{Kind: governance.RemoveFirm, Name: firmB}))
	h.writeCheckpoint()
	h.restart()
	for name, expected := range map[string][]chain.PublicKey{firmA: keys, firmB: nil} {
		proof, err := h.ProveRecord(chain.GetMemberRecordKey(name))
		require.NoError(t, err)
		member, found, err := chain.VerifyMember(proof.Header, name, proof.Encoded)
		require.NoError(t, err)
		require.Equal(t, []any{expected, expected != nil}, []any{member.PaymentKeys, found})
	}
}

func TestRecordsOfSeveralPartsSurviveASnapshotAndAreProvenWithTheirAccount(t *testing.T) {
	h := newSmallHarness(t, Options{})
	h.commitInput(Input{})
	writer := recordWriter{tree: h.state.records}
	writer.put(chain.GetAccountRecordKey(accountA), "attributes")
	for index := range 3000 {
		writer.put(fmt.Sprint("test/", index), string(make([]byte, 1000)))
	}
	writer.delete("test/0")
	_, found := writer.get("test/0")
	require.False(t, found)
	h.state.setRecords(writer.applyChanges())
	h.commitInput(Input{})
	require.Greater(t, len(h.state.recordParts), 2)

	snapshot, target := h.TakeSnapshot(), newSmallHarness(t, Options{})
	manifest, err := codec.Decode(codec.Encode(snapshot.Manifest), ReadStateManifest)
	require.NoError(t, err)
	parts, err := target.BeginDownload(manifest)
	require.NoError(t, err)
	for _, part := range parts {
		data, err := h.ReadPart(snapshot, part.Digest, 0, part.Size)
		require.NoError(t, err)
		require.NoError(t, target.StorePart(part, data))
	}
	require.NoError(t, target.InstallSnapshot(manifest, func() error { return nil }))
	target.blocks, target.timeMs = slices.Clone(h.blocks), h.timeMs
	account, _ := target.verifyAccount(accountA)
	require.Equal(t, "attributes", account.Attributes)
	input := Input{Batches: []*chain.Batch{buildBatch(firmA, buildOpening(firmA+"/new"))}}
	require.Equal(t, h.commitInput(input).StateHash, target.commitInput(input).StateHash)
}
