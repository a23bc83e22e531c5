package chain

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/wickerline/wickerline/internal/crypto/shorthash"
	"github.com/wickerline/wickerline/internal/encoding/codec"
)

// Limits of one batch.
const (
	MaxBatchBytes      = 256 << 10
	MaxBatchOperations = 2048
	// MinBatchBytes is a lower bound on an encoded batch, for codec.ReadList.
	MinBatchBytes = 128

	minOperationBytes = 11
	// maxEnvelopeBytes bounds a batch without its operations.
	maxEnvelopeBytes  = 174
	typicalEntryBytes = 64
)

// batchVersion2 is compact, has a nonce, and allows the operations of protocol 5. Its results have the forms of
// protocol 5.
const batchVersion2 = 2

// ChainPrefixBytes is how much of the chain ID the encoding of a batch of version 2 has. Its signature covers all.
const ChainPrefixBytes = 4

// BatchNonce makes a batch differ from every other, whatever its key and its operations.
type BatchNonce [16]byte

// Batch is a list of operations under one signature of a firm's or issuer's payment key.
type Batch struct {
	// ChainID of a decoded batch of version 2 has only ChainPrefixBytes until BindChain, and its signature then fails.
	ChainID    Hash
	Signer     string
	Key        PublicKey
	DeadlineMs int64      // The batch does not execute in a block with a later time.
	Nonce      BatchNonce // Zero in version 1.
	Operations []Operation
	Signature  Signature

	// The remaining fields are derived when the batch is signed or decoded.
	ID               Hash   // Covers the body and the signature.
	OperationDigests []Hash // Operation.ComputeDigest of each operation.
	Encoded          []byte
	// RequiresProtocolV2 and RequiresProtocolV3 mean that the batch is invalid in a block of an earlier protocol.
	RequiresProtocolV2, RequiresProtocolV3 bool
	// IsVersion2 means that the batch has format version 2, which requires protocol 5.
	IsVersion2 bool
	// Prepared is nil, or a cache of values that a validator derives from the batch.
	Prepared   any
	bodyDigest Hash
}

// SignBatch validates operations and returns them as a signed batch of version 1.
func SignBatch(chainID Hash, signer string, key SigningKey, deadlineMs int64, operations []Operation) (*Batch, error) {
	return signBatch(&Batch{ChainID: chainID, Signer: signer, DeadlineMs: deadlineMs, Operations: operations}, key)
}

// SignBatchV2 is SignBatch for version 2.
func SignBatchV2(
	chainID Hash, signer string, key SigningKey, deadlineMs int64, nonce BatchNonce, operations []Operation,
) (*Batch, error) {
	return signBatch(&Batch{
		ChainID: chainID, Signer: signer, DeadlineMs: deadlineMs, Nonce: nonce, Operations: operations, IsVersion2: true,
	}, key)
}

func signBatch(body *Batch, key SigningKey) (*Batch, error) {
	if err := ValidateName("signer", body.Signer); err != nil {
		return nil, err
	}
	for index := range body.Operations {
		if err := body.Operations[index].validateEncodable(); err != nil {
			return nil, fmt.Errorf("operation %d: %w", index, err)
		}
	}
	body.Key = key.GetPublicKey()
	var w codec.Writer
	if body.IsVersion2 {
		body.encodeCompactBody(&w)
	} else {
		body.encodePlainBody(&w)
	}
	w.PutFixed(body.Signature[:])
	batch, err := DecodeBatch(w.Buffer)
	if err != nil {
		return nil, err
	}
	batch.ChainID = body.ChainID
	batch.Signature = key.Sign(batch.GetSignatureCheck().Message)
	copy(batch.Encoded[len(batch.Encoded)-len(batch.Signature):], batch.Signature[:])
	batch.computeID()
	return batch, nil
}

func (b *Batch) encodeSignerAndDeadline(w *codec.Writer) {
	w.PutString8(b.Signer)
	b.Key.EncodeTo(w)
	w.PutInt64(b.DeadlineMs)
}

func (b *Batch) encodePlainBody(w *codec.Writer) {
	w.Grow(maxEnvelopeBytes + typicalDigestInputBytes*len(b.Operations))
	w.PutUint8(FormatVersion)
	b.ChainID.EncodeTo(w)
	b.encodeSignerAndDeadline(w)
	w.PutUint32(uint32(len(b.Operations)))
	for index := range b.Operations {
		b.Operations[index].EncodeTo(w)
	}
}

func (b *Batch) encodeCompactBody(w *codec.Writer) {
	var e entryEncoder
	e.entries.Grow(typicalEntryBytes * len(b.Operations))
	e.data.Grow(typicalTextBytes * len(b.Operations))
	e.encodeEntries(b)
	w.Grow(maxEnvelopeBytes + len(e.data.Buffer) + len(e.entries.Buffer))
	w.PutUint8(batchVersion2)
	w.PutFixed(b.ChainID[:ChainPrefixBytes])
	b.encodeSignerAndDeadline(w)
	w.PutFixed(b.Nonce[:])
	w.PutUvarint(uint64(len(b.Operations)))
	w.PutUvarint(uint64(len(e.data.Buffer)))
	w.PutFixed(e.data.Buffer)
	w.PutFixed(e.entries.Buffer)
}

// DecodeBatch decodes a batch and validates its form, but not its signature. The batch aliases data.
func DecodeBatch(data []byte) (*Batch, error) { return codec.Decode(data, ReadBatch) }

// DecodeBatchCopy is DecodeBatch of a copy of data, so that the batch does not retain a larger buffer.
func DecodeBatchCopy(data []byte) (*Batch, error) { return DecodeBatch(bytes.Clone(data)) }

// EncodeTo appends the batch's bytes.
func (b *Batch) EncodeTo(w *codec.Writer) { w.PutFixed(b.Encoded) }

// ReadBatch decodes a Batch that aliases the reader's buffer.
func ReadBatch(r *codec.Reader) *Batch {
	start := r.GetOffset()
	version := r.ReadUint8()
	if version != FormatVersion && version != batchVersion2 {
		r.Fail("batch has format version %d; expected %d or %d", version, FormatVersion, batchVersion2)
	}
	b := &Batch{IsVersion2: version == batchVersion2}
	if b.IsVersion2 {
		r.ReadInto(b.ChainID[:ChainPrefixBytes])
	} else {
		b.ChainID = ReadHash(r)
	}
	b.Signer = r.ReadString8()
	b.Key = ReadPublicKey(r)
	b.DeadlineMs = r.ReadInt64()
	if err := ValidateName("signer", b.Signer); err != nil {
		r.Fail("%v", err)
	}
	if b.IsVersion2 {
		b.decodeCompactBody(r, start)
	} else {
		b.decodePlainBody(r, start)
	}
	for index := range b.Operations {
		b.RequiresProtocolV2 = b.RequiresProtocolV2 || b.Operations[index].RequiresProtocolV2()
		b.RequiresProtocolV3 = b.RequiresProtocolV3 || b.Operations[index].Precondition != ""
	}
	b.Signature = ReadSignature(r)
	b.computeID()
	b.Encoded = r.GetBytesFrom(start)
	if len(b.Encoded) > MaxBatchBytes {
		r.Fail("batch has %d bytes; the limit is %d", len(b.Encoded), MaxBatchBytes)
	}
	return b
}

// PeekOperationCount returns the number of operations that an encoded batch declares, up to MaxBatchOperations. It
// bounds the work of DecodeBatch, which the size of a compact batch does not.
func PeekOperationCount(encoded []byte) int {
	r := codec.NewReader(encoded)
	isVersion2, chainBytes := r.ReadUint8() == batchVersion2, len(Hash{})
	if isVersion2 {
		chainBytes = ChainPrefixBytes
	}
	r.ReadFixed(chainBytes)
	r.ReadBytes8()
	r.ReadFixed(len(PublicKey{}))
	r.ReadInt64()
	if !isVersion2 {
		return min(r.ReadCount(minOperationBytes), MaxBatchOperations)
	}
	r.ReadFixed(len(BatchNonce{}))
	return r.ReadLength(MaxBatchOperations)
}

func (b *Batch) computeID() { b.ID = ComputeHash(tagBatchID, b.bodyDigest[:], b.Signature[:]) }

func (b *Batch) allocateOperations(r *codec.Reader, count int) {
	if count < 1 || count > MaxBatchOperations {
		r.Fail("batch has %d operations; expected 1 to %d", count, MaxBatchOperations)
	}
	if r.GetError() == nil {
		b.Operations, b.OperationDigests = make([]Operation, count), make([]Hash, count)
	}
}

// decodePlainBody reads what follows the deadline in a batch of version 1, which starts at the offset start.
func (b *Batch) decodePlainBody(r *codec.Reader, start int) {
	b.allocateOperations(r, r.ReadCount(minOperationBytes))
	for index := 0; index < len(b.Operations) && r.GetError() == nil; index++ {
		operation := &b.Operations[index]
		operation.decodeFields(r)
		if err := operation.Validate(); err != nil {
			r.Fail("%v", err)
		} else if operation.RequiresProtocolV5() {
			r.Fail("operation %.40q requires a batch of version 2", operation.ID)
		}
	}
	if r.GetError() == nil {
		b.computeOperationDigests()
		b.bodyDigest = ComputeHash(tagBatchBody, r.GetBytesFrom(start))
	}
}

// decodeCompactBody is decodePlainBody for version 2.
func (b *Batch) decodeCompactBody(r *codec.Reader, start int) {
	r.ReadInto(b.Nonce[:])
	b.allocateOperations(r, r.ReadLength(r.CountRemainingBytes()/minEntryBytes))
	dataLength := r.ReadLength(MaxBatchBytes)
	head := r.GetBytesFrom(start)
	decoder := entryDecoder{entries: r, data: r.ReadFixed(dataLength)}
	entriesStart := r.GetOffset()
	decoder.decodeEntries(b)
	if r.GetError() == nil {
		b.computeOperationDigests()
		b.bodyDigest = ComputeHash(tagCompactBody, head, r.GetBytesFrom(entriesStart), aliasHashes(b.OperationDigests))
	}
}

func (b *Batch) computeOperationDigests() {
	queue := shorthash.AcquireQueue()
	defer queue.Finish()
	for index := range b.Operations {
		w := codec.Writer{Buffer: appendDigestPrefix(queue.GetBuffer(), b.Signer)}
		b.Operations[index].encodeContent(&w)
		queue.Add(b.OperationDigests[index][:], w.Buffer)
	}
}

// BindChain reports whether the batch names chainID, and then completes ChainID. It must precede GetSignatureCheck for
// a batch from DecodeBatch, and any use from another goroutine.
func (b *Batch) BindChain(chainID Hash) bool {
	var prefix Hash
	copy(prefix[:ChainPrefixBytes], chainID[:])
	if b.IsVersion2 && b.ChainID == prefix {
		b.ChainID = chainID
	}
	return b.ChainID == chainID
}

// GetSignatureCheck returns the check of the batch's signature under the key that it names. Whether
// that key belongs to Signer depends on the ledger state.
func (b *Batch) GetSignatureCheck() SignatureCheck {
	message := append(make([]byte, 0, len(tagBatchSignature)+2*len(Hash{})), tagBatchSignature...)
	if b.IsVersion2 {
		message = append(message, b.ChainID[:]...)
	}
	return SignatureCheck{Key: b.Key, Message: append(message, b.bodyDigest[:]...), Signature: b.Signature}
}

// ShortID is the first eight bytes of a batch ID. It names a batch where a wrong match costs only time.
type ShortID uint64

// Shorten returns the ShortID of a batch ID.
func Shorten(id Hash) ShortID { return ShortID(binary.BigEndian.Uint64(id[:])) }

// GetShortID returns the batch's ShortID.
func (b *Batch) GetShortID() ShortID { return Shorten(b.ID) }
