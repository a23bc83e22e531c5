package chain_test

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
)

const genesisTimeMs = 1_800_000_000_000

var verifier = new(chain.Ed25519Verifier)

// mustGet returns value and panics on err. Fixtures are constant, so an error is a bug in them.
func mustGet[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// deriveKey returns the key whose seed is the SHA-256 digest of label.
func deriveKey(label string) *chain.PrivateKey {
	return chain.NewPrivateKey(sha256.Sum256([]byte(label)))
}

// buildValidators returns one validator per stake, named FIRM-n from firstNumber.
func buildValidators(firstNumber int, stakes ...uint64) (validators []chain.Validator) {
	for index, stake := range stakes {
		name := fmt.Sprintf("FIRM-%d", firstNumber+index)
		validators = append(validators, chain.Validator{
			Name: name, Site: []string{"london", "tokyo"}[index%2], Stake: stake,
			ConsensusKey: deriveKey(name).GetPublicKey(),
			PeerAddress:  fmt.Sprintf("127.0.0.1:%d", 7000+firstNumber+index),
		})
	}
	return validators
}

// buildGenesis returns four firms. The first three hold exactly two thirds of the stake plus 1, the
// last three exactly two thirds, and the stakes do not fit a float64.
func buildGenesis() *chain.Genesis {
	const unit = 1 << 56
	genesis := &chain.Genesis{
		Version: 1, Name: "vectors", Time: time.UnixMilli(genesisTimeMs + 250).UTC(), PipelineDepth: 3,
		Parameters: getV1Parameters(), Sites: []string{"tokyo", "unused"},
		Currencies: []chain.Currency{{Code: "EUR", Decimals: 2}, {Code: "JPY"}},
		Issuers: []chain.Issuer{
			{
				Name: "BANK", Currencies: []string{"EUR", "JPY"},
				PaymentKeys: []chain.PublicKey{deriveKey("BANK payment").GetPublicKey()},
			},
		},
		Accounts: []chain.GenesisAccount{
			{Account: "FIRM-0/main", Currency: "EUR", Balance: 1<<62 + 1}, {Account: "FIRM-1/main", Currency: "EUR"},
		},
	}
	genesis.Parameters.MinBlockIntervalMs = 1500
	for _, validator := range buildValidators(0, 2*unit, unit, unit+1, 2*unit-1) {
		genesis.Firms = append(genesis.Firms, chain.Firm{
			Validator: validator, PaymentKeys: []chain.PublicKey{deriveKey(validator.Name + " payment").GetPublicKey()},
		})
	}
	return genesis
}

var (
	chainID      = buildGenesis().ComputeChainID()
	genesisEpoch = mustGet(buildGenesis().BuildEpoch())
)

func buildEpoch(number, startHeight uint64, validators []chain.Validator) *chain.Epoch {
	currencies := append(buildGenesis().Currencies, chain.Currency{Code: "KWD", Decimals: 3})
	return mustGet(chain.NewEpoch(number, startHeight, getV1Parameters(), nil, validators, currencies...))
}

// listOperations returns one operation of each kind.
func listOperations() []chain.Operation {
	operations := []chain.Operation{
		{
			Kind: chain.KindTransfer, Debit: "FIRM-0/main", Credit: "FIRM-1/main", Currency: "EUR", Amount: 1<<53 + 1,
			Memo: "\ufeffRechnung № 7 💶",
		},
		{Kind: chain.KindCancel},
		{Kind: chain.KindOpenAccount, Credit: "FIRM-0/yen", Currency: "JPY"},
		{Kind: chain.KindCloseAccount, Debit: "FIRM-0/yen"},
		{Kind: chain.KindIssue, Credit: "FIRM-0/main", Currency: "EUR", Amount: 1<<63 - 1},
		{Kind: chain.KindRedeem, Debit: "FIRM-0/main", Currency: "EUR", Amount: 1, Memo: "redemption"},
		{Kind: chain.KindGovern, Payload: "\x00\xff\x01"},
	}
	for index := range operations {
		operations[index].ID, operations[index].CreatedAtMs = fmt.Sprintf("id %d", index), genesisTimeMs+int64(index)
	}
	return operations
}

func signBatch(operations ...chain.Operation) *chain.Batch {
	return mustGet(chain.SignBatch(chainID, "FIRM-0", deriveKey("FIRM-0 payment"), genesisTimeMs+60_000, operations))
}

func signVote(epoch *chain.Epoch, validator int, ballot chain.Ballot) chain.Vote {
	return chain.Vote{
		Ballot: ballot, Validator: validator,
		Signature: deriveKey(epoch.Validators[validator].Name).Sign(ballot.BuildMessage(chainID)),
	}
}

// signCertificate signs ballot with signers, in increasing order, or by default with all of epoch.
func signCertificate(epoch *chain.Epoch, ballot chain.Ballot, signers ...int) *chain.Certificate {
	certificate := &chain.Certificate{Ballot: ballot}
	for validator := range epoch.Validators {
		if len(signers) == 0 || slices.Contains(signers, validator) {
			certificate.Signers.Set(validator)
			certificate.Signatures = append(certificate.Signatures, signVote(epoch, validator, ballot).Signature)
		}
	}
	return certificate
}

func buildPrecommit(header *chain.Header) chain.Ballot {
	return chain.Ballot{Step: chain.StepPrecommit, Height: header.Height, Round: 2, BlockHash: header.ComputeHash()}
}

func buildEvidence() chain.Evidence {
	ballot := chain.Ballot{Step: chain.StepPrevote, Height: 1}
	first := signVote(genesisEpoch, 3, ballot)
	ballot.BlockHash = chain.Hash{1}
	return chain.Evidence{
		Key: genesisEpoch.Validators[3].ConsensusKey, First: first, Second: signVote(genesisEpoch, 3, ballot),
	}
}

// buildBlock returns a block of listOperations in two batches, with every outcome among its
// results, certified by all of epoch.
func buildBlock(height uint64, epoch, nextEpoch *chain.Epoch) *chain.CommittedBlock {
	operations := listOperations()
	batches := []*chain.Batch{signBatch(operations[:2]...), signBatch(operations[2:]...)}
	results := []chain.Result{
		{Outcome: chain.OutcomeSettled},
		{Outcome: chain.OutcomeCancelled},
		{Outcome: chain.OutcomeRejected, Reason: chain.ReasonAccountExists},
		{Outcome: chain.OutcomeSettled, Original: chain.Position{Height: 1, Index: 70_000}},
		{Outcome: chain.OutcomeConflict, Original: chain.Position{Height: 1}},
		{Outcome: chain.OutcomeRefused, Reason: chain.ReasonCreatedInFuture},
		{Outcome: chain.OutcomeRejected, Reason: chain.ReasonInvalidChange},
	}
	manifest := &chain.Manifest{Evidence: []chain.Evidence{buildEvidence()}, BatchIDs: chain.ListBatchIDs(batches)}
	manifest.Header = &chain.Header{
		ChainID: chainID, Height: height, Round: 1, Proposer: 1, TimeMs: genesisTimeMs + 100*int64(height),
		ParentHash: chain.Hash{2}, DataHash: chain.ComputeDataHash(manifest.BatchIDs, manifest.Evidence),
		OperationCount: len(results), ResultsRoot: chain.BuildResultsTree(batches, results).GetRoot(),
		StateHash: chain.Hash{3},
		EpochHash: epoch.GetHash(), NextEpochHash: nextEpoch.GetHash(), Absent: chain.Bitmap{4},
	}
	return &chain.CommittedBlock{
		Block: &chain.Block{Manifest: manifest, Batches: batches}, Results: results,
		Certificate: signCertificate(epoch, buildPrecommit(manifest.Header)),
	}
}

func buildEpochChange(height uint64, epoch, nextEpoch *chain.Epoch) chain.EpochChange {
	return chain.EpochChange{Commit: buildBlock(height, epoch, nextEpoch).GetCommit(), Epoch: nextEpoch}
}

// Blocks 10 and 11 both change the epoch, so with three heights in flight epoch 0 certifies both.
var (
	firstEpoch   = buildEpoch(1, 13, buildValidators(1, 1, 1, 1, 1))
	secondEpoch  = buildEpoch(2, 14, buildValidators(10, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1))
	epochChanges = []chain.EpochChange{
		buildEpochChange(10, genesisEpoch, firstEpoch), buildEpochChange(11, genesisEpoch, secondEpoch),
	}
)

func getV1Parameters() chain.Parameters {
	parameters := chain.GetDefaultParameters()
	parameters.ProtocolVersion = chain.ProtocolV1
	return parameters
}
