package api

import (
	"cmp"
	"context"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

// One ListEntries call ends after the entry or block that reaches one of these limits.
const (
	defaultEntryPageSize = 100
	maxEntryPageSize     = 1000
	maxEntryPageBytes    = 2 << 20
	maxEntryScanTime     = 100 * time.Millisecond

	// maxEntryWait leaves half of ioTimeout for the response.
	maxEntryWait = ioTimeout / 2
)

// entryPage builds the response to one request.
type entryPage struct {
	request  *apiv1.ListEntriesRequest
	response *apiv1.ListEntriesResponse
	// cursor follows the last entry or block that the page covers.
	cursor    chain.Cursor
	byteCount int
	// receiptPosition is that of the last receipt in the response.
	receiptPosition chain.Position
}

func (p *entryPage) isFull() bool {
	limit := min(cmp.Or(p.request.GetLimit(), defaultEntryPageSize), maxEntryPageSize)
	return len(p.response.Entries) >= int(limit) || p.byteCount >= maxEntryPageBytes
}

func (p *entryPage) addBlock(block *chain.CommittedBlock) {
	block.VisitEntries(p.request.GetFirm(), func(entry chain.Entry, operation *chain.Operation) {
		isSelected := !p.request.GetIncomingOnly() || entry.Cursor.Side == chain.SideCredit && entry.Currency != "" &&
			entry.Kind != chain.KindOpenAccount
		if !isSelected || p.isFull() || !entry.Cursor.IsAfter(p.cursor) {
			return
		}
		position := chain.Position{Height: entry.Cursor.Height, Index: entry.Cursor.Index}
		if position != p.receiptPosition {
			receipt := codec.Encode(block.BuildReceipt(position.Index))
			p.response.Receipts, p.receiptPosition = append(p.response.Receipts, receipt), position
			p.byteCount += len(receipt)
		}
		message := convertEntry(entry, *operation)
		message.ReceiptIndex = uint32(len(p.response.Receipts) - 1)
		p.response.Entries, p.cursor = append(p.response.Entries, message), entry.Cursor
		p.byteCount += len(message.Operation)
	})
	if !p.isFull() {
		p.cursor = chain.Cursor{Height: block.Header.Height}
	}
	p.response.TimeMs = block.Header.TimeMs
}

func convertEntry(entry chain.Entry, operation chain.Operation) *apiv1.Entry {
	operation = operation.GetContent()
	return &apiv1.Entry{
		Cursor: entry.Cursor.String(), TimeMs: entry.TimeMs, Kind: entry.Kind.String(), Account: entry.Account,
		Counterparty: entry.Counterparty, Currency: entry.Currency, Amount: entry.Amount, Signer: entry.Signer,
		Id: entry.ID, Memo: entry.Memo, HeldAmount: entry.HeldAmount, ExpiresAtMs: entry.ExpiresAtMs,
		OriginalSigner: entry.OriginalSigner, OriginalId: entry.OriginalID, GroupSigner: entry.GroupSigner,
		GroupId: entry.GroupID, Operation: codec.Encode(&operation),
	}
}

// ListEntries implements the RPC.
func (s *Server) ListEntries(
	ctx context.Context, request *apiv1.ListEntriesRequest,
) (*apiv1.ListEntriesResponse, error) {
	cursor, err := chain.ParseCursor(cmp.Or(request.GetAfter(), "0"))
	if err = cmp.Or(chain.ValidateName("firm", request.GetFirm()), err); err != nil {
		return nil, newRefusalError(codeMalformed, "%v", err)
	}
	if err := s.admitRead(ctx, cursor.Height); err != nil {
		return nil, markIfBlockPruned(s, err, cursor.GetNextHeight())
	}
	if err := s.admitStateRead(ctx, request); err != nil {
		return nil, err
	}
	page := &entryPage{request: request, response: new(apiv1.ListEntriesResponse), cursor: cursor}
	timeout := time.After(min(time.Duration(request.GetWaitMs())*time.Millisecond, maxEntryWait))
	for hasNewBlock := true; hasNewBlock; {
		if err := s.scanEntries(ctx, page); err != nil {
			return nil, err
		}
		hasNewBlock = len(page.response.Entries) == 0 && !page.response.HasMore &&
			s.waitForHeight(ctx, page.cursor.GetNextHeight(), timeout) == nil
	}
	page.response.Next = page.cursor.String()
	return page.response, nil
}

// scanEntries adds the committed blocks after the page's cursor, until it reaches a limit.
func (s *Server) scanEntries(ctx context.Context, page *entryPage) error {
	endRead, err := s.reads.beginLargeRead(ctx)
	if err != nil {
		return err
	}
	defer endRead()
	start, height := time.Now(), s.backend.Ledger.GetHeight()
	for page.cursor.GetNextHeight() <= height && !page.isFull() && time.Since(start) < maxEntryScanTime {
		block, refusal := s.readBlock(ctx, page.cursor.GetNextHeight())
		if refusal != nil {
			return convertRefusal(refusal)
		}
		page.addBlock(block)
	}
	page.response.HasMore = page.cursor.GetNextHeight() <= height
	if len(page.response.Entries) > 0 { // Before endRead, which ends an unused reservation.
		s.reads.memory.recordResponse(getCaller(ctx), page.response)
	}
	return nil
}
