// Package ledgertest builds small chains for the tests of the ledger and its users.
package ledgertest

import (
	"crypto/sha256"
	"fmt"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/governance"
)

// The fixed names and values of NewGenesis.
const (
	Issuer         = "central-bank"
	StartTimeMs    = 1_800_000_000_000
	OpeningBalance = 1_000_000
)

// GetFirmName returns the name of the firm with index.
func GetFirmName(index int) string { return fmt.Sprintf("firm-%03d", index) }

// GetAccountName returns the name of the genesis account with index.
func GetAccountName(index, firmCount int) string {
	return fmt.Sprintf("%s/account-%d", GetFirmName(index%firmCount), index/firmCount)
}

// DeriveKey returns the key with label.
func DeriveKey(label string) *chain.PrivateKey {
	return chain.NewPrivateKey(sha256.Sum256([]byte(label)))
}

// GetPaymentKey returns the genesis payment key of a firm or of Issuer.
func GetPaymentKey(signer string) *chain.PrivateKey { return DeriveKey("payment " + signer) }

// GetConsensusKey returns the genesis consensus key of a firm.
func GetConsensusKey(firm string) *chain.PrivateKey { return DeriveKey("consensus " + firm) }

// NewGenesis returns a genesis with equal stakes, the currencies EUR and JPY, an issuer of EUR, and
// accountCount EUR accounts that are spread over the firms.
func NewGenesis(firmCount, accountCount int) *chain.Genesis {
	genesis := &chain.Genesis{
		Version: chain.FormatVersion, Name: "test", Time: time.UnixMilli(StartTimeMs),
		PipelineDepth: chain.DefaultPipelineDepth,
		Parameters:    chain.GetDefaultParameters(), Sites: []string{"main"},
		Currencies: []chain.Currency{{Code: "EUR", Decimals: 2}, {Code: "JPY"}},
		Issuers: []chain.Issuer{
			{
				Name: Issuer, Currencies: []string{"EUR"},
				PaymentKeys: []chain.PublicKey{GetPaymentKey(Issuer).GetPublicKey()},
			},
		},
		Accounts: make([]chain.GenesisAccount, accountCount),
	}
	for index := range firmCount {
		name := GetFirmName(index)
		genesis.Firms = append(genesis.Firms, chain.Firm{
			Validator: chain.Validator{
				Name: name, Site: "main", Stake: 1, ConsensusKey: GetConsensusKey(name).GetPublicKey(),
				PeerAddress: fmt.Sprintf("127.0.0.1:%d", 1000+index),
			},
			PaymentKeys: []chain.PublicKey{GetPaymentKey(name).GetPublicKey()},
		})
	}
	for index := range genesis.Accounts {
		genesis.Accounts[index] = chain.GenesisAccount{
			Account: GetAccountName(index, firmCount), Currency: "EUR", Balance: OpeningBalance,
		}
	}
	return genesis
}

// BuildGovernance returns an operation that carries actions, signed by extraKeys and by the genesis
// consensus keys of the first approverCount firms.
func BuildGovernance(
	chainID chain.Hash, id string, timeMs int64, approverCount int, extraKeys []*chain.PrivateKey,
	actions ...governance.Action,
) (chain.Operation, error) {
	change, err := governance.NewChange(chainID, "", time.UnixMilli(timeMs).Add(time.Hour), actions...)
	if err != nil {
		return chain.Operation{}, err
	}
	for index := range approverCount {
		change.Sign(GetConsensusKey(GetFirmName(index)))
	}
	for _, key := range extraKeys {
		change.Sign(key)
	}
	return chain.Operation{Kind: chain.KindGovern, ID: id, CreatedAtMs: timeMs, Payload: change.EncodePayload()}, nil
}

// BuildUnsignedBatch returns a batch with the fields that execution reads. It skips signing and
// encoding, which would dominate tests and benchmarks of execution.
func BuildUnsignedBatch(
	signer string, key chain.PublicKey, deadlineMs int64, operations ...chain.Operation,
) *chain.Batch {
	batch := &chain.Batch{Signer: signer, Key: key, DeadlineMs: deadlineMs, Operations: operations}
	for index := range operations {
		batch.OperationDigests = append(batch.OperationDigests, operations[index].ComputeDigest(signer))
		batch.ID = chain.ComputeHash("", batch.ID[:], batch.OperationDigests[index][:])
	}
	return batch
}
