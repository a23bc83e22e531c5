package client_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/chain/encryption"
	"github.com/wickerline/wickerline/client"
)

func TestCursorsParseAndOrder(t *testing.T) {
	t.Parallel()
	var earlier []client.Cursor
	for _, text := range []string{
		"0", "9-0-debit", "9-0-credit", "9-2-debit", "9-3.2-credit", "9-3.10-debit", "9-10-debit", "9", "10-0-debit",
	} {
		cursor, err := client.ParseCursor(text)
		require.NoError(t, err)
		require.False(t, cursor.IsAfter(cursor))
		for _, other := range earlier {
			require.True(t, cursor.IsAfter(other) && !other.IsAfter(cursor), "%s after %s", cursor, other)
		}
		earlier = append(earlier, cursor)
	}
	for _, text := range []string{
		"", "-1", "9-", "9-2", "9-2-", "9-x-debit", "9-2-both", "9-2.0-debit", "18446744073709551615",
	} {
		_, err := client.ParseCursor(text)
		require.ErrorContains(t, err, "must be HEIGHT", text)
	}
}

func TestEntriesOfPaymentOperations(t *testing.T) {
	t.Parallel()
	keyring, err := encryption.NewKeyring(chain.Hash{}, chain.GeneratePrivateKey())
	require.NoError(t, err)
	requireBuilt := func(operation chain.Operation, err error) chain.Operation {
		require.NoError(t, err)
		return operation
	}
	encrypt := func(signer string, operation chain.Operation, memo string) chain.Operation {
		operation.Memo = memo
		require.NoError(t,
			keyring.Encrypt(signer, &operation, keyring.ListPublicKeys()[0], keyring.ListPublicKeys()[0]))
		return operation
	}
	buildTransfer := func(id, debit, credit string) chain.Operation {
		return chain.Operation{
			Kind: chain.KindTransfer, ID: id, CreatedAtMs: 1, Debit: debit, Credit: credit, Currency: "EUR", Amount: 9,
		}
	}
	hold := buildTransfer("h", "A/a", "B/b")
	hold.Kind, hold.ExpiresAtMs = chain.KindHold, 77
	hold = encrypt("A", hold, "invoice")
	legs := []chain.Operation{
		buildTransfer("l1", "A/a", "C/c"),
		encrypt("C", buildTransfer("l2", "C/c", "B/b"), "trade"),
	}
	block := &chain.CommittedBlock{Block: &chain.Block{
		Manifest: &chain.Manifest{Header: &chain.Header{Height: 3}},
		Batches: []*chain.Batch{
			{Signer: "A", Operations: []chain.Operation{hold, requireBuilt(chain.BuildGroup("g", 1, 2, legs))}},
			{Signer: "B", Operations: []chain.Operation{
				requireBuilt(
					chain.BuildAccept("a", 1, hold),
				), encrypt("B", requireBuilt(chain.BuildReject("r", 1, hold)), "closed"),
				encrypt("B", requireBuilt(chain.BuildReturn("t", 1, hold, 4)), "refund"),
			}},
		},
	}}
	for range 5 {
		block.Results = append(block.Results, chain.Result{Outcome: chain.OutcomeSettled})
	}
	entries := client.DecryptEntries(block, "B", keyring)
	var lines []string
	for _, e := range entries {
		lines = append(
			lines,
			fmt.Sprintf("%s %s %s:%s %s amount=%d held=%d until=%d memo=%s original=%s:%s group=%s:%s", e.Cursor,
				e.Kind, e.Signer, e.ID, e.Counterparty, e.Amount, e.HeldAmount, e.ExpiresAtMs, e.Memo, e.OriginalSigner,
				e.OriginalID, e.GroupSigner, e.GroupID),
		)
	}
	require.Equal(t, []string{
		"3-0-credit hold A:h A/a amount=0 held=9 until=77 memo=invoice original=: group=:",
		"3-1.2-credit transfer C:l2 C/c amount=9 held=0 until=0 memo=trade original=: group=A:g",
		"3-2-credit accept B:a A/a amount=9 held=9 until=77 memo=invoice original=A:h group=:",
		"3-3-credit reject B:r A/a amount=0 held=9 until=77 memo=closed original=A:h group=:",
		"3-4-debit return B:t A/a amount=-4 held=0 until=0 memo=refund original=A:h group=:",
	}, lines)
	require.Equal(t, "invoice", entries[4].OriginalDetails.Memo)
	for _, entry := range client.ListEntries(block, "B") {
		require.True(t, entry.HasUnreadableDetails)
		require.Empty(t, entry.Memo)
	}
}
