package importer

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/history"
)

// A pacs.028 names a return without an RtrId only by its message and its original. If that message has another return of
// the same payment, an index that has just one of the two would take it for the only one. So a cancel of a marker
// precedes both.

// deriveSiblingMarker returns the lookup key of that marker.
func deriveSiblingMarker(messageID, originalPayer, originalID string) string {
	return chain.DeriveKey("sibling returns", messageID+"\x00"+originalPayer+"\x00"+originalID)
}

// planSiblingMarker adds the marker of i to siblingMarkers if it is a return that needs one, and the index lacks it.
func (v *fileValidator) planSiblingMarker(i *instruction, index *history.Index) error {
	if i.original == nil {
		return nil
	}
	marker := deriveSiblingMarker(i.Operation.Details.GetText("MsgId"), i.original.GetPayer(), i.original.ID)
	hasSibling := v.identifiers.addIdentifier(i.Line, marker) != 0
	lacksIDKey := marker + " without RtrId"
	if i.Operation.ID == i.deriveReturnID() {
		v.identifiers.addIdentifier(i.Line, lacksIDKey)
	}
	if !hasSibling || v.identifiers.lines[hashIdentifier(lacksIDKey)] == 0 ||
		v.identifiers.addIdentifier(i.Line, marker+" is planned") != 0 {
		return nil
	}
	uses, err := resolver{index, v.scheme}.findUses(marker, endOfHistory)
	if len(uses) == 0 {
		v.siblingMarkers = append(v.siblingMarkers, marker)
	}
	return err
}

// cancelSiblingMarkers must precede the submission of the file's returns.
func (f *File) cancelSiblingMarkers(ctx context.Context) error {
	if len(f.siblingMarkers) == 0 {
		return nil
	}
	cancels, ctx := errgroup.WithContext(ctx)
	cancels.SetLimit(maxBindings)
	for _, marker := range f.siblingMarkers {
		cancels.Go(func() error {
			_, err := f.importer.config.Client.Submit(ctx, client.Operation{
				Kind: chain.KindCancel, ID: f.scheme.BlindKey(marker), CreatedAtMs: f.blockTimeMs,
				CheckedThroughMs: f.checkedThroughMs,
			})
			return err
		})
	}
	if err := cancels.Wait(); err != nil {
		return fmt.Errorf("mark the message as having several returns of one payment: %w", err)
	}
	return nil
}
