package chain

import (
	"fmt"

	"github.com/wickerline/wickerline/internal/encoding/codec"
)

// ancestryReceiptVersion is the first byte of a receipt whose certificate has an AncestryProof.
const ancestryReceiptVersion = 2

// Receipt proves the result of one operation.
type Receipt struct {
	Signer    string
	Operation Operation
	Result    Result
	Index     int    // Position in the block's execution order.
	Path      []Hash // From the result's leaf to Header.ResultsRoot.
	Commit    Commit
}

// GetPosition returns the position of the operation that consumed the ID.
func (r *Receipt) GetPosition() Position {
	if own := r.GetOwnResult(); own.IsRepeat() {
		return own.Original
	}
	return Position{Height: r.Commit.Header.Height, Index: r.Index}
}

// VerifyInclusion checks the result against the header. The receipt is valid only if Commit is
// valid too; see EpochHistory.VerifyCommit.
func (r *Receipt) VerifyInclusion() error {
	if err := ValidateName("signer", r.Signer); err != nil {
		return err
	}
	if err := r.Operation.Validate(); err != nil {
		return err
	}
	header := r.Commit.Header
	leaf := r.Result.ComputeLeaf(r.Operation.ComputeDigest(r.Signer))
	if !VerifyMerklePath(header.ResultsRoot, leaf, r.Index, header.OperationCount, r.Path) {
		return fmt.Errorf("result of operation %q is not at index %d of block %d",
			r.Operation.ID, r.Index, header.Height)
	}
	return r.CheckTime()
}

// EncodeTo appends the receipt.
func (r *Receipt) EncodeTo(w *codec.Writer) {
	w.PutUint8(r.getVersion())
	w.PutString8(r.Signer)
	r.Operation.encodeContent(w) // The results tree covers neither approvals nor a precondition.
	r.Result.EncodeTo(w)
	w.PutUint32(uint32(r.Index))
	codec.PutList(w, r.Path)
	r.Commit.EncodeTo(w)
}

func (r *Receipt) getVersion() uint8 {
	if r.Commit.Certificate.Ancestry != nil {
		return ancestryReceiptVersion
	}
	return FormatVersion
}

// ReadReceipt decodes a Receipt.
func ReadReceipt(r *codec.Reader) *Receipt {
	version := r.ReadUint8()
	if version != FormatVersion && version != ancestryReceiptVersion {
		r.Fail("receipt has version %d; this release supports %d and %d", version, FormatVersion, ancestryReceiptVersion)
	}
	receipt := &Receipt{
		Signer: r.ReadString8(), Operation: readOperationContent(r), Result: ReadResult(r), Index: int(r.ReadUint32()),
		Path: codec.ReadList(r, len(Hash{}), ReadHash), Commit: ReadCommit(r),
	}
	if version != receipt.getVersion() {
		r.Fail("receipt has version %d, and the certificate of version %d", version, receipt.getVersion())
	}
	return receipt
}
