package backoffice

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/watch"
)

func TestHistoryShowsNoAmountForAMessage(t *testing.T) {
	entry := &client.Entry{Kind: chain.KindMessage, ID: "recall", Counterparty: "firm-001/main", Currency: "EUR"}
	page := HistoryPage{Entries: []historyLine{{watch.NewLine(entry, client.Currency{Code: "EUR", Decimals: 2}), "5.00"}}}
	var table strings.Builder
	require.NoError(t, page.writeTable(&table))
	require.Regexp(t, `message +- +5.00 +firm-001/main`, table.String())
}
