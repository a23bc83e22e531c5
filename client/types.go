package client

import (
	"time"

	"github.com/google/uuid"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/server/home"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

// The chain's value types.
type (
	Genesis        = chain.Genesis
	Currency       = chain.Currency
	Hash           = chain.Hash
	PrivateKey     = chain.PrivateKey
	PublicKey      = chain.PublicKey
	Operation      = chain.Operation
	Kind           = chain.Kind
	Batch          = chain.Batch
	Receipt        = chain.Receipt
	Result         = chain.Result
	Outcome        = chain.Outcome
	Reason         = chain.Reason
	Position       = chain.Position
	Header         = chain.Header
	Commit         = chain.Commit
	CommittedBlock = chain.CommittedBlock
	Epoch          = chain.Epoch
	EpochChange    = chain.EpochChange
	Evidence       = chain.Evidence
	NodeStatus     = apiv1.GetNodeStatusResponse
)

// The operation kinds.
const (
	KindTransfer     = chain.KindTransfer
	KindCancel       = chain.KindCancel
	KindOpenAccount  = chain.KindOpenAccount
	KindCloseAccount = chain.KindCloseAccount
	KindIssue        = chain.KindIssue
	KindRedeem       = chain.KindRedeem
	KindGovern       = chain.KindGovern
)

// The outcomes of a receipt. Reason.String names the cause of a rejection.
const (
	OutcomeSettled   = chain.OutcomeSettled
	OutcomeRejected  = chain.OutcomeRejected
	OutcomeCancelled = chain.OutcomeCancelled
	OutcomeConflict  = chain.OutcomeConflict
)

// Account is an account's balance in minor units, as one validator reports it.
type Account struct {
	Name     string
	Currency string
	Balance  int64
}

// LookupKey identifies an operation. CreatedAtMs is optional; with it, a query for an ID beyond the
// retention period is answered as pruned rather than pending.
type LookupKey struct {
	Signer      string
	ID          string
	CreatedAtMs int64
}

// ReadGenesis reads and validates a genesis file.
func ReadGenesis(path string) (*Genesis, error) { return home.ReadGenesis(path) }

// ReadKey reads a private key file.
func ReadKey(path string) (*PrivateKey, error) { return home.ReadKey(path) }

// NewOperation returns an operation of kind with a random ID, created now. To survive its own crash,
// the caller stores the complete operation before it submits it.
func NewOperation(kind Kind) Operation {
	return Operation{Kind: kind, ID: uuid.NewString(), CreatedAtMs: time.Now().UnixMilli()}
}

// NewTransfer returns NewOperation for a transfer of amount minor units.
func NewTransfer(debit, credit string, amount int64, currency string) Operation {
	operation := NewOperation(KindTransfer)
	operation.Debit, operation.Credit, operation.Amount, operation.Currency = debit, credit, amount, currency
	return operation
}
