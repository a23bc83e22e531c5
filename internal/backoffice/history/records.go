package history

import (
	"encoding/binary"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/encoding/codec"
)

// The first byte of each key, with the rest of the key and the value. Numbers are big-endian. The keys of
// prefixUseKey, prefixLinkedUse and prefixReceived are those of btree.Batch.PutHashed, and those of prefixEntry of
// PutDeferred.
const (
	prefixState         = 's' // Nothing: State as JSON.
	prefixAccount       = 'a' // Name: the latest balance and the currency.
	prefixEntry         = 'e' // Account name, 0, cursor: the Entry.
	prefixBlockTime     = 't' // Block time: the height, for blocks with entries.
	prefixFlows         = 'f' // Block time, account name: the flows of that block, from that account on.
	prefixHold          = 'h' // Account name, 0, expiry, signer, 0, ID, 0, cursor: the time and kind of a hold's event.
	prefixLongHold      = 'H' // Account name, 0, level, and the rest of a key of prefixHold: its value.
	prefixOpening       = 'b' // Cursor: the Entry of a hold that was open at the snapshot at which the index starts.
	prefixUse           = 'w' // Cursor: the Use.
	prefixUseKey        = 'v' // Hash of a lookup key, cursor of a Use: nothing.
	prefixLinkedUse     = 'x' // Second key of a precondition, cursor of a Use: nothing.
	prefixUnlinkedUse   = 'y' // Hash of the accounts, amount, cursor of a Use whose TxId is unknown: nothing.
	prefixUnreadableUse = 'z' // Hash of the accounts, amount, cursor of a Use with unreadable details: nothing.
	prefixBlindedUse    = 'k' // Hash of the accounts, amount, block time, cursor of a Use with an unknown key: nothing.
	prefixReceived      = 'i' // Hash of a reference, cursor: the account of a Received.
	prefixReturn        = 'R' // Hash of a reference, cursor: the account of a sent or received return.
	prefixOpaque        = 'u' // Block time or expiry, cursor of a Received: 1 if it is unreadable, else 0, and the account.
	prefixOpaqueOfPayer = 'U' // Payer's account name, 0, and the rest of a key of prefixOpaque: its value.
	prefixEvent         = 'd' // Block time or expiry, cursor: the EventKind and the account.
	prefixJournal       = 'q' // The key of a record of an import journal: its value.
	prefixProof         = 'p' // Height: the proof.Excerpt.
	prefixEpoch         = 'c' // Epoch number: the epoch change.
)

func buildNumberKey[T int64 | uint64](prefix byte, number T) []byte {
	return binary.BigEndian.AppendUint64([]byte{prefix}, uint64(number))
}

func buildAccountKey(account string) []byte { return append([]byte{prefixAccount}, account...) }

func encodeAccount(account client.Account) []byte {
	return append(binary.BigEndian.AppendUint64(nil, uint64(account.Balance)), account.Currency...)
}

func decodeAccount(name string, value []byte) client.Account {
	r := codec.NewReader(value)
	return client.Account{Name: name, Balance: r.ReadInt64(), Currency: string(r.ReadFixed(r.CountRemainingBytes()))}
}

const cursorBytes = 8 + 4 + 2 + 1

func appendCursor(key []byte, cursor client.Cursor) []byte {
	key = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(key, cursor.Height), uint32(cursor.Index))
	return append(binary.BigEndian.AppendUint16(key, uint16(cursor.Leg)), byte(cursor.Side))
}

// decodeCursor reads the cursor with which key ends.
func decodeCursor(key []byte) client.Cursor {
	r := codec.NewReader(key[max(len(key)-cursorBytes, 0):])
	return client.Cursor{
		Height: r.ReadUint64(), Index: int(r.ReadUint32()), Leg: int(r.ReadUint16()), Side: client.Side(r.ReadUint8()),
	}
}

func buildAccountPrefix(prefix byte, account string) []byte {
	return append(append(append(make([]byte, 0, 2+len(account)+cursorBytes), prefix), account...), 0)
}

func buildEntryKey(account string, cursor client.Cursor) []byte {
	return appendCursor(buildAccountPrefix(prefixEntry, account), cursor)
}

// buildHeightKey returns a key that precedes account's entries at height and follows all earlier ones.
func buildHeightKey(account string, height uint64) []byte {
	return buildEntryKey(account, client.Cursor{Height: height})
}

// The flags that say which optional fields follow in an entry.
const (
	hasHold = 1 << iota
	hasOriginal
	hasGroup
	hasUnreadableDetails
	hasDetails
	hasOriginalDetails
)

func encodeEntry(entry *Entry) ([]byte, error) {
	w := &codec.Writer{
		Buffer: make([]byte, 0, 48+len(entry.Counterparty)+len(entry.Signer)+len(entry.ID)+len(entry.Memo)),
	}
	w.PutInt64(entry.TimeMs)
	w.PutUint8(uint8(entry.Kind))
	w.PutInt64(entry.Amount)
	w.PutInt64(entry.Balance)
	w.PutString8(entry.Currency)
	w.PutString8(entry.Counterparty)
	w.PutString8(entry.Signer)
	w.PutString8(entry.ID)
	w.PutString16(entry.Memo)
	flagsOffset := len(w.Buffer)
	w.PutUint8(0)
	setFlag := func(flag byte, isSet bool) bool {
		if isSet {
			w.Buffer[flagsOffset] |= flag
		}
		return isSet
	}
	if setFlag(hasHold, entry.HeldAmount != 0) {
		w.PutInt64(entry.HeldAmount)
		w.PutInt64(entry.ExpiresAtMs)
	}
	if setFlag(hasOriginal, entry.OriginalID != "") {
		w.PutString8(entry.OriginalSigner)
		w.PutString8(entry.OriginalID)
	}
	if setFlag(hasGroup, entry.GroupID != "") {
		w.PutString8(entry.GroupSigner)
		w.PutString8(entry.GroupID)
	}
	setFlag(hasUnreadableDetails, entry.HasUnreadableDetails)
	putDetails := func(details *chain.Details) error {
		encoded, err := details.Encode()
		w.PutBytes32(encoded)
		return err
	}
	var err error
	if setFlag(hasDetails, entry.Details != nil) {
		err = putDetails(&chain.Details{Elements: entry.Details.Elements}) // Its memo is the entry's.
	}
	if setFlag(hasOriginalDetails, entry.OriginalDetails != nil) && err == nil {
		err = putDetails(entry.OriginalDetails)
	}
	return w.Buffer, err
}

// readEntryFields reads the fields that format versions 1 and 2 share.
func readEntryFields(r *codec.Reader, account string, cursor client.Cursor) *Entry {
	entry := &Entry{Entry: client.Entry{Account: account, Cursor: cursor}}
	entry.TimeMs, entry.Kind = r.ReadInt64(), client.Kind(r.ReadUint8())
	entry.Amount, entry.Balance, entry.Currency = r.ReadInt64(), r.ReadInt64(), r.ReadString8()
	entry.Counterparty, entry.Signer = r.ReadString8(), r.ReadString8()
	entry.ID, entry.Memo = r.ReadString8(), r.ReadString16()
	if cursor.Side != client.SideDebit && cursor.Side != client.SideCredit {
		r.Fail("side %d is unknown", cursor.Side)
	}
	return entry
}

// hasZeroAmount reports whether an encoded entry books nothing, as a hold or a message.
func hasZeroAmount(value []byte) bool {
	const amountOffset = 8 + 1
	return len(value) >= amountOffset+8 && binary.BigEndian.Uint64(value[amountOffset:]) == 0
}

// decodeEntry skips the details, which take most of its time, unless needsDetails is set.
func decodeEntry(account string, key, value []byte, needsDetails bool) (*Entry, error) {
	r := codec.NewReader(value)
	entry, flags := readEntryFields(r, account, decodeCursor(key)), r.ReadUint8()
	if flags&hasHold != 0 {
		entry.HeldAmount, entry.ExpiresAtMs = r.ReadInt64(), r.ReadInt64()
	}
	if flags&hasOriginal != 0 {
		entry.OriginalSigner, entry.OriginalID = r.ReadString8(), r.ReadString8()
	}
	if flags&hasGroup != 0 {
		entry.GroupSigner, entry.GroupID = r.ReadString8(), r.ReadString8()
	}
	if flags&hasHold != 0 && entry.HeldAmount == 0 || flags&hasOriginal != 0 && entry.OriginalID == "" ||
		flags&hasGroup != 0 && entry.GroupID == "" {
		r.Fail("flags %#x announce a section that is empty", flags)
	}
	entry.HasUnreadableDetails = flags&hasUnreadableDetails != 0
	readDetails := func(flag byte) (details *chain.Details) {
		if flags&flag == 0 {
			return nil
		}
		if encoded := r.ReadBytes32(); needsDetails {
			var err error
			if details, err = chain.DecodeDetails(encoded); err != nil {
				r.Fail("%v", err)
			}
		}
		return details
	}
	entry.Details, entry.OriginalDetails = readDetails(hasDetails), readDetails(hasOriginalDetails)
	if entry.Details != nil {
		entry.Details.Memo = entry.Memo
	}
	if err := r.Finish(); err != nil {
		return nil, newDamageError("an entry of %s has a %v", account, err)
	}
	return entry, nil
}

// flow is a sum of one block's payments from another firm or, if negative, to it.
type flow struct {
	firm, currency string
	count          int
	amount         int64
}

func (f flow) EncodeTo(w *codec.Writer) {
	w.PutString8(f.firm)
	w.PutString8(f.currency)
	w.PutUint32(uint32(f.count))
	w.PutInt64(f.amount)
}

func decodeFlows(value []byte) ([]flow, error) {
	return codec.Decode(value, func(r *codec.Reader) []flow {
		return codec.ReadList(r, 1, func(r *codec.Reader) flow {
			return flow{r.ReadString8(), r.ReadString8(), int(r.ReadUint32()), r.ReadInt64()}
		})
	})
}
