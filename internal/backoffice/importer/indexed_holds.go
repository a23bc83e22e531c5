package importer

import (
	"context"
	"fmt"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/internal/backoffice/original"
)

// FindHold returns the latest hold of payer with id, from or to the firm, as an answer or a return embeds it. A hold
// can outlast its block at the validators, and the index keeps its proof.
func (m *Importer) FindHold(ctx context.Context, payer, id string) (client.Operation, error) {
	defer m.RetainIndex()()
	search, err := m.FindPayments(ctx, id, Options{})
	if err != nil {
		return client.Operation{}, err
	}
	index := slices.IndexFunc(search.Payments, func(found FoundPayment) bool {
		return found.Entry.Signer == payer && found.Entry.ID == id
	})
	if index < 0 || search.Payments[index].Entry.Kind != chain.KindHold {
		return client.Operation{}, fmt.Errorf("the index has no hold %q of %s", id, payer)
	}
	return m.loadIndexedHold(ctx, getPosition(search.Payments[index].Entry.Cursor))
}

// loadIndexedHold returns an error that matches history.ErrNoProof if the index lacks the hold at position.
func (m *Importer) loadIndexedHold(ctx context.Context, position client.Position) (client.Operation, error) {
	var opening *client.Receipt
	err := m.UseLookups(ctx, position.Height, func(index *history.Index) (err error) {
		opening, err = index.GetReceipt(client.Cursor{Height: position.Height, Index: position.Index})
		return err
	})
	if err != nil {
		return client.Operation{}, err
	}
	hold := opening.Operation.GetContent()
	return hold, original.ProvePublicMemo(ctx, m.config.Client, m.config.Verifier, opening, &hold)
}
