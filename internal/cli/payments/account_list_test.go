package payments

import (
	"bufio"
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/cli/display"
)

func TestAccountListIsPrintedPageByPage(t *testing.T) {
	views := []AccountView{
		{Account: "a/main", Currency: "EUR", Balance: "1.00", Height: 7},
		{Account: "a/second", Currency: "JPY", Balance: "5", Height: 7},
		{Account: "b/main", Currency: "EUR", Balance: "20.00", Height: 8},
	}
	printPages := func(views []AccountView, printPage func(*accountPrinter, []AccountView) error) string {
		var output bytes.Buffer
		printer := &accountPrinter{output: bufio.NewWriter(&output)}
		for page := range slices.Chunk(views, 2) {
			require.NoError(t, printPage(printer, page))
			require.Contains(t, output.String(), page[0].Account)
		}
		require.NoError(t, printPage(printer, nil))
		return output.String()
	}
	for _, listed := range [][]AccountView{views, {}} {
		var expected bytes.Buffer
		require.NoError(t, display.WriteJSON(&expected, listed))
		require.Equal(t, expected.String(), printPages(listed, (*accountPrinter).printJSON))
	}
	require.Equal(t, `ACCOUNT   BALANCE  CURRENCY  HEIGHT
a/main       1.00  EUR       7
a/second        5  JPY       7
b/main      20.00  EUR       8
`, printPages(views, (*accountPrinter).printRows))
}
