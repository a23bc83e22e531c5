package chain

import (
	"encoding/binary"

	"github.com/wickerline/wickerline/internal/encoding/codec"
)

const (
	// typicalTextBytes is what the ID, the accounts and the details of a private transfer take in an entryDecoder.
	typicalTextBytes = 160
	// maxTextChunkBytes is the largest size class of Go's allocator.
	maxTextChunkBytes = 32 << 10
)

// entryDecoder reads the entries of a batch of version 2.
type entryDecoder struct {
	entries *codec.Reader
	// data is what remains of the batch's memos, details and payloads.
	data []byte
	// text is the unused part of the memory for the strings that the batch does not hold in one piece.
	text []byte
	// remainingCount includes the current entry.
	remainingCount int
}

// decodeEntries fills the zero operations of batch, and validates them.
func (d *entryDecoder) decodeEntries(batch *Batch) {
	r, operations := d.entries, batch.Operations
	initialBase := buildInitialBase(batch.Signer, batch.DeadlineMs)
	for index := 0; index < len(operations) && r.GetError() == nil; index++ {
		d.remainingCount = len(operations) - index
		kind, form, distance := r.ReadUint8(), r.ReadUint8(), 1
		if form&formDistance != 0 {
			distance = r.ReadLength(index + 1)
		}
		if distance == 0 || form&formReserved != 0 || form&formKeyCount > MaxIdempotencyKeys {
			r.Fail("entry %d has the form %#02x and the distance %d to its base", index, form, distance)
			return
		}
		base := &initialBase
		if distance <= index {
			base = &operations[index-distance]
		}
		operation := &operations[index]
		operation.Kind = Kind(kind &^ allFlags)
		d.decodeIdentity(operation, base, form)
		d.decodeKindFields(operation, base, form)
		if form&formSharedDetails != 0 && (kind&flagEncrypted == 0 || !operation.Kind.HasMemo()) {
			r.Fail("entry %d shares the encrypted details of its base, and has none", index)
		}
		decodeFlaggedFields(r, operation, kind)
		if err := operation.Validate(); err != nil {
			r.Fail("%v", err)
		}
	}
	if len(d.data) > 0 {
		r.Fail("the entries leave %d bytes of data unused", len(d.data))
	}
}

func (d *entryDecoder) decodeIdentity(o, base *Operation, form uint8) {
	r := d.entries
	o.CreatedAtMs = base.CreatedAtMs + r.ReadVarint()
	o.ID = d.readIdentifier(o)
	o.CheckedThroughMs = base.CheckedThroughMs
	if form&formCheckedThrough != 0 {
		o.CheckedThroughMs = o.CreatedAtMs + r.ReadVarint()
	}
	if form&formAlias != 0 {
		o.Alias = IDAlias{Key: d.readIdentifier(o), BlindingKeyPrefix: r.ReadUint32()}
	}
	for index := range form & formKeyCount {
		o.Keys[index] = d.readIdentifier(o)
	}
}

// decodeKindFields leaves encrypted details in Memo.
func (d *entryDecoder) decodeKindFields(o, base *Operation, form uint8) {
	r, layout := d.entries, &kindLayouts[o.Kind]
	if layout.debit {
		o.Debit = d.readAccount(base.Debit)
	}
	if layout.credit {
		o.Credit = d.readAccount(base.Credit)
	}
	if form&formCurrency != 0 {
		o.Currency = aliasString(r.ReadFixed(currencyLength))
	} else if layout.currency {
		o.Currency = base.Currency
	}
	if layout.amount {
		o.Amount = int64(r.ReadUvarint())
	}
	if layout.memo && form&formSharedDetails != 0 {
		o.Memo = d.extendPrefix(base.EncryptedDetails, sharedDetailsBytes, d.readData())
	} else if layout.memo {
		o.Memo = aliasString(d.readData())
	}
	if layout.expiry {
		o.ExpiresAtMs = o.CreatedAtMs + r.ReadVarint()
	}
	if layout.maxPayloadBytes > 0 {
		o.Payload = aliasString(d.readData())
	}
}

func (d *entryDecoder) readData() []byte {
	field := d.data[:d.entries.ReadLength(len(d.data))]
	d.data = d.data[len(field):]
	return field
}

func (d *entryDecoder) readAccount(baseAccount string) string {
	prefixLength := int(d.entries.ReadUint8())
	return d.extendPrefix(baseAccount, prefixLength, d.entries.ReadBytes8())
}

// extendPrefix returns the first prefixLength bytes of baseText, followed by suffix.
func (d *entryDecoder) extendPrefix(baseText string, prefixLength int, suffix []byte) string {
	switch {
	case prefixLength > len(baseText):
		d.entries.Fail("entry takes %d bytes of a field of its base, which has %d", prefixLength, len(baseText))
		return ""
	case len(suffix) == 0:
		return baseText[:prefixLength]
	}
	text := d.allocateText(prefixLength + len(suffix))
	copy(text, baseText[:prefixLength])
	copy(text[prefixLength:], suffix)
	return aliasString(text)
}

func (d *entryDecoder) allocateText(length int) []byte {
	if length > len(d.text) {
		// The data bounds the estimate, so that entries without details cannot claim much memory.
		estimate := min(d.remainingCount*typicalTextBytes, d.remainingCount*typicalTextBytes/2+len(d.data))
		d.text = make([]byte, max(length, min(estimate, maxTextChunkBytes)))
	}
	text := d.text[:length]
	d.text = d.text[length:]
	return text
}

// readIdentifier reads the ID, a key or the alias of o. It fails for an empty one.
func (d *entryDecoder) readIdentifier(o *Operation) string {
	r := d.entries
	var value [uuidBytes]byte
	switch form := r.ReadUint8(); {
	case form >= 1 && form <= MaxIDLength:
		return aliasString(r.ReadFixed(int(form)))
	case form == identifierUUID:
		r.ReadInto(value[:])
		return formatUUID((*[MaxIDLength]byte)(d.allocateText(MaxIDLength)), &value)
	case form == identifierGenerated && o.CreatedAtMs>>generatedTimeBits == 0:
		r.ReadInto(value[:generatedEntropyBytes])
		return formatGeneratedID((*[MaxIDLength]byte)(d.allocateText(MaxIDLength)), o.CreatedAtMs, &value)
	case form == identifierDerived:
		r.ReadInto(value[:])
		text := d.allocateText(MaxIDLength)
		putHexDigits(text[copy(text, DerivedKeyPrefix):], value[:])
		return aliasString(text)
	case form == identifierOwnID && o.ID != "":
		return o.ID
	default:
		r.Fail("identifier form %#02x is not valid here", form)
		return ""
	}
}

// putHexDigits writes the lower-case digits of value, whose length is a multiple of 4. It takes a third of the time of
// hex.Encode.
func putHexDigits(text, value []byte) {
	for ; len(value) >= 4; text, value = text[8:], value[4:] {
		nibbles := uint64(binary.BigEndian.Uint32(value))
		nibbles = (nibbles | nibbles<<16) & 0x0000ffff0000ffff
		nibbles = (nibbles | nibbles<<8) & 0x00ff00ff00ff00ff
		nibbles = (nibbles | nibbles<<4) & 0x0f0f0f0f0f0f0f0f
		const eachByte = 0x0101010101010101
		isLetter := (nibbles + 6*eachByte) >> 4 & eachByte
		binary.BigEndian.PutUint64(text, nibbles+'0'*eachByte+isLetter*('a'-'0'-10))
	}
}

func formatUUID(text *[MaxIDLength]byte, value *[uuidBytes]byte) string {
	var digits [2 * uuidBytes]byte
	putHexDigits(digits[:], value[:])
	*(*[8]byte)(text[0:]) = [8]byte(digits[0:])
	*(*[4]byte)(text[9:]) = [4]byte(digits[8:])
	*(*[4]byte)(text[14:]) = [4]byte(digits[12:])
	*(*[4]byte)(text[19:]) = [4]byte(digits[16:])
	*(*[12]byte)(text[24:]) = [12]byte(digits[20:])
	text[8], text[13], text[18], text[23] = '-', '-', '-', '-'
	return aliasString(text[:])
}

// formatGeneratedID takes a time of generatedTimeBits, and the first 76 bits of entropy.
func formatGeneratedID(text *[MaxIDLength]byte, createdAtMs int64, entropy *[uuidBytes]byte) string {
	var timeBytes [8]byte
	var digits [2 * uuidBytes]byte
	binary.BigEndian.PutUint64(timeBytes[:], uint64(createdAtMs)<<(64-generatedTimeBits))
	putHexDigits(text[copy(text[:], generatedIDPrefix):], timeBytes[:])
	text[generatedIDTimeEnd] = '.'
	putHexDigits(digits[:], entropy[:])
	copy(text[generatedIDTimeEnd+1:], digits[:])
	return aliasString(text[:generatedIDLength])
}
