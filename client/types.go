package client

import (
	"fmt"
	"os"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/money"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

// The chain's value types. Package [chain] documents their fields and methods.
type (
	// Genesis is the file that defines a chain, and the root of trust.
	Genesis = chain.Genesis
	// Currency is a code with its number of decimal places.
	Currency = chain.Currency
	// Hash is a SHA-256 digest, such as a chain ID or a block hash.
	Hash = chain.Hash
	// PrivateKey is an Ed25519 key in memory. See [ReadKey], [ParseKey] and [NewKey].
	PrivateKey = chain.PrivateKey
	// PublicKey is an Ed25519 public key.
	PublicKey = chain.PublicKey
	// Operation is a transfer or another request to the ledger. Its signer and ID identify it.
	Operation = chain.Operation
	// Kind says what an Operation does.
	Kind = chain.Kind
	// Batch is a list of operations under one signature.
	Batch = chain.Batch
	// Receipt proves the Result of an Operation against a Commit.
	Receipt = chain.Receipt
	// Result is an Outcome, with the Reason of a rejection and the Position of a repeated original.
	Result = chain.Result
	// Outcome is the verdict on an operation.
	Outcome = chain.Outcome
	// Reason is the cause of a rejection or refusal.
	Reason = chain.Reason
	// Position is a height and an index in that block's execution order.
	Position = chain.Position
	// Header is the signed summary of a block.
	Header = chain.Header
	// Commit is a Header with precommits from more than two thirds of stake.
	Commit = chain.Commit
	// CommittedBlock is a block with its certificate and results.
	CommittedBlock = chain.CommittedBlock
	// Epoch is the validator set, the parameters and the currencies of a range of heights.
	Epoch = chain.Epoch
	// EpochChange proves an Epoch by a Commit of the one before.
	EpochChange = chain.EpochChange
	// Evidence is a pair of conflicting votes by one key.
	Evidence = chain.Evidence
	// NodeStatus is one validator's unverified diagnostics.
	NodeStatus = apiv1.GetNodeStatusResponse
)

// The operation kinds.
const (
	KindTransfer       = chain.KindTransfer
	KindCancel         = chain.KindCancel
	KindOpenAccount    = chain.KindOpenAccount
	KindCloseAccount   = chain.KindCloseAccount
	KindIssue          = chain.KindIssue
	KindRedeem         = chain.KindRedeem
	KindGovern         = chain.KindGovern
	KindHold           = chain.KindHold
	KindAccept         = chain.KindAccept
	KindReject         = chain.KindReject
	KindReturn         = chain.KindReturn
	KindGroup          = chain.KindGroup
	KindRequireHolds   = chain.KindRequireHolds
	KindAllowTransfers = chain.KindAllowTransfers
	KindWithdraw       = chain.KindWithdraw
	KindMessage        = chain.KindMessage
)

// The outcomes of a receipt. Reason.String names the cause of a rejection.
const (
	OutcomeSettled   = chain.OutcomeSettled
	OutcomeRejected  = chain.OutcomeRejected
	OutcomeCancelled = chain.OutcomeCancelled
	OutcomeConflict  = chain.OutcomeConflict
	// OutcomeHoldOpened means that a hold reserved its amount; GetPaymentState tells whether it has paid since.
	OutcomeHoldOpened = chain.OutcomeHoldOpened
	// OutcomeDuplicate means that nothing moved, because an operation with another ID has used one of the identifiers.
	// Result.OriginalOutcome tells whether that one has paid.
	OutcomeDuplicate = chain.OutcomeDuplicate
	// OutcomeRefused occurs only in blocks and in a [RefusedCopyError].
	OutcomeRefused = chain.OutcomeRefused
)

// The reasons of a [Result]. docs/reference/api.md gives the cause of each.
const (
	ReasonNone                 = chain.ReasonNone
	ReasonInsufficientFunds    = chain.ReasonInsufficientFunds
	ReasonUnknownDebitAccount  = chain.ReasonUnknownDebitAccount
	ReasonUnknownCreditAccount = chain.ReasonUnknownCreditAccount
	ReasonCurrencyMismatch     = chain.ReasonCurrencyMismatch
	ReasonNotAuthorized        = chain.ReasonNotAuthorized
	ReasonSameAccount          = chain.ReasonSameAccount
	ReasonOverflow             = chain.ReasonOverflow
	ReasonAccountExists        = chain.ReasonAccountExists
	ReasonAccountNotEmpty      = chain.ReasonAccountNotEmpty
	ReasonUnknownCurrency      = chain.ReasonUnknownCurrency
	ReasonAccountLimit         = chain.ReasonAccountLimit
	ReasonInvalidChange        = chain.ReasonInvalidChange
	ReasonInsufficientApproval = chain.ReasonInsufficientApproval
	ReasonUnknownKey           = chain.ReasonUnknownKey
	ReasonBatchExpired         = chain.ReasonBatchExpired
	ReasonCreatedTooLongAgo    = chain.ReasonCreatedTooLongAgo
	ReasonCreatedInFuture      = chain.ReasonCreatedInFuture
	ReasonChangeLimit          = chain.ReasonChangeLimit

	ReasonHoldRequired          = chain.ReasonHoldRequired
	ReasonHoldNotOpen           = chain.ReasonHoldNotOpen
	ReasonHoldLimit             = chain.ReasonHoldLimit
	ReasonChangeApplied         = chain.ReasonChangeApplied
	ReasonExpired               = chain.ReasonExpired
	ReasonUnknownOriginal       = chain.ReasonUnknownOriginal
	ReasonReturnExceedsOriginal = chain.ReasonReturnExceedsOriginal
	ReasonReturnLimit           = chain.ReasonReturnLimit
	ReasonLegIDUsed             = chain.ReasonLegIDUsed
	ReasonLegTooOld             = chain.ReasonLegTooOld
	ReasonKeyLimitExceeded      = chain.ReasonKeyLimitExceeded
	ReasonApprovalRequired      = chain.ReasonApprovalRequired
	ReasonInvalidApproval       = chain.ReasonInvalidApproval
	ReasonHoldAccepted          = chain.ReasonHoldAccepted
	ReasonHoldRejected          = chain.ReasonHoldRejected
	ReasonWithdrawn             = chain.ReasonWithdrawn
	ReasonDailyLimitExceeded    = chain.ReasonDailyLimitExceeded
	ReasonPreconditionFailed    = chain.ReasonPreconditionFailed
	ReasonHistoryNotChecked     = chain.ReasonHistoryNotChecked
	ReasonObsoleteForm          = chain.ReasonObsoleteForm
	ReasonStaleAlias            = chain.ReasonStaleAlias
	ReasonPayerSuspended        = chain.ReasonPayerSuspended
	ReasonPayeeSuspended        = chain.ReasonPayeeSuspended
	ReasonAccountNotPermitted   = chain.ReasonAccountNotPermitted
	ReasonAliasRequired         = chain.ReasonAliasRequired
	ReasonIDTimeMismatch        = chain.ReasonIDTimeMismatch
)

// LookupKey identifies an operation. CreatedAtMs is optional; with it, a query for an ID beyond the
// retention period is answered as pruned rather than pending.
type LookupKey struct {
	Signer      string
	ID          string
	CreatedAtMs int64
}

// fillCreationTime takes a missing creation time from a generated ID.
func (k *LookupKey) fillCreationTime() {
	if k.CreatedAtMs == 0 {
		k.CreatedAtMs, _ = chain.ParseGeneratedID(k.ID)
	}
}

// ReadGenesis reads and validates a genesis file.
func ReadGenesis(path string) (*Genesis, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read genesis file: %w", err)
	}
	genesis, err := ParseGenesis(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return genesis, nil
}

// ParseGenesis validates the contents of a genesis file.
func ParseGenesis(data []byte) (*Genesis, error) { return chain.ParseGenesis(data) }

// ParseAmount converts a decimal such as "12.50" to minor units of currency. It refuses what is not exact.
func ParseAmount(text string, currency Currency) (int64, error) {
	return money.ParseAmount(text, currency)
}

// FormatAmount is the inverse of [ParseAmount].
func FormatAmount(minorUnits int64, currency Currency) string {
	return money.FormatAmount(minorUnits, currency)
}

// NewOperation returns an operation of kind with an ID from GenerateID, created now. To survive its own crash,
// the caller stores the complete operation before it submits it.
func NewOperation(kind Kind) Operation {
	createdAtMs := time.Now().UnixMilli()
	return Operation{Kind: kind, ID: GenerateID(createdAtMs), CreatedAtMs: createdAtMs}
}

// SetCreationTime moves the creation time of a new operation, such as to Verifier.GetChainTime. Its lifetime stays, and
// a generated ID is replaced. An operation that may have been submitted must stay unchanged.
func SetCreationTime(operation *Operation, createdAt time.Time) {
	createdAtMs := createdAt.UnixMilli()
	if IsGeneratedID(operation.ID, operation.CreatedAtMs) {
		operation.ID = GenerateID(createdAtMs)
	}
	if operation.ExpiresAtMs != 0 {
		operation.ExpiresAtMs += createdAtMs - operation.CreatedAtMs
	}
	operation.CreatedAtMs = createdAtMs
}

// NewMessage returns NewOperation for a message to the owner of recipientAccount, whose entries then show details.
func NewMessage(ownAccount, recipientAccount string, details *Details) Operation {
	operation := NewOperation(KindMessage)
	operation.Debit, operation.Credit, operation.Details = ownAccount, recipientAccount, details
	return operation
}

// NewTransfer returns NewOperation for a transfer of amount minor units.
func NewTransfer(debit, credit string, amount int64, currency string) Operation {
	operation := NewOperation(KindTransfer)
	operation.Debit, operation.Credit, operation.Amount, operation.Currency = debit, credit, amount, currency
	return operation
}
