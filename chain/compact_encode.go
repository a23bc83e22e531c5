package chain

import (
	"encoding/hex"
	"strings"

	"github.com/wickerline/wickerline/internal/encoding/codec"
)

// A batch of version 2 has one entry per operation, which gives it as the difference from an earlier one, its base. The
// memos, details and payloads are apart from the entries, since the operations' digests already cover them.
// See journal/decisions/storage/compact-batches.md.

// The bits of an entry's form.
const (
	formKeyCount       = 0x03
	formAlias          = 0x04
	formCheckedThrough = 0x08
	formCurrency       = 0x10
	formSharedDetails  = 0x20
	formDistance       = 0x40
	formReserved       = 0x80
)

// The first byte of an identifier, unless it is the length of a text.
const (
	identifierUUID = 0x40 + iota
	identifierGenerated
	identifierDerived
	identifierOwnID
)

const (
	// sharedDetailsBytes of encrypted details depend only on the keys of the two parties.
	sharedDetailsBytes    = 32
	currencyLength        = 3
	uuidBytes             = 16
	generatedEntropyBytes = 10
	minEntryBytes         = 4
)

// buildInitialBase returns the base that precedes the first operation of a batch.
func buildInitialBase(signer string, deadlineMs int64) Operation {
	accountPrefix := signer + "/"
	return Operation{CreatedAtMs: deadlineMs, Debit: accountPrefix, Credit: accountPrefix}
}

// entryEncoder writes the two variable parts of a batch.
type entryEncoder struct{ entries, data codec.Writer }

// encodeEntries takes valid operations. The base of each is the latest that credits the same member.
func (e *entryEncoder) encodeEntries(batch *Batch) {
	initialBase := buildInitialBase(batch.Signer, batch.DeadlineMs)
	latestByPayee := map[string]int{}
	for index := range batch.Operations {
		operation := &batch.Operations[index]
		payee := GetAccountFirm(operation.Credit)
		baseIndex, isKnown := latestByPayee[payee]
		latestByPayee[payee] = index
		if !isKnown {
			baseIndex = index - 1
		}
		base := &initialBase
		if baseIndex >= 0 {
			base = &batch.Operations[baseIndex]
		}
		e.encodeEntry(operation, base, index-baseIndex)
	}
}

func selectForm(o, base *Operation, distance int) uint8 {
	selectBit := func(isSet bool, bit uint8) uint8 {
		if isSet {
			return bit
		}
		return 0
	}
	sharesDetails := len(base.EncryptedDetails) >= sharedDetailsBytes &&
		strings.HasPrefix(o.EncryptedDetails, base.EncryptedDetails[:sharedDetailsBytes])
	return uint8(o.Keys.CountKeys()) | selectBit(o.Alias.Key != "", formAlias) |
		selectBit(o.CheckedThroughMs != base.CheckedThroughMs, formCheckedThrough) |
		selectBit(o.Currency != "" && o.Currency != base.Currency, formCurrency) |
		selectBit(sharesDetails, formSharedDetails) | selectBit(distance > 1, formDistance)
}

func (e *entryEncoder) encodeEntry(o, base *Operation, distance int) {
	w, form := &e.entries, selectForm(o, base, distance)
	start := len(w.Buffer)
	w.PutUint8(uint8(o.Kind))
	w.PutUint8(form)
	if form&formDistance != 0 {
		w.PutUvarint(uint64(distance))
	}
	w.PutVarint(o.CreatedAtMs - base.CreatedAtMs)
	putIdentifier(w, o.ID, o.CreatedAtMs)
	if form&formCheckedThrough != 0 {
		w.PutVarint(o.CheckedThroughMs - o.CreatedAtMs)
	}
	if form&formAlias != 0 {
		putIdentifier(w, o.Alias.Key, o.CreatedAtMs)
		w.PutUint32(o.Alias.BlindingKeyPrefix)
	}
	for _, key := range o.Keys[:form&formKeyCount] {
		if key == o.ID {
			w.PutUint8(identifierOwnID)
		} else {
			putIdentifier(w, key, o.CreatedAtMs)
		}
	}
	e.encodeKindFields(o, base, form)
	if o.EncryptedDetails != "" {
		w.Buffer[start] |= flagEncrypted
	}
	encodeFlaggedFields(w, o, start)
}

func (e *entryEncoder) encodeKindFields(o, base *Operation, form uint8) {
	w, layout := &e.entries, &kindLayouts[o.Kind]
	if layout.debit {
		putAccount(w, o.Debit, base.Debit)
	}
	if layout.credit {
		putAccount(w, o.Credit, base.Credit)
	}
	if form&formCurrency != 0 {
		w.PutFixed(aliasBytes(o.Currency))
	}
	if layout.amount {
		w.PutUvarint(uint64(o.Amount))
	}
	if form&formSharedDetails != 0 {
		e.putData(o.EncryptedDetails[sharedDetailsBytes:])
	} else if layout.memo {
		e.putData(o.Memo + o.EncryptedDetails) // One of them is empty.
	}
	if layout.expiry {
		w.PutVarint(o.ExpiresAtMs - o.CreatedAtMs)
	}
	if layout.maxPayloadBytes > 0 {
		e.putData(o.Payload)
	}
}

func (e *entryEncoder) putData(text string) {
	e.entries.PutUvarint(uint64(len(text)))
	e.data.PutFixed(aliasBytes(text))
}

func putAccount(w *codec.Writer, account, baseAccount string) {
	length := 0
	for length < min(len(account), len(baseAccount)) && account[length] == baseAccount[length] {
		length++
	}
	w.PutUint8(uint8(length))
	w.PutString8(account[length:])
}

func putIdentifier(w *codec.Writer, identifier string, createdAtMs int64) {
	putDigits := func(form uint8, parts ...string) {
		w.PutUint8(form)
		for _, digits := range parts {
			w.Buffer, _ = hex.AppendDecode(w.Buffer, aliasBytes(digits)) // The caller has checked the digits.
		}
	}
	switch idTimeMs, isGenerated := ParseGeneratedID(identifier); {
	case isLowerCaseUUID(identifier):
		putDigits(identifierUUID, identifier[:8], identifier[9:13], identifier[14:18], identifier[19:23], identifier[24:])
	case isGenerated && idTimeMs == createdAtMs:
		putDigits(identifierGenerated, identifier[generatedIDTimeEnd+1:]+"0")
	case IsDerivedKey(identifier) && isLowerHex(identifier[len(DerivedKeyPrefix):]):
		putDigits(identifierDerived, identifier[len(DerivedKeyPrefix):])
	default:
		w.PutString8(identifier)
	}
}
