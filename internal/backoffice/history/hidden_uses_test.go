package history

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/identity"
)

// Release 0.3.0 wrote these indexes and journals. Its firm imported three transactions with a UETR and the memo "Fee":
// TX-public of 1 EUR with a public memo, TX-rejected of 9,000,000 EUR, and TX-public-rejected of 8,000,000 EUR with a
// public memo. It then sent two transfers with the ID "plain".
var releasedChainIDs = map[string]string{
	"release-0.3.0-protocol-2": "3c87a7db0dd5e9cefed0bf29b066fd6473f0d746689b425e2bccfd63eec04b7f",
	"release-0.3.0-protocol-4": "2da84527db7ac8b8f5267d4b84ea8a821934ff0231b4ff8f55524ba0a3d9d760",
}

const releasedUETRSuffix = "-1c3a-4e5f-8a7b-6c5d4e3f2a1b"

// openReleasedIndex returns the migrated index and the path of its journal.
func openReleasedIndex(t *testing.T, name string) (index *Index, journalPath string) {
	path := filepath.Join(t.TempDir(), name)
	for _, extension := range []string{".index", ".imports"} {
		require.NoError(t, os.WriteFile(path+extension, readCompressedFile(t, name+extension+".gz"), 0o600))
	}
	var chainID chain.Hash
	require.NoError(t, chainID.UnmarshalText([]byte(releasedChainIDs[name])))
	index, err := Open(t.Context(), path+".index", chainID, ownFirm, func() {})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, index.Close()) })
	return index, path + ".imports"
}

// findHidden searches for a transaction without a UETR that is created ageMs after the index's last block.
func findHidden(t *testing.T, index *Index, transactionID string, cents, ageMs int64) (ids []string, unreadable *Use) {
	payment := client.NewTransfer("firm-000/EUR", "firm-001/EUR", cents, "EUR")
	payment.CreatedAtMs = index.GetState().TimeMs + ageMs
	payment.Details = new(chain.Details)
	hidden, err := index.FindHiddenUses(identity.References{TransactionID: transactionID}, &payment, 0)
	require.NoError(t, err)
	for _, use := range hidden.Uses {
		ids = append(ids, use.ID[:len(use.ID)-len(releasedUETRSuffix)]+" "+use.Result.Outcome.String())
	}
	return ids, hidden.Unreadable
}

func requireHiddenUses(t *testing.T, index *Index, transactionID string, cents, ageMs int64, expected ...string) {
	t.Helper()
	ids, _ := findHidden(t, index, transactionID, cents, ageMs)
	require.Equal(t, expected, ids)
}

func TestMigrationKeepsFailedPaymentsAndTheHashesOfPreconditions(t *testing.T) {
	index, _ := openReleasedIndex(t, "release-0.3.0-protocol-4")
	require.Equal(t, []string{"transfer plain -100 settled", "transfer plain -200 conflict"},
		describeUses(t, index, "plain"))
	requireHiddenUses(t, index, "TX-public", 77, maxReexportDelayMs, "00000001 settled")
	requireHiddenUses(t, index, "TX-public-rejected", 77, 0, "00000003 rejected")
	requireHiddenUses(t, index, "TX-other", 100, 0)
	_, unreadable := findHidden(t, index, "TX-rejected", 900_000_000, 0)
	require.Equal(t, "00000002"+releasedUETRSuffix, unreadable.ID)
}

func TestJournalLinksThePublicPaymentsFromBeforePreconditions(t *testing.T) {
	index, journalPath := openReleasedIndex(t, "release-0.3.0-protocol-2")
	requireHiddenUses(t, index, "TX-other", 100, 0, "00000001 settled")
	requireHiddenUses(t, index, "TX-other", 100, maxReexportDelayMs)

	require.NoError(t, index.CopyJournal(t.Context(), journalPath, func() {}))
	requireHiddenUses(t, index, "TX-other", 100, 0)
	requireHiddenUses(t, index, "TX-public", 77, maxReexportDelayMs, "00000001 settled")
	requireHiddenUses(t, index, "TX-public-rejected", 77, 0, "00000003 rejected")
}

func TestPublicPaymentFromBeforeProtocolV3MayHideAnyTransactionIDUntilTheJournalIsCopied(t *testing.T) {
	index, journalPath := openReleasedIndex(t, "release-0.3.0-protocol-2")
	index.state.HasProtocol5Block, index.state.Protocol5StartMs = true, index.state.TimeMs+1
	findUnlinkedTime := func(references identity.References) int64 {
		require.NoError(t, index.PrepareLookups())
		hidden, err := index.FindHiddenUses(references, new(client.NewTransfer("firm-000/EUR", "firm-002/EUR", 77, "EUR")), 0)
		require.NoError(t, err)
		return hidden.UnlinkedUntilMs
	}
	require.NotZero(t, findUnlinkedTime(identity.References{TransactionID: "TX-public"}))
	require.Zero(t, findUnlinkedTime(identity.References{UETR: "00000009" + releasedUETRSuffix}))
	require.NoError(t, index.CopyJournal(t.Context(), journalPath, func() {}))
	require.Zero(t, findUnlinkedTime(identity.References{TransactionID: "TX-public"}))
}
