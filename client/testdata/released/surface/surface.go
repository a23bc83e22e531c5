// Package surface uses each name that docs/sdk.md and docs/integration.md of release 0.1.0 describe, with its type.
package surface

import (
	"context"
	"net"
	"time"

	"github.com/wickerline/wickerline/client"
)

type onEntries = func(*client.CommittedBlock, []client.Entry) error

type releasedClient interface {
	Close()
	AdvanceHeight(uint64)
	GetVerifiedHeight() uint64
	WaitUntilReady(context.Context) error
	WaitForCapacity(context.Context) error
	Submit(context.Context, client.Operation) (*client.Receipt, error)
	SubmitAsync(client.Operation, func(*client.Receipt, error)) error
	Cancel(context.Context, string, int64) (*client.Receipt, error)
	GetOperationStatus(context.Context, client.LookupKey) (*client.Receipt, error)
	GetAccount(context.Context, string) (client.Account, uint64, error)
	ListAccounts(context.Context, string, string, int) ([]client.Account, uint64, error)
	GetBlock(context.Context, uint64) (*client.CommittedBlock, error)
	GetCommit(context.Context, uint64) (client.Commit, error)
	StreamBlocks(context.Context, uint64, func(*client.CommittedBlock) error) error
	StreamCommits(context.Context, uint64, func(client.Commit) error) error
	StreamEntries(context.Context, string, client.Cursor, onEntries) error
	FetchLatestEpoch(context.Context) (*client.Epoch, error)
	ListCurrencies(context.Context) ([]client.Currency, error)
	ListEvidence(context.Context) ([]client.EvidenceRecord, error)
	GetNodeStatus(context.Context) (*client.NodeStatus, error)
}

type releasedVerifier interface {
	GetChainID() client.Hash
	GetLatestEpoch() *client.Epoch
	AddEpochChange(client.EpochChange) error
	ListEpochChanges(uint64) []client.EpochChange
	VerifyCommit(client.Commit) error
	VerifyReceipt(*client.Receipt) error
	ExportReceipt(*client.Receipt) ([]byte, error)
	ImportReceipt([]byte) (*client.Receipt, error)
}

var (
	_ releasedClient   = (*client.Client)(nil)
	_ releasedVerifier = (*client.Verifier)(nil)

	_ func(client.Config) (*client.Client, error)          = client.New
	_ func(*client.Genesis) (*client.Verifier, error)      = client.NewVerifier
	_ func(client.Hash, *client.Epoch) *client.Verifier    = client.NewCheckpointVerifier
	_ func(string) (*client.Genesis, error)                = client.ReadGenesis
	_ func(string) (*client.PrivateKey, error)             = client.ReadKey
	_ func(string) (client.Profile, error)                 = client.ReadProfile
	_ func(string, client.Profile) error                   = client.WriteProfile
	_ func(client.Profile) (client.Config, error)          = client.Profile.BuildConfig
	_ func(client.Kind) client.Operation                   = client.NewOperation
	_ func(string, string, int64, string) client.Operation = client.NewTransfer
	_ func(string) (client.Cursor, error)                  = client.ParseCursor
	_ func(*client.CommittedBlock, string) []client.Entry  = client.ListEntries
	_ func(*client.Receipt) client.Position                = (*client.Receipt).GetPosition
	_ func(*client.CommittedBlock, int) *client.Receipt    = (*client.CommittedBlock).BuildReceipt

	_ = client.Config{
		Verifier: nil, Signer: "", Key: (*client.PrivateKey)(nil), Endpoints: []string{}, Timeout: time.Second, MaxPending: 1,
		MaxBatchOperations: 1, MinBatchGap: time.Second, BatchLifetime: time.Second, DialContext: new(net.Dialer).DialContext,
	}.Key.GetPublicKey
	_ = client.Profile{GenesisFile: "", Signer: "", KeyFile: "", Endpoints: []string{}}
	_ = client.Operation{Kind: client.KindTransfer, ID: "", CreatedAtMs: 0, Debit: "", Credit: "", Currency: "", Amount: 0, Memo: ""}
	_ = client.Account{Name: "", Currency: "", Balance: 0}
	_ = client.Entry{
		Cursor: client.Cursor{Height: 0, Index: 0, Side: client.SideCredit}, TimeMs: 0, Kind: client.KindIssue,
		Account: "", Counterparty: "", Currency: "", Amount: 0, Signer: "", ID: "", Memo: "",
	}
	_ = []client.Kind{client.KindCancel, client.KindOpenAccount, client.KindCloseAccount, client.KindRedeem, client.KindGovern}
	_ = []client.Outcome{client.OutcomeSettled, client.OutcomeRejected, client.OutcomeCancelled, client.OutcomeConflict}
	_ = []error{
		client.ErrQueueFull, client.ErrClosed, client.ErrPruned, client.ErrAccountNotFound,
		&client.PendingError{Key: client.LookupKey{Signer: "", ID: "", CreatedAtMs: 0}, Cause: nil},
		&client.RefusalError{Endpoint: "", Message: "", Retryable: false}, &client.RefusedCopyError{Receipt: nil},
	}
)
