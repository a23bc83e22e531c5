package audit

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/google/uuid"
)

// This file implements "Batch version 2" of docs/reference/formats.md.

const (
	chainPrefixSize   = 4
	batchNonceSize    = 16
	sharedDetailsSize = 32

	formKeyCount       = 0x03
	formAlias          = 0x04
	formCheckedThrough = 0x08
	formCurrency       = 0x10
	formSharedDetails  = 0x20
	formDistance       = 0x40

	identifierUUID      = 0x40
	identifierGenerated = 0x41
	identifierDerived   = 0x42
	identifierOwnID     = 0x43
)

func computeCompactBodyDigest(head, entries []byte, operations []operation) hash {
	input := slices.Concat([]byte("wickerline/5/batch-body\x00"), head, entries)
	for _, o := range operations {
		digest := o.computeDigest()
		input = append(input, digest[:]...)
	}
	return sha256.Sum256(input)
}

func (e encoder) addVarint(value int) encoder  { return binary.AppendUvarint(e, uint64(value)) }
func (e encoder) addDelta(value int64) encoder { return binary.AppendVarint(e, value) }

// addEntry takes only the creation time from the base, unlike the SDKs. It appends to data too.
func (e encoder) addEntry(o operation, baseTimeMs int64, data *[]byte) encoder {
	keys := slices.DeleteFunc(o.Keys[:], func(key string) bool { return key == "" })
	form := uint8(len(keys)) | formCheckedThrough
	if slices.Contains(fieldsByKind[o.Kind], "currency") {
		form |= formCurrency
	}
	e = e.addUint8(o.getFlaggedKind()).addUint8(form).addDelta(o.CreatedAtMs - baseTimeMs).addString8(o.ID).
		addDelta(o.CheckedThroughMs - o.CreatedAtMs)
	for _, key := range keys {
		e = e.addString8(key)
	}
	for _, field := range fieldsByKind[o.Kind] {
		switch field {
		case "debit":
			e = e.addUint8(0).addString8(o.Debit)
		case "credit":
			e = e.addUint8(0).addString8(o.Credit)
		case "currency":
			e = append(e, o.Currency...)
		case "amount":
			e = binary.AppendUvarint(e, uint64(o.Amount))
		case "memo":
			e, *data = e.addVarint(len(o.Memo)), append(*data, o.Memo...)
		case "expires_at":
			e = e.addDelta(o.ExpiresAtMs - o.CreatedAtMs)
		case "payload":
			e, *data = e.addVarint(len(o.Payload)), append(*data, o.Payload...)
		}
	}
	return e.addFlaggedFields(o)
}

func signCompactBatch(chainID hash, key ed25519.PrivateKey, deadlineMs int64, operations []operation) []byte {
	var data []byte
	var entries encoder
	baseTimeMs := deadlineMs
	for _, o := range operations {
		entries, baseTimeMs = entries.addEntry(o, baseTimeMs, &data), o.CreatedAtMs
	}
	head := encoder{2}.addBytes(chainID[:chainPrefixSize]).addString8(operations[0].Signer).
		addBytes(key.Public().(ed25519.PublicKey)).addInt64(deadlineMs).addBytes([]byte(rand.Text()[:batchNonceSize])).
		addVarint(len(operations)).addVarint(len(data))
	digest := computeCompactBodyDigest(head, entries, operations)
	signature := ed25519.Sign(key, slices.Concat(encodeTag("batch-signature"), chainID[:], digest[:]))
	return slices.Concat(head, data, entries, signature)
}

func (d *decoder) readVarint() int64 {
	value, length := binary.Uvarint(d.data)
	d.require(length > 0, "varint is truncated or exceeds 64 bits")
	d.readBytes(max(length, 0))
	return int64(value)
}

func (d *decoder) readDelta() int64 {
	value := uint64(d.readVarint())
	return int64(value>>1) ^ -int64(value&1)
}

// readLength reads a varint that is at most limit.
func (d *decoder) readLength(limit int) int {
	length := d.readVarint()
	d.require(length >= 0 && length <= int64(limit), "length %d exceeds %d", length, limit)
	if d.err != nil {
		return 0
	}
	return int(length)
}

func (d *decoder) readIdentifier(o *operation) string {
	switch form := d.readUint8(); form {
	case identifierUUID:
		return uuid.UUID(d.readBytes(16)).String()
	case identifierGenerated:
		return fmt.Sprintf("wl.%012x.%x", o.CreatedAtMs, d.readBytes(10))[:35]
	case identifierDerived:
		return fmt.Sprintf("key-%x", d.readBytes(16))
	case identifierOwnID:
		return o.ID
	default:
		return string(d.readBytes(int(form)))
	}
}

func (d *decoder) takePrefix(text string, length int) string {
	d.require(length <= len(text), "the base has %d bytes; the entry takes %d", len(text), length)
	return text[:min(length, len(text))]
}

// readEntry takes the operations before the entry, the initial base first.
func (d *decoder) readEntry(earlier []operation, data *decoder) operation {
	kind, form, distance := d.readUint8(), d.readUint8(), 1
	if form&formDistance != 0 {
		distance = max(d.readLength(len(earlier)), 1)
	}
	base := earlier[len(earlier)-distance]
	o := operation{Signer: base.Signer, CreatedAtMs: base.CreatedAtMs + d.readDelta()}
	fields := d.setFlaggedKind(&o, kind)
	o.ID = d.readIdentifier(&o)
	o.CheckedThroughMs = base.CheckedThroughMs
	if form&formCheckedThrough != 0 {
		o.CheckedThroughMs = o.CreatedAtMs + d.readDelta()
	}
	if form&formAlias != 0 {
		o.Alias = d.readIdentifier(&o)
		d.readUint32() // blinding_key_prefix
	}
	for index := range min(int(form&formKeyCount), len(o.Keys)) {
		o.Keys[index] = d.readIdentifier(&o)
	}
	readData := func() string { return string(data.readBytes(d.readLength(len(data.data)))) }
	for _, field := range fields {
		switch field {
		case "debit":
			o.Debit = d.takePrefix(base.Debit, int(d.readUint8())) + d.readString8()
		case "credit":
			o.Credit = d.takePrefix(base.Credit, int(d.readUint8())) + d.readString8()
		case "currency":
			if o.Currency = base.Currency; form&formCurrency != 0 {
				o.Currency = string(d.readBytes(3))
			}
		case "amount":
			o.Amount = d.readVarint()
		case "memo":
			if form&formSharedDetails != 0 {
				o.Memo = d.takePrefix(base.Memo, sharedDetailsSize)
			}
			o.Memo += readData()
		case "expires_at":
			o.ExpiresAtMs = o.CreatedAtMs + d.readDelta()
		case "payload":
			o.Payload = readData()
		}
	}
	d.readFlaggedFields(&o, kind)
	return o
}

// readCompactBody reads a batch from its nonce up to its signature. start is the batch's first byte.
func (d *decoder) readCompactBody(start []byte, signer string, deadlineMs int64) (operations []operation, digest hash) {
	d.readBytes(batchNonceSize)
	count := d.readLength(len(d.data))
	dataLength := d.readLength(len(d.data))
	head := d.getConsumed(start)
	data := decoder{data: d.readBytes(dataLength)}
	entriesStart := d.data
	operations = []operation{{Signer: signer, CreatedAtMs: deadlineMs, Debit: signer + "/", Credit: signer + "/"}}
	for range count {
		operations = append(operations, d.readEntry(operations, &data))
	}
	d.require(data.finish() == nil, "the entries leave %d bytes of data", len(data.data))
	return operations[1:], computeCompactBodyDigest(head, d.getConsumed(entriesStart), operations[1:])
}
