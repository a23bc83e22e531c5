package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/client"
)

func TestCursorsParseAndOrder(t *testing.T) {
	var earlier []client.Cursor
	for _, text := range []string{"0", "9-0-debit", "9-0-credit", "9-2-debit", "9-10-debit", "9", "10-0-debit"} {
		cursor, err := client.ParseCursor(text)
		require.NoError(t, err)
		require.False(t, cursor.IsAfter(cursor))
		for _, other := range earlier {
			require.True(t, cursor.IsAfter(other) && !other.IsAfter(cursor), "%s after %s", cursor, other)
		}
		earlier = append(earlier, cursor)
	}
	for _, text := range []string{"", "-1", "9-", "9-2", "9-2-", "9-x-debit", "9-2-both", "18446744073709551615"} {
		_, err := client.ParseCursor(text)
		require.ErrorContains(t, err, "must be HEIGHT", text)
	}
}
