package chain_test

import (
	"crypto/sha256"
	"encoding/binary"
	"hash/crc32"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/ledger"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

// This file computes a governance change and a state hash from docs/reference/formats.md alone, and compares
// them with packages governance and ledger.

// encodeFields writes a string as string8, a byte slice as it is, and an integer at its width.
func encodeFields(fields ...any) (encoded []byte) {
	for _, field := range fields {
		switch field := field.(type) {
		case string:
			encoded = append(append(encoded, byte(len(field))), field...)
		case codec.Encoder:
			encoded = append(encoded, codec.Encode(field)...)
		default:
			encoded = mustGet(binary.Append(encoded, binary.BigEndian, field))
		}
	}
	return encoded
}

func hashFields(tag string, fields ...any) chain.Hash {
	return sha256.Sum256(append([]byte("wickerline/1/"+tag+"\x00"), encodeFields(fields...)...))
}

// encodeSpecifiedChange returns a vote to set the stake of FIRM-1 to 5, with one signature.
func encodeSpecifiedChange() []byte {
	emptyFirm := encodeFields("FIRM-1", "", uint64(5), chain.PublicKey{}, "", uint32(0))
	body := encodeFields(uint8(1), chainID, "", int64(genesisTimeMs), uint32(1), "set_stake", emptyFirm, uint32(0),
		uint64(0), uint64(0))
	key := deriveKey("FIRM-0")
	signature := key.Sign(encodeFields([]byte("wickerline/1/change-signature\x00"), hashFields("change", body)))
	return encodeFields(body, uint32(1), key.GetPublicKey(), signature)
}

func TestGovernanceChangeFollowsSpecification(t *testing.T) {
	change := mustGet(governance.NewChange(chainID, "", time.UnixMilli(genesisTimeMs),
		governance.Action{Kind: governance.SetStake, Name: "FIRM-1", Stake: 5}))
	change.Sign(deriveKey("FIRM-0"))
	require.Equal(t, encodeSpecifiedChange(), []byte(change.EncodePayload()))
}

const firstBlockTimeMs int64 = genesisTimeMs + 1000

func computeSpecifiedRegistryDigest(genesis *chain.Genesis) chain.Hash {
	rules := encodeFields(uint8(1), uint8(3), genesis.Parameters, uint32(0), uint64(0), uint32(2), "tokyo", "unused",
		uint32(4))
	for _, firm := range genesis.Firms {
		rules = encodeFields(rules, firm.Validator, uint32(1), firm.PaymentKeys[0])
	}
	rules = encodeFields(rules, uint32(1), "BANK", uint32(2), "EUR", "JPY", uint32(1),
		genesis.Issuers[0].PaymentKeys[0],
		uint32(2), "EUR", uint8(2), "JPY", uint8(0), uint32(0))
	return hashFields("registry", rules, genesisEpoch, uint32(0), uint32(0))
}

// computeSpecifiedStateHash returns the state hash after a first block that settles transfer.
func computeSpecifiedStateHash(transfer chain.Operation) chain.Hash {
	genesis := buildGenesis()
	idKey, digest := hashFields("id-key", "FIRM-0", []byte(transfer.ID)), transfer.ComputeDigest("FIRM-0")
	record := encodeFields(idKey[:16], digest[:20], uint16(0), uint32(1), uint32(0), uint8(1), uint8(0))
	record = encodeFields(record, crc32.Checksum(record, crc32.MakeTable(crc32.Castagnoli)))
	activeSegment := encodeFields(uint64(0), uint32(1), firstBlockTimeMs, firstBlockTimeMs,
		hashFields("id-segment", chain.Hash{}, record))

	var namesDigest chain.Hash
	var names []byte
	for _, account := range genesis.Accounts {
		nameRecord := encodeFields(account.Account, []byte(account.Currency))
		namesDigest, names = hashFields("account-names", namesDigest, nameRecord), slices.Concat(names, nameRecord)
	}
	supply := genesis.Accounts[0].Balance
	balanceRoot := sha256.Sum256(encodeFields(supply-transfer.Amount, transfer.Amount))
	for range 6 {
		balanceRoot = sha256.Sum256(balanceRoot[:])
	}
	return hashFields("state", computeSpecifiedRegistryDigest(genesis),
		hashFields("id-log", chain.Hash{}, activeSegment),
		uint64(1), firstBlockTimeMs-genesis.Parameters.IDRetentionMs, uint32(1), "EUR", uint64(0), supply,
		uint32(2), uint32(1), uint32(len(names)), namesDigest, balanceRoot)
}

func TestStateHashFollowsSpecification(t *testing.T) {
	state := mustGet(ledger.Open(disk.NewMemory(), buildGenesis(), chainID, ledger.Options{Verifier: verifier}))
	defer state.Close()
	transfer := listOperations()[0]
	execution := mustGet(state.Execute(nil, ledger.Input{
		Height: 1, TimeMs: firstBlockTimeMs, Batches: []*chain.Batch{signBatch(transfer)},
	}))
	require.Equal(t, computeSpecifiedStateHash(transfer), execution.StateHash)
}
