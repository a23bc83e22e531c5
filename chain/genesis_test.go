package chain_test

import (
	"bytes"
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
)

func marshalGenesis(modify func(*chain.Genesis)) []byte {
	genesis := buildGenesis()
	modify(genesis)
	return mustGet(json.Marshal(genesis))
}

func TestParseGenesisNamesInvalidField(t *testing.T) {
	for expected, modify := range map[string]func(*chain.Genesis){
		"version is 2":              func(g *chain.Genesis) { g.Version = 2 },
		`name ""`:                   func(g *chain.Genesis) { g.Name = "" },
		"pipeline_depth 0":          func(g *chain.Genesis) { g.PipelineDepth = 0 },
		"pipeline_depth 9":          func(g *chain.Genesis) { g.PipelineDepth = 9 },
		"protocol_version":          func(g *chain.Genesis) { g.Parameters.ProtocolVersion = 0 },
		"max_block_bytes 1 ":        func(g *chain.Genesis) { g.Parameters.MaxBlockBytes = 1 },
		"min_block_interval 2001":   func(g *chain.Genesis) { g.Parameters.MinBlockIntervalMs = 2001 },
		"id_retention 999":          func(g *chain.Genesis) { g.Parameters.IDRetentionMs = 999 },
		`site "xxx`:                 func(g *chain.Genesis) { g.Sites[1] = strings.Repeat("x", 256) },
		"has 0 members":             func(g *chain.Genesis) { g.Firms = nil },
		"has stake 0":               func(g *chain.Genesis) { g.Firms[0].Stake = 0 },
		"total stake exceeds":       func(g *chain.Genesis) { g.Firms[0].Stake = chain.MaxTotalStake },
		"FIRM-0 repeats":            func(g *chain.Genesis) { g.Firms[1].Name = "FIRM-0" },
		"FIRM-1 repeats":            func(g *chain.Genesis) { g.Firms[1].ConsensusKey = g.Firms[0].ConsensusKey },
		"consensus_key of firm":     func(g *chain.Genesis) { g.Firms[0].ConsensusKey = chain.PublicKey{} },
		"payment_keys of signer":    func(g *chain.Genesis) { g.Issuers[0].PaymentKeys[0] = chain.PublicKey{1} },
		"signer FIRM-2 must have":   func(g *chain.Genesis) { g.Firms[2].PaymentKeys = nil },
		"signer FIRM-3 must have":   func(g *chain.Genesis) { g.Issuers[0].Name = "FIRM-3" },
		`currency "eur"`:            func(g *chain.Genesis) { g.Currencies[0].Code = "eur" },
		"currency EUR is repeated":  func(g *chain.Genesis) { g.Currencies[1].Code = "EUR" },
		"more than 18 decimals":     func(g *chain.Genesis) { g.Currencies[1].Decimals = 19 },
		"issuer BANK names":         func(g *chain.Genesis) { g.Issuers[0].Currencies[0] = "USD" },
		"must be FIRM/NAME":         func(g *chain.Genesis) { g.Accounts[0].Account = "FIRM-0/a/b" },
		"FIRM-0/main is repeated":   func(g *chain.Genesis) { g.Accounts[1].Account = "FIRM-0/main" },
		"firm that is not in firms": func(g *chain.Genesis) { g.Accounts[0].Account = "BANK/main" },
		`names currency "GBP"`:      func(g *chain.Genesis) { g.Accounts[0].Currency = "GBP" },
		"balance -1":                func(g *chain.Genesis) { g.Accounts[0].Balance = -1 },
	} {
		_, err := chain.ParseGenesis(marshalGenesis(modify))
		require.ErrorContains(t, err, expected)
	}
}

func TestChainIDCoversEveryField(t *testing.T) {
	chainIDs := map[chain.Hash]bool{chainID: true}
	otherKey := deriveKey("other").GetPublicKey()
	for index, modify := range []func(*chain.Genesis){
		func(g *chain.Genesis) { g.Name += "x" },
		func(g *chain.Genesis) { g.Time = g.Time.Add(time.Millisecond) },
		func(g *chain.Genesis) { g.PipelineDepth++ },
		func(g *chain.Genesis) { g.Parameters.ProtocolVersion++ },
		func(g *chain.Genesis) { g.Parameters.MaxBlockBytes++ },
		func(g *chain.Genesis) { g.Parameters.MinBlockIntervalMs++ },
		func(g *chain.Genesis) { g.Parameters.IDRetentionMs++ },
		func(g *chain.Genesis) { g.Sites = nil },
		func(g *chain.Genesis) { g.Currencies[0].Decimals++ },
		func(g *chain.Genesis) { g.Firms[3].Name += "x" },
		func(g *chain.Genesis) { g.Firms[3].Site += "x" },
		func(g *chain.Genesis) { g.Firms[3].Stake++ },
		func(g *chain.Genesis) { g.Firms[3].ConsensusKey = otherKey },
		func(g *chain.Genesis) { g.Firms[3].PeerAddress = "other:1" },
		func(g *chain.Genesis) { g.Firms[3].PaymentKeys[0] = otherKey },
		func(g *chain.Genesis) { g.Issuers[0].Name += "x" },
		func(g *chain.Genesis) { g.Issuers[0].Currencies = nil },
		func(g *chain.Genesis) { g.Issuers[0].PaymentKeys[0] = otherKey },
		func(g *chain.Genesis) { g.Accounts[0].Account += "x" },
		func(g *chain.Genesis) { g.Accounts[0].Currency = "JPY" },
		func(g *chain.Genesis) { g.Accounts[0].Balance++ },
	} {
		modifiedID := mustGet(chain.ParseGenesis(marshalGenesis(modify))).ComputeChainID()
		require.False(t, chainIDs[modifiedID], "modification %d", index)
		chainIDs[modifiedID] = true
	}
}

func FuzzParseGenesis(f *testing.F) {
	f.Add(mustGet(json.Marshal(buildGenesis())))
	f.Fuzz(func(t *testing.T, data []byte) {
		genesis, err := chain.ParseGenesis(data)
		if err != nil {
			return
		}
		genesis.Time = genesis.Time.UTC()
		var rewritten bytes.Buffer
		if json.NewEncoder(&rewritten).Encode(genesis) != nil {
			return // A year beyond 9999 in UTC has no RFC 3339 form.
		}
		require.Equal(t, genesis.ComputeChainID(), mustGet(chain.ParseGenesis(rewritten.Bytes())).ComputeChainID())
	})
}
