package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
)

func TestOverlappingCommandsKeepThePaymentsReceipt(t *testing.T) {
	network := apitest.Start(t, apitest.Options{})
	transfer := apitest.NewTransfer(0, 1)
	cancel := client.Operation{Kind: client.KindCancel, ID: transfer.ID, CreatedAtMs: transfer.CreatedAtMs}
	block := network.CommitBlock(network.SignBatch(0, transfer, cancel))
	session := &clientSession{verifier: network.GetClientConfig(0).Verifier}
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
		first, err := session.openReceiptFile(path, key)
		require.NoError(t, err)
		second, err := session.openReceiptFile(path, key)
		require.NoError(t, err)
		saveReceipts(first, second)
		second.close()
		first.close()
		data, err := os.ReadFile(path)
		require.NoError(t, err, name)
		saved, err := session.verifier.ImportReceipt(data)
		require.NoError(t, err, name)
		require.Equal(t, client.KindTransfer, saved.Operation.Kind, name)
	}
}

func TestReceiptOfTheKeptBranchReplacesThatOfTheAbandonedOne(t *testing.T) {
	network := apitest.Start(t, apitest.Options{})
	transfer := apitest.NewTransfer(0, 1)
	kept := network.CommitBlock(network.SignBatch(0, transfer)).BuildReceipt(0)
	session := &clientSession{verifier: network.GetClientConfig(0).Verifier}
	for heightOffset := range uint64(2) {
		header := *kept.Commit.Header
		header.Height += heightOffset
		header.TimeMs++
		abandoned := *kept
		abandoned.Commit.Header = &header
		abandoned.Commit.Certificate = network.CertifyHeader(&header, session.verifier.GetLatestEpoch())
		path := filepath.Join(t.TempDir(), "receipt.json")
		for _, receipt := range []*client.Receipt{&abandoned, kept, kept} {
			file, err := session.openReceiptFile(path, client.LookupKey{Signer: "firm-000", ID: transfer.ID})
			require.NoError(t, err)
			require.NoError(t, file.saveReceipt(receipt))
			file.close()
		}
		for suffix, expected := range map[string]*client.Receipt{"": kept, ".abandoned": &abandoned} {
			data, err := os.ReadFile(path + suffix)
			require.NoError(t, err)
			saved, err := session.verifier.ImportReceipt(data)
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
	abandoned.Commit = chain.Commit{Header: &header, Certificate: network.CertifyHeader(&header, earlierVerifier.GetLatestEpoch())}
	data, err := earlierVerifier.ExportReceipt(&abandoned)
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "receipt.json")
	require.NoError(t, os.WriteFile(path, data, 0o600))

	genesis := *network.Genesis
	genesis.Restarts = []*chain.RestartRecord{{
		Previous: network.ChainID, CommonHeight: header.Height - 1,
		KeptBlocks: []chain.KeptBlock{{Height: header.Height, Hash: kept.Commit.Certificate.BlockHash}},
	}}
	session := &clientSession{genesis: &genesis}
	session.verifier, err = client.NewVerifier(&genesis)
	require.NoError(t, err)
	_, err = session.openReceiptFile(path, client.LookupKey{Signer: "firm-000", ID: "other"})
	require.ErrorContains(t, err, "the receipt of operation")
	file, err := session.openReceiptFile(path, client.LookupKey{Signer: "firm-000", ID: transfer.ID})
	require.NoError(t, err)
	require.NoError(t, file.saveReceipt(kept))
	moved, err := os.ReadFile(path + ".abandoned")
	require.NoError(t, err)
	require.Equal(t, data, moved)
}

func TestRepeatedCommandAcceptsTheReceiptThatItSaved(t *testing.T) {
	network := startMemberPair(t, chain.LatestProtocolVersion, 0)
	payer := network.Members[0].GetProfilePath()
	payee := network.Members[1].GetProfilePath()
	directory := t.TempDir()
	legPath := filepath.Join(directory, "leg.json")
	requireCommandSuccess(t, payer, buildInvoicePayment("leg-17", "--prepare", legPath)...)
	requireCommandSuccess(t, payer, "group", legPath)
	hold := requireOutcome(t, "hold_opened", 0, payer, "hold", "firm-000/EUR", "firm-001/EUR", "10", "EUR")
	holdID := hold["id"].(string)
	requireCommandSuccess(t, payee, "accept", "firm-000", holdID)
	legReceipt := filepath.Join(directory, "leg-receipt.json")
	answerReceipt := filepath.Join(directory, "answer-receipt.json")
	secondAccept := appendPresentTime("accept", "firm-000", holdID, "--id", "accept-2", "--receipt", answerReceipt)
	for range 2 {
		requireCommandSuccess(t, payer, "status", "leg-17", "--receipt", legReceipt)
		requireCommandSuccess(t, payee, secondAccept...)
	}
	requireCommandError(t, "would replace", payee, "reject", "firm-000", holdID, "--receipt", answerReceipt)
	requireCommandError(t, "would replace", payer, "status", "leg-18", "--receipt", legReceipt)
	requireCommandError(t, "would replace", payer, "status", "leg-17", "--receipt", answerReceipt)
}
