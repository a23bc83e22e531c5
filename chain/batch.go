package chain

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/wickerline/wickerline/internal/codec"
	"github.com/wickerline/wickerline/internal/shorthash"
)

// Limits of one batch.
const (
	MaxBatchBytes      = 256 << 10
	MaxBatchOperations = 2048
	// MinBatchBytes is a lower bound on an encoded batch, for codec.ReadList.
	MinBatchBytes = 128

	minOperationBytes = 11
)

// batchVersion2 adds a nonce, and allows the operations of protocol 5. Its results have the forms of protocol 5.
const batchVersion2 = 2

// BatchNonce makes a batch differ from every other, whatever its key and its operations.
type BatchNonce [16]byte

// Batch is a list of operations under one signature of a firm's or issuer's payment key.
type Batch struct {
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
	operations := body.Operations
	if err := ValidateName("signer", body.Signer); err != nil {
		return nil, err
	}
	w := &codec.Writer{Buffer: make([]byte, 0, 192+320*len(operations))}
	if body.IsVersion2 {
		w.PutUint8(batchVersion2)
	} else {
		w.PutUint8(FormatVersion)
	}
	body.ChainID.EncodeTo(w)
	w.PutString8(body.Signer)
	key.GetPublicKey().EncodeTo(w)
	w.PutInt64(body.DeadlineMs)
	if body.IsVersion2 {
		w.PutFixed(body.Nonce[:])
	}
	w.PutUint32(uint32(len(operations)))
	for index := range operations {
		if err := operations[index].validateEncodable(); err != nil {
			return nil, fmt.Errorf("operation %d: %w", index, err)
		}
		operations[index].EncodeTo(w)
	}
	signature := key.Sign(buildBatchMessage(ComputeHash(tagBatchBody, w.Buffer)))
	w.PutFixed(signature[:])
	return DecodeBatch(w.Buffer)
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
	b := &Batch{ChainID: ReadHash(r), Signer: r.ReadString8(), Key: ReadPublicKey(r), DeadlineMs: r.ReadInt64()}
	b.IsVersion2 = version == batchVersion2
	if b.IsVersion2 {
		r.ReadInto(b.Nonce[:])
	}
	if err := ValidateName("signer", b.Signer); err != nil {
		r.Fail("%v", err)
	}
	count := r.ReadCount(minOperationBytes)
	if count < 1 || count > MaxBatchOperations {
		r.Fail("batch has %d operations; expected 1 to %d", count, MaxBatchOperations)
		return b
	}
	b.Operations, b.OperationDigests = make([]Operation, count), make([]Hash, count)
	hasher := shorthash.AcquireHasher()
	defer hasher.Release()
	digestPrefix := appendDigestPrefix(hasher.GetBuffer(), b.Signer)
	for index := 0; index < count && r.GetError() == nil; index++ {
		operationStart := r.GetOffset()
		operation := &b.Operations[index]
		operation.decodeFields(r)
		if err := operation.Validate(); err != nil {
			r.Fail("%v", err)
		}
		if !b.IsVersion2 && operation.RequiresProtocolV5() {
			r.Fail("operation %.40q requires a batch of version 2", operation.ID)
		}
		if operation.isContentOnly() {
			b.OperationDigests[index] = hasher.ComputeDigest(append(digestPrefix, r.GetBytesFrom(operationStart)...))
		} else {
			w := codec.Writer{Buffer: digestPrefix}
			operation.encodeContent(&w)
			b.OperationDigests[index] = hasher.ComputeDigest(w.Buffer)
		}
		b.RequiresProtocolV2 = b.RequiresProtocolV2 || operation.RequiresProtocolV2()
		b.RequiresProtocolV3 = b.RequiresProtocolV3 || operation.Precondition != ""
	}
	b.bodyDigest = ComputeHash(tagBatchBody, r.GetBytesFrom(start))
	b.Signature = ReadSignature(r)
	b.ID = ComputeHash(tagBatchID, b.bodyDigest[:], b.Signature[:])
	b.Encoded = r.GetBytesFrom(start)
	if len(b.Encoded) > MaxBatchBytes {
		r.Fail("batch has %d bytes; the limit is %d", len(b.Encoded), MaxBatchBytes)
	}
	return b
}

// GetSignatureCheck returns the check of the batch's signature under the key that it names. Whether
// that key belongs to Signer depends on the ledger state.
func (b *Batch) GetSignatureCheck() SignatureCheck {
	return SignatureCheck{Key: b.Key, Message: buildBatchMessage(b.bodyDigest), Signature: b.Signature}
}

func buildBatchMessage(bodyDigest Hash) []byte {
	return append([]byte(tagBatchSignature), bodyDigest[:]...)
}

// ShortID is the first eight bytes of a batch ID. It names a batch where a wrong match costs only time.
type ShortID uint64

// Shorten returns the ShortID of a batch ID.
func Shorten(id Hash) ShortID { return ShortID(binary.BigEndian.Uint64(id[:])) }

// GetShortID returns the batch's ShortID.
func (b *Batch) GetShortID() ShortID { return Shorten(b.ID) }
