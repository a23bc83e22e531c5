package chain

import (
	"fmt"
	"slices"

	"github.com/wickerline/wickerline/internal/encoding/codec"
)

// MaxApprovals bounds the approvals of one operation.
const MaxApprovals = 64

const tagApproval = "wickerline/2/approval\x00"

// Approval is the signature of a payment key, other than the batch's, over one operation: a second
// signature of the same firm, or the consent of another firm to a group.
type Approval struct {
	Approver  string // The firm or issuer that owns Key.
	Key       PublicKey
	Signature Signature
}

// EncodeTo appends the approval.
func (a Approval) EncodeTo(w *codec.Writer) {
	w.PutString8(a.Approver)
	a.Key.EncodeTo(w)
	w.PutFixed(a.Signature[:])
}

// BuildApprovalMessage returns what approver signs for the operation with operationDigest. The digest
// covers the submitting signer and the ID, so an approval takes effect at most once.
func BuildApprovalMessage(chainID, operationDigest Hash, approver string) []byte {
	return slices.Concat([]byte(tagApproval), chainID[:], operationDigest[:], []byte(approver))
}

// GetSignatureCheck returns the check of the approval's signature on the operation with operationDigest.
func (a Approval) GetSignatureCheck(chainID, operationDigest Hash) SignatureCheck {
	return SignatureCheck{a.Key, BuildApprovalMessage(chainID, operationDigest, a.Approver), a.Signature}
}

// AddApproval adds approval, or replaces the one of the same approver and key.
func (o *Operation) AddApproval(approval Approval) error {
	if err := ValidateName("approver", approval.Approver); err != nil {
		return err
	}
	var w codec.Writer
	for _, other := range append(slices.DeleteFunc(o.ListApprovals(), approval.hasSameKey), approval) {
		other.EncodeTo(&w)
	}
	approved := Operation{Approvals: aliasString(w.Buffer)}
	if _, err := approved.decodeApprovals(); err != nil {
		return err
	}
	o.Approvals = approved.Approvals
	return nil
}

func (a Approval) hasSameKey(other Approval) bool {
	return a.Approver == other.Approver && a.Key == other.Key
}

// ListApprovals returns the approvals of a valid operation. Their signatures are not verified.
func (o *Operation) ListApprovals() []Approval {
	approvals, _ := o.decodeApprovals() // Validate has decoded them.
	return approvals
}

// CountApprovals returns len(o.ListApprovals()).
func (o *Operation) CountApprovals() int { return len(o.ListApprovals()) }

func (o *Operation) decodeApprovals() (approvals []Approval, err error) {
	for r := codec.NewReader(aliasBytes(o.Approvals)); r.CountRemainingBytes() > 0; {
		approval := Approval{r.ReadString8(), ReadPublicKey(r), ReadSignature(r)}
		switch {
		case r.GetError() != nil:
			return nil, fmt.Errorf("approvals: %w", r.GetError())
		case len(approvals) == MaxApprovals:
			return nil, fmt.Errorf("operation has more than %d approvals", MaxApprovals)
		case slices.ContainsFunc(approvals, approval.hasSameKey):
			return nil, fmt.Errorf("key %s has approved twice", approval.Key)
		}
		if err := ValidateName("approver", approval.Approver); err != nil {
			return nil, err
		}
		approvals = append(approvals, approval)
	}
	return approvals, nil
}
