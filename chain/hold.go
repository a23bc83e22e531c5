package chain

import (
	"fmt"
	"strings"

	"github.com/wickerline/wickerline/internal/encoding/codec"
)

// UnlistedHoldsKey is the record that counts the open holds from before protocol 3, which are in no HoldList.
const UnlistedHoldsKey = "hold-unlisted"

// Hold is the record of an open or an expired hold.
type Hold struct {
	ID                       string
	CreatedAtMs, ExpiresAtMs int64
	Debit, Credit, Currency  string
	Amount                   int64
	// Position and Digest identify the operation, which has the details and which an answer embeds.
	Position Position
	Digest   Hash
}

// EncodeTo appends the record.
func (h Hold) EncodeTo(w *codec.Writer) {
	w.PutString8(h.ID)
	w.PutInt64(h.CreatedAtMs)
	w.PutInt64(h.ExpiresAtMs)
	w.PutString8(h.Debit)
	w.PutString8(h.Credit)
	w.PutString8(h.Currency)
	w.PutInt64(h.Amount)
	w.PutUint64(h.Position.Height)
	w.PutUint32(uint32(h.Position.Index))
	h.Digest.EncodeTo(w)
}

// DecodeHold decodes the value of a record in a HoldList of a ledger or of a verified proof.
func DecodeHold(value string) Hold {
	r := codec.NewReader(aliasBytes(value))
	return Hold{
		ID: r.ReadString8(), CreatedAtMs: r.ReadInt64(), ExpiresAtMs: r.ReadInt64(),
		Debit: r.ReadString8(), Credit: r.ReadString8(), Currency: r.ReadString8(), Amount: r.ReadInt64(),
		Position: Position{Height: r.ReadUint64(), Index: int(r.ReadUint32())}, Digest: ReadHash(r),
	}
}

// BuildEntry returns the entry that opened side of the hold, without its block time, memo and details.
func (h Hold) BuildEntry(side Side) Entry {
	entry := Entry{
		Cursor: Cursor{Height: h.Position.Height, Index: h.Position.Index, Side: side}, Kind: KindHold,
		Account: h.Debit, Counterparty: h.Credit, Currency: h.Currency, Signer: GetAccountFirm(h.Debit), ID: h.ID,
		HeldAmount: -h.Amount, ExpiresAtMs: h.ExpiresAtMs,
	}
	if side == SideCredit {
		entry.Account, entry.Counterparty = h.Credit, h.Debit
		entry.HeldAmount = h.Amount
	}
	return entry
}

// HoldList names the open or the expired holds of which Firm is the payer or, with IsIncoming, the payee.
type HoldList struct {
	Firm                  string
	IsIncoming, IsExpired bool
}

// GetPrefix returns the start of the keys of the list's records.
func (l HoldList) GetPrefix() string {
	state := "hold"
	if l.IsExpired {
		state = "expired"
	}
	if l.IsIncoming {
		return state + "-in/" + l.Firm + "/"
	}
	return state + "-out/" + l.Firm + "/"
}

// GetSuffix returns the rest of the key of hold. Open holds are in order of payer and ID. Expired ones are in order of
// expiry, in which the ledger releases them, so a new record always comes last.
func (l HoldList) GetSuffix(hold Hold) string {
	switch {
	case l.IsExpired:
		return getTimeSuffix(hold.ExpiresAtMs, hold.Digest)
	case l.IsIncoming:
		return GetAccountFirm(hold.Debit) + "/" + hold.ID
	}
	return hold.ID
}

// GetKey returns the key of the record of hold.
func (l HoldList) GetKey(hold Hold) string { return l.GetPrefix() + l.GetSuffix(hold) }

// GetOmissionKey returns the key of the record that says whether the list lacks any hold.
func (l HoldList) GetOmissionKey() string {
	if l.IsExpired {
		return GetFloorKey(l.GetPrefix())
	}
	return UnlistedHoldsKey
}

// HoldPage is the first holds of a HoldList after a suffix, with no record left out.
type HoldPage struct {
	Holds []Hold
	// IsLast means that the list has no further hold. Otherwise Holds is not empty.
	IsLast bool
	// MayOmitHolds means that holds from before protocol 3 are still open somewhere in the ledger, or that the ledger
	// has dropped expired holds that follow the suffix.
	MayOmitHolds bool
}

// VerifyHoldPage returns the first holds of list whose suffixes follow after, in the state after header's block. The
// caller verifies that header is certified, recent and of protocol 3 or later.
func VerifyHoldPage(header *Header, list HoldList, after string, proof []byte) (HoldPage, error) {
	r := newStateProofReader(header, proof)
	prefix := list.GetPrefix()
	start, end := GetNameRange(prefix, prefix+after)
	records, isLast := r.readPage(r.roots.Records, start, end)
	omission, hasOmission := r.readRecord(list.GetOmissionKey())
	if err := r.finishProof(header); err != nil {
		return HoldPage{}, fmt.Errorf("list %s: %w", strings.TrimSuffix(prefix, "/"), err)
	}
	page := HoldPage{IsLast: isLast, MayOmitHolds: hasOmission && (!list.IsExpired || omission > after)}
	for _, record := range records {
		page.Holds = append(page.Holds, DecodeHold(record.Value))
	}
	return page, nil
}
