package history

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
)

func TestIndexOfAnEarlierReleaseGainsTransactionIDKeys(t *testing.T) {
	index := startFixture(t).openIndex()
	entry := &Entry{Entry: client.Entry{
		Cursor: client.Cursor{Height: 1, Side: client.SideDebit}, Kind: client.KindTransfer, ID: "id",
		Account: mainAccount, Counterparty: otherAccount, Currency: "EUR", Amount: -1,
		Details: &chain.Details{Elements: []chain.Element{
			{Name: "PmtId", Children: []chain.Element{{Name: "TxId", Text: "TX-1"}}},
			{Name: "IntrBkSttlmDt", Text: "2027-01-06+01:00"},
		}},
	}}
	encoded, err := encodeEntry(entry)
	require.NoError(t, err)
	earlier := index.startChanges()
	earlier.batch.Put(buildEntryKey(entry.Account, entry.Cursor), encoded)
	earlier.state.HasBalances = true
	earlier.state.HasLookupKeys = true
	require.NoError(t, earlier.commit())

	require.NoError(t, index.PrepareLookups())
	for settlementDate, expectedCount := range map[string]int{"": 1, "2027-01-06": 1, "2027-01-07": 0} {
		uses, err := FindTransactionIDUses(index, "TX-1", settlementDate)
		require.NoError(t, err)
		require.Len(t, uses, expectedCount)
	}
}
