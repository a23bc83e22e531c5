package audit

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// This file implements the encodings of docs/reference/formats.md and docs/reference/payment-formats.md.

type hash = [sha256.Size]byte

const (
	kindTransfer       = 1
	kindCancel         = 2
	kindOpenAccount    = 3
	kindIssue          = 5
	kindRedeem         = 6
	kindGovern         = 7
	kindHold           = 8
	kindAccept         = 9
	kindReject         = 10
	kindReturn         = 11
	kindGroup          = 12
	kindRequireHolds   = 13
	kindAllowTransfers = 14
	kindWithdraw       = 15
	kindMessage        = 17

	flagEncrypted    = 0x80
	flagApprovals    = 0x40
	flagPrecondition = 0x20

	prefixAlias          = 0x1d
	prefixCheckedThrough = 0x1e
	prefixKeys           = 0x1f

	outcomeSettled    = 1
	outcomeRejected   = 2
	outcomeCancelled  = 3
	outcomeConflict   = 4
	outcomeRefused    = 5
	outcomeHoldOpened = 7
	outcomeDuplicate  = 8

	resultFormExecuted = 0
	resultFormPosition = 1
	resultFormOriginal = 2
	resultFormRefusal  = 3

	reasonInsufficientFunds     = 1
	reasonUnknownDebitAccount   = 2
	reasonUnknownCreditAccount  = 3
	reasonCurrencyMismatch      = 4
	reasonNotAuthorized         = 5
	reasonSameAccount           = 6
	reasonInvalidChange         = 12
	reasonInsufficientApproval  = 13
	reasonCreatedTooLongAgo     = 16
	reasonHoldRequired          = 32
	reasonHoldNotOpen           = 33
	reasonExpired               = 35
	reasonUnknownOriginal       = 36
	reasonReturnExceedsOriginal = 37
	reasonReturnLimit           = 38
	reasonLegIDUsed             = 39
	reasonLegTooOld             = 40
	reasonKeyLimitExceeded      = 41
	reasonApprovalRequired      = 42
	reasonInvalidApproval       = 43
	reasonHoldAccepted          = 44
	reasonHoldRejected          = 45
	reasonWithdrawn             = 46
	reasonDailyLimitExceeded    = 47
	reasonPreconditionFailed    = 48
	reasonHistoryNotChecked     = 49
	reasonIDTimeMismatch        = 50
	reasonObsoleteForm          = 51
	reasonChangeApplied         = 52
	reasonPayerSuspended        = 55
	reasonPayeeSuspended        = 56
	reasonAccountNotPermitted   = 57

	stepPrecommit = 3
)

// operation is an operation together with the signer of its batch.
type operation struct {
	Signer, ID                       string
	Kind                             uint8
	CreatedAtMs, ExpiresAtMs, Amount int64
	Debit, Credit, Currency, Memo    string
	IsEncrypted                      bool   // Memo holds encrypted details.
	Payload                          string // A governance change, an original or the legs.
	Approvals, Precondition          string
	Keys                             [2]string // Idempotency keys. Unused elements are empty.
	CheckedThroughMs                 int64
	Alias                            string // The key of the ID alias, which only the SDK adds.
}

// fieldsByKind lists the fields that follow created_at.
var fieldsByKind = map[uint8][]string{
	kindTransfer:       {"debit", "credit", "currency", "amount", "memo"},
	kindCancel:         {},
	kindOpenAccount:    {"credit", "currency"},
	kindIssue:          {"credit", "currency", "amount", "memo"},
	kindRedeem:         {"debit", "currency", "amount", "memo"},
	kindGovern:         {"payload"},
	kindHold:           {"debit", "credit", "currency", "amount", "memo", "expires_at"},
	kindAccept:         {"payload"},
	kindReject:         {"memo", "payload"},
	kindReturn:         {"amount", "memo", "payload"},
	kindGroup:          {"expires_at", "payload"},
	kindRequireHolds:   {"credit"},
	kindAllowTransfers: {"credit"},
	kindWithdraw:       {"payload"},
	kindMessage:        {"debit", "credit", "memo"},
}

type operationKey struct{ Signer, ID string }

type position struct {
	Height uint64
	Index  int
}

type result struct {
	Outcome, Reason uint8
	Original        position // Zero unless the result is a repeat.

	// Only the results of a batch of version 2 have these fields.
	OriginalOutcome, OriginalKind, MatchIndex uint8
	RefusedBatch                              batchReference
}

// batchReference is the prefix of a batch ID.
type batchReference [16]byte

type header struct {
	Height                                       uint64
	TimeMs                                       int64
	Proposer, OperationCount                     int
	Hash, ChainID, Parent, DataHash, ResultsRoot hash
	StateHash, EpochHash, NextEpochHash          hash
}

type block struct {
	header
	Operations []operation
	Results    []result
	Batches    []batch
}

// batch describes the next OperationCount operations of a block.
type batch struct {
	ID, PaymentKey            hash
	Signer                    string
	OperationCount, ByteCount int
	IsVersion2                bool
}

func (o operation) String() string {
	return fmt.Sprintf("{%s %q, kind %d, created %d, %d %s from %q to %q, memo %.16x, payload %.16x}",
		o.Signer, o.ID, o.Kind, o.CreatedAtMs, o.Amount, o.Currency, o.Debit, o.Credit, o.Memo, o.Payload)
}

func getOwner(account string) string {
	owner, _, _ := strings.Cut(account, "/")
	return owner
}

// getContent returns o as a digest, a receipt or another operation holds it.
func (o operation) getContent() operation {
	o.Approvals = ""
	o.Precondition = ""
	o.CheckedThroughMs = 0
	o.Alias = ""
	return o
}

func (o operation) computeDigest() hash {
	return computeTaggedHash("operation", encoder{}.addString8(o.Signer).addOperation(o.getContent()))
}

// listEmbedded returns the legs of a group, or the original of an accept, reject or return.
func (o operation) listEmbedded() (embedded []operation) {
	if o.Kind == kindGovern || o.Kind == kindWithdraw {
		return nil
	}
	for d := (decoder{data: []byte(o.Payload)}); len(d.data) > 0 && d.err == nil; {
		next := d.readOperation("")
		next.Signer = getOwner(next.Debit)
		embedded = append(embedded, next)
	}
	return embedded
}

func (o operation) listLegs() []operation {
	if o.Kind != kindGroup {
		return nil
	}
	return o.listEmbedded()
}

func encodeEmbedded(operations ...operation) string {
	var e encoder
	for _, o := range operations {
		e = e.addOperation(o.getContent())
	}
	return string(e)
}

func (o operation) getKey() operationKey { return operationKey{o.Signer, o.ID} }

func encodeTag(name string) encoder { return encoder("wickerline/1/" + name + "\x00") }

func encodeTagV2(name string) encoder { return encoder("wickerline/2/" + name + "\x00") }

func computeTaggedHash(name string, data []byte) hash {
	return sha256.Sum256(encodeTag(name).addBytes(data))
}

type encoder []byte

func (e encoder) addBytes(data []byte) encoder { return append(e, data...) }
func (e encoder) addUint8(value uint8) encoder { return append(e, value) }
func (e encoder) addUint32(value int) encoder  { return binary.BigEndian.AppendUint32(e, uint32(value)) }
func (e encoder) addInt64(value int64) encoder {
	return binary.BigEndian.AppendUint64(e, uint64(value))
}
func (e encoder) addString8(text string) encoder {
	return append(e.addUint8(uint8(len(text))), text...)
}

func (e encoder) addString16(text string) encoder {
	return append(binary.BigEndian.AppendUint16(e, uint16(len(text))), text...)
}

func (e encoder) addOperation(o operation) encoder {
	if o.CheckedThroughMs > 0 {
		e = e.addUint8(prefixCheckedThrough).addInt64(o.CheckedThroughMs)
	}
	if keys := o.listIdentifiers()[1:]; len(keys) > 0 {
		e = e.addUint8(prefixKeys).addUint8(uint8(len(keys)))
		for _, key := range keys {
			e = e.addString8(key.ID)
		}
	}
	return e.addFields(o).addFlaggedFields(o)
}

func (o operation) getFlaggedKind() uint8 {
	kind := o.Kind
	if o.IsEncrypted {
		kind |= flagEncrypted
	}
	if o.Approvals != "" {
		kind |= flagApprovals
	}
	if o.Precondition != "" {
		kind |= flagPrecondition
	}
	return kind
}

func (e encoder) addFields(o operation) encoder {
	e = e.addUint8(o.getFlaggedKind()).addString8(o.ID).addInt64(o.CreatedAtMs)
	for _, field := range fieldsByKind[o.Kind] {
		switch field {
		case "debit":
			e = e.addString8(o.Debit)
		case "credit":
			e = e.addString8(o.Credit)
		case "currency":
			e = e.addString8(o.Currency)
		case "amount":
			e = e.addInt64(o.Amount)
		case "memo":
			e = e.addString16(o.Memo)
		case "expires_at":
			e = e.addInt64(o.ExpiresAtMs)
		case "payload":
			e = append(e.addUint32(len(o.Payload)), o.Payload...)
		}
	}
	return e
}

func (e encoder) addFlaggedFields(o operation) encoder {
	if o.Approvals != "" {
		e = e.addString16(o.Approvals)
	}
	if o.Precondition != "" {
		e = e.addString16(o.Precondition)
	}
	return e
}

func (e encoder) addResult(r result) encoder {
	e = e.addUint8(r.Outcome).addUint8(r.Reason)
	original := encoder{}.addInt64(int64(r.Original.Height)).addUint32(r.Original.Index)
	switch {
	case r.RefusedBatch != batchReference{}:
		return e.addUint8(resultFormRefusal).addBytes(r.RefusedBatch[:])
	case r.OriginalOutcome != 0:
		return append(e.addUint8(resultFormOriginal).addBytes(original), r.OriginalOutcome, r.OriginalKind, r.MatchIndex)
	case r.Original.Height != 0:
		return e.addUint8(resultFormPosition).addBytes(original)
	}
	return e.addUint8(resultFormExecuted)
}

func signBatch(version uint8, chainID hash, key ed25519.PrivateKey, deadlineMs int64, operations []operation) []byte {
	if version == 2 {
		return signCompactBatch(chainID, key, deadlineMs, operations)
	}
	body := encoder{version}.addBytes(chainID[:]).addString8(operations[0].Signer).
		addBytes(key.Public().(ed25519.PublicKey)).addInt64(deadlineMs)
	body = body.addUint32(len(operations))
	for _, o := range operations {
		body = body.addOperation(o)
	}
	digest := computeTaggedHash("batch-body", body)
	return body.addBytes(ed25519.Sign(key, encodeTag("batch-signature").addBytes(digest[:])))
}

// decoder keeps its first error, and yields zero bytes after it.
type decoder struct {
	data []byte
	err  error
}

func (d *decoder) require(condition bool, format string, arguments ...any) {
	if !condition && d.err == nil {
		d.err = fmt.Errorf(format, arguments...)
	}
}

func (d *decoder) readBytes(length int) []byte {
	d.require(length <= len(d.data), "field of %d bytes exceeds the remaining %d", length, len(d.data))
	if d.err != nil {
		return make([]byte, length)
	}
	field := d.data[:length]
	d.data = d.data[length:]
	return field
}

func (d *decoder) readUint8() uint8    { return d.readBytes(1)[0] }
func (d *decoder) readUint32() int     { return int(binary.BigEndian.Uint32(d.readBytes(4))) }
func (d *decoder) readUint64() uint64  { return binary.BigEndian.Uint64(d.readBytes(8)) }
func (d *decoder) readHash() hash      { return hash(d.readBytes(sha256.Size)) }
func (d *decoder) readString8() string { return string(d.readBytes(int(d.readUint8()))) }
func (d *decoder) readVersion()        { d.require(d.readUint8() == 1, "version is not 1") }

// readCount reads the length of a list, whose elements take at least one byte each.
func (d *decoder) readCount() int {
	count := d.readUint32()
	d.require(count <= len(d.data), "list of %d elements exceeds the remaining %d bytes", count, len(d.data))
	if d.err != nil {
		return 0
	}
	return count
}

// getConsumed returns the bytes read since d.data was start.
func (d *decoder) getConsumed(start []byte) []byte { return start[:len(start)-len(d.data)] }

func (d *decoder) finish() error {
	d.require(len(d.data) == 0, "%d trailing bytes", len(d.data))
	return d.err
}

func (d *decoder) readString16() string {
	return string(d.readBytes(int(binary.BigEndian.Uint16(d.readBytes(2)))))
}

func (d *decoder) readOperation(signer string) operation {
	o := operation{Signer: signer}
	kind := d.readUint8()
	if kind == prefixCheckedThrough {
		o.CheckedThroughMs = int64(d.readUint64())
		kind = d.readUint8()
	}
	if kind == prefixAlias {
		o.Alias = d.readString8()
		d.readUint32() // blinding_key_prefix
		kind = d.readUint8()
	}
	if kind == prefixKeys {
		keyCount := int(d.readUint8())
		d.require(keyCount > 0 && keyCount <= len(o.Keys), "the count of keys is %d", keyCount)
		for index := range min(keyCount, len(o.Keys)) {
			o.Keys[index] = d.readString8()
		}
		kind = d.readUint8()
	}
	fields := d.setFlaggedKind(&o, kind)
	o.ID = d.readString8()
	o.CreatedAtMs = int64(d.readUint64())
	for _, field := range fields {
		switch field {
		case "debit":
			o.Debit = d.readString8()
		case "credit":
			o.Credit = d.readString8()
		case "currency":
			o.Currency = d.readString8()
		case "amount":
			o.Amount = int64(d.readUint64())
		case "memo":
			o.Memo = d.readString16()
		case "expires_at":
			o.ExpiresAtMs = int64(d.readUint64())
		case "payload":
			o.Payload = string(d.readBytes(d.readCount()))
		}
	}
	d.readFlaggedFields(&o, kind)
	return o
}

// setFlaggedKind returns the fields of kind.
func (d *decoder) setFlaggedKind(o *operation, kind uint8) []string {
	o.Kind = kind &^ (flagEncrypted | flagApprovals | flagPrecondition)
	o.IsEncrypted = kind&flagEncrypted != 0
	fields, isKnown := fieldsByKind[o.Kind]
	d.require(isKnown, "no client sent kind %d", o.Kind)
	return fields
}

func (d *decoder) readFlaggedFields(o *operation, kind uint8) {
	if kind&flagApprovals != 0 {
		o.Approvals = d.readString16()
		d.require(o.Approvals != "", "operation %q has the approval flag and no approval", o.ID)
	}
	if kind&flagPrecondition != 0 {
		o.Precondition = d.readString16()
	}
}

func (d *decoder) readResult() result {
	r := result{Outcome: d.readUint8(), Reason: d.readUint8()}
	switch form := d.readUint8(); form {
	case resultFormPosition:
		r.Original = position{d.readUint64(), d.readUint32()}
	case resultFormOriginal:
		r.Original = position{d.readUint64(), d.readUint32()}
		r.OriginalOutcome = d.readUint8()
		r.OriginalKind = d.readUint8()
		r.MatchIndex = d.readUint8()
	case resultFormRefusal:
		r.RefusedBatch = batchReference(d.readBytes(len(r.RefusedBatch)))
	default:
		d.require(form == resultFormExecuted, "the form of a result is %d", form)
	}
	return r
}

func (d *decoder) readHeader() header {
	start := d.data
	d.readVersion()
	h := header{ChainID: d.readHash(), Height: d.readUint64()}
	d.readUint32() // round
	h.Proposer = int(binary.BigEndian.Uint16(d.readBytes(2)))
	h.TimeMs = int64(d.readUint64())
	h.Parent, h.DataHash, h.OperationCount, h.ResultsRoot = d.readHash(), d.readHash(), d.readUint32(), d.readHash()
	h.StateHash, h.EpochHash, h.NextEpochHash = d.readHash(), d.readHash(), d.readHash()
	d.readString8() // absent
	h.Hash = computeTaggedHash("header", d.getConsumed(start))
	return h
}

func (d *decoder) readEpoch() epoch {
	start := d.data
	d.readVersion()
	e := epoch{Number: d.readUint64(), StartHeight: d.readUint64(), ProtocolVersion: d.readUint32()}
	d.readBytes(4 + 8 + 8) // The other parameters.
	for range d.readCount() {
		d.readString8() // site
	}
	for range d.readCount() {
		name := d.readString8()
		d.readString8() // site
		e.Firms = append(e.Firms, firm{name, d.readUint64(), hex.EncodeToString(d.readBytes(ed25519.PublicKeySize))})
		d.readString8() // peer_address
	}
	for range d.readCount() {
		e.Currencies = append(e.Currencies, currency{d.readString8(), d.readUint8()})
	}
	e.Hash = computeTaggedHash("epoch", d.getConsumed(start))
	return e
}

func (d *decoder) skipEvidenceList() {
	for range d.readCount() {
		d.readHash() // key
		for range 2 {
			if d.readUint8() == 1 {
				d.readUint32() // valid_round
			}
			d.readBytes(8 + 4 + sha256.Size + 2 + ed25519.SignatureSize)
		}
	}
}

func (d *decoder) readBatch() (operations []operation, b batch) {
	start := d.data
	version := d.readUint8()
	d.require(version == 1 || version == 2, "batch version is %d", version)
	b.IsVersion2 = version == 2
	if d.readBytes(chainPrefixSize); !b.IsVersion2 {
		d.readBytes(sha256.Size - chainPrefixSize)
	}
	b.Signer, b.PaymentKey = d.readString8(), d.readHash()
	deadlineMs := int64(d.readUint64())
	var digest hash
	if b.IsVersion2 {
		operations, digest = d.readCompactBody(start, b.Signer, deadlineMs)
	} else {
		for range d.readCount() {
			operations = append(operations, d.readOperation(b.Signer))
		}
		digest = computeTaggedHash("batch-body", d.getConsumed(start))
	}
	b.OperationCount = len(operations)
	b.ID = computeTaggedHash("batch-id", slices.Concat(digest[:], d.readBytes(ed25519.SignatureSize)))
	b.ByteCount = len(d.getConsumed(start))
	return operations, b
}

// decodeBlock decodes a block and its results, and checks them against the certified header.
func decodeBlock(certified header, encodedBlock, encodedResults []byte) (block, error) {
	d := decoder{data: encodedBlock}
	b := block{header: d.readHeader()}
	d.require(b.header == certified, "block %d does not have the certified header", certified.Height)
	start := d.data
	d.skipEvidenceList()
	evidence := d.getConsumed(start)
	batchCount := d.readCount()
	batchIDs := encoder{}.addUint32(batchCount)
	for range batchCount {
		operations, next := d.readBatch()
		b.Operations, b.Batches = append(b.Operations, operations...), append(b.Batches, next)
		batchIDs = batchIDs.addBytes(next.ID[:])
	}
	d.require(computeTaggedHash("block-data", batchIDs.addBytes(evidence)) == b.DataHash, "wrong data_hash")
	d.require(len(b.Operations) == b.OperationCount, "wrong operation_count")
	results := decoder{data: encodedResults}
	var leaves []hash
	for _, o := range b.Operations {
		r := results.readResult()
		b.Results, leaves = append(b.Results, r), append(leaves, computeLeaf(o, r))
	}
	return b, errors.Join(d.finish(), results.finish(), verifyLeaves(b.header, 0, leaves, nil, nil))
}
