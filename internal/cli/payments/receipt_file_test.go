package payments

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/cli/connection"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
)

func TestOverlappingCommandsKeepThePaymentsReceipt(t *testing.T) {
	network := apitest.Start(t, apitest.Options{})
	transfer := apitest.NewTransfer(0, 1)
	cancel := client.Operation{Kind: client.KindCancel, ID: transfer.ID, CreatedAtMs: transfer.CreatedAtMs}
	block := network.CommitBlock(network.SignBatch(0, transfer, cancel))
	session := &connection.Session{Verifier: network.GetClientConfig(0).Verifier}
	key := client.LookupKey{Signer: "firm-000", ID: transfer.ID}

	for name, saveReceipts := range map[string]func(first, second *receiptFile){
		"the creator times out last": func(first, second *receiptFile) {
			require.NoError(t, second.saveReceipt(block.BuildReceipt(0)))
		},
		"the creator times out first": func(first, second *receiptFile) {
			first.close()
			require.NoError(t, second.saveReceipt(block.BuildReceipt(0)))
		},
		"a late cancel saves last": func(first, second *receiptFile) {
			require.NoError(t, first.saveReceipt(block.BuildReceipt(0)))
			require.NoError(t, second.saveReceipt(block.BuildReceipt(1)))
		},
	} {
		path := filepath.Join(t.TempDir(), "receipt.json")
		first, err := openReceiptFile(session, path, key)
		require.NoError(t, err)
		second, err := openReceiptFile(session, path, key)
		require.NoError(t, err)
		saveReceipts(first, second)
		second.close()
		first.close()
		data, err := os.ReadFile(path)
		require.NoError(t, err, name)
		saved, err := session.Verifier.ImportReceipt(data)
		require.NoError(t, err, name)
		require.Equal(t, client.KindTransfer, saved.Operation.Kind, name)
	}
}

func TestReceiptOfTheKeptBranchReplacesThatOfTheAbandonedOne(t *testing.T) {
	network := apitest.Start(t, apitest.Options{})
	transfer := apitest.NewTransfer(0, 1)
	kept := network.CommitBlock(network.SignBatch(0, transfer)).BuildReceipt(0)
	session := &connection.Session{Verifier: network.GetClientConfig(0).Verifier}
	for heightOffset := range uint64(2) {
		header := *kept.Commit.Header
		header.Height += heightOffset
		header.TimeMs++
		abandoned := *kept
		abandoned.Commit.Header = &header
		abandoned.Commit.Certificate = network.CertifyHeader(&header, session.Verifier.GetLatestEpoch())
		path := filepath.Join(t.TempDir(), "receipt.json")
		for _, receipt := range []*client.Receipt{&abandoned, kept, kept} {
			file, err := openReceiptFile(session, path, client.LookupKey{Signer: "firm-000", ID: transfer.ID})
			require.NoError(t, err)
			require.NoError(t, file.saveReceipt(receipt))
			file.close()
		}
		for suffix, expected := range map[string]*client.Receipt{"": kept, ".abandoned": &abandoned} {
			data, err := os.ReadFile(path + suffix)
			require.NoError(t, err)
			saved, err := session.Verifier.ImportReceipt(data)
			require.NoError(t, err)
			require.Equal(t, expected.Commit.Certificate.BlockHash, saved.Commit.Certificate.BlockHash)
		}
	}
}

func TestReceiptThatARestartRecordHasAbandonedIsMovedAside(t *testing.T) {
	network := apitest.Start(t, apitest.Options{})
	transfer := apitest.NewTransfer(0, 1)
	kept := network.CommitBlock(network.SignBatch(0, transfer)).BuildReceipt(0)
	header, abandoned, earlierVerifier := *kept.Commit.Header, *kept, network.GetClientConfig(0).Verifier
	header.TimeMs++
	abandoned.Commit = chain.Commit{Header: &header,
		Certificate: network.CertifyHeader(&header, earlierVerifier.GetLatestEpoch())}
	data, err := earlierVerifier.ExportReceipt(&abandoned)
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "receipt.json")
	require.NoError(t, os.WriteFile(path, data, 0o600))

	genesis := *network.Genesis
	genesis.Restarts = []*chain.RestartRecord{{
		Previous: network.ChainID, CommonHeight: header.Height - 1,
		KeptBlocks: []chain.KeptBlock{{Height: header.Height, Hash: kept.Commit.Certificate.BlockHash}},
	}}
	session := &connection.Session{Genesis: &genesis}
	session.Verifier, err = client.NewVerifier(&genesis)
	require.NoError(t, err)
	_, err = openReceiptFile(session, path, client.LookupKey{Signer: "firm-000", ID: "other"})
	require.ErrorContains(t, err, "the receipt of operation")
	file, err := openReceiptFile(session, path, client.LookupKey{Signer: "firm-000", ID: transfer.ID})
	require.NoError(t, err)
	require.NoError(t, file.saveReceipt(kept))
	moved, err := os.ReadFile(path + ".abandoned")
	require.NoError(t, err)
	require.Equal(t, data, moved)
}
