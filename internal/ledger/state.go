package ledger

import (
	"maps"
	"math/big"
	"slices"
	"strings"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/codec"
	"github.com/wickerline/wickerline/internal/ledger/idindex"
)

const (
	tagState    = "wickerline/1/state\x00"
	tagRegistry = "wickerline/1/registry\x00"
	tagNames    = "wickerline/1/account-names\x00"
)

// supplyBytes holds the sum of maxAccounts balances.
const supplyBytes = 16

// state is the preimage of the state hash at one height. It names the two large collections,
// accounts and ID records, by the digests of their parts. It is immutable once hash is set.
type state struct {
	height uint64
	// horizonMs is the oldest allowed creation time. It never decreases, even if governance lengthens
	// the retention, so an operation whose record has expired can never execute again.
	horizonMs    int64
	supply       map[string]*big.Int // The sum of each currency's balances. The values are immutable.
	accountCount int
	groups       []accountGroup
	registry     *registry
	ids          idindex.Log

	hash chain.Hash
}

// accountGroup authenticates groupAccounts consecutive accounts; the last group may have fewer.
type accountGroup struct {
	nameBytes   int
	namesDigest chain.Hash
	balanceRoot chain.Hash
}

const encodedGroupBytes = 4 + 2*len(chain.Hash{})

func (g accountGroup) EncodeTo(w *codec.Writer) {
	w.PutUint32(uint32(g.nameBytes))
	g.namesDigest.EncodeTo(w)
	g.balanceRoot.EncodeTo(w)
}

func readAccountGroup(r *codec.Reader) accountGroup {
	return accountGroup{int(r.ReadUint32()), chain.ReadHash(r), chain.ReadHash(r)}
}

// addAccount counts a new account with nameRecord. The state owns its groups.
func (s *state) addAccount(nameRecord []byte) {
	if s.accountCount%groupAccounts == 0 {
		s.groups = append(s.groups, accountGroup{})
	}
	group := &s.groups[len(s.groups)-1]
	group.nameBytes += len(nameRecord)
	group.namesDigest = extendNamesDigest(group.namesDigest, nameRecord)
	s.accountCount++
}

// getSupply returns a copy of the supply of currency.
func (s *state) getSupply(currency string) *big.Int {
	if supply := s.supply[currency]; supply != nil {
		return new(big.Int).Set(supply)
	}
	return new(big.Int)
}

// addSupply changes the supply of currency. The state owns its map.
func (s *state) addSupply(currency string, amount int64) {
	supply := s.getSupply(currency)
	s.supply[strings.Clone(currency)] = supply.Add(supply, big.NewInt(amount)) // currency may alias a batch.
}

// setBalanceRoots copies the roots of tree into the state's groups.
func (s *state) setBalanceRoots(tree *balanceTree) {
	roots := tree.computeRoots()
	for index := range s.groups {
		s.groups[index].balanceRoot = chain.Hash(roots[index*hashBytes:])
	}
}

func (s *state) encodeSummary(w *codec.Writer) {
	w.PutUint64(s.height)
	w.PutInt64(s.horizonMs)
	w.PutUint32(uint32(len(s.supply)))
	for _, currency := range slices.Sorted(maps.Keys(s.supply)) {
		w.PutString8(currency)
		w.PutFixed(s.supply[currency].FillBytes(make([]byte, supplyBytes)))
	}
	w.PutUint32(uint32(s.accountCount))
	codec.PutList(w, s.groups)
}

func (s *state) computeHash() chain.Hash {
	w := &codec.Writer{Buffer: make([]byte, 0, 128+len(s.groups)*encodedGroupBytes)}
	s.encodeSummary(w)
	idsHash := s.ids.ComputeHash()
	return chain.ComputeHash(tagState, s.registry.digest[:], idsHash[:], w.Buffer)
}

func (s *state) EncodeTo(w *codec.Writer) {
	s.encodeSummary(w)
	s.registry.EncodeTo(w)
	s.ids.EncodeTo(w)
}

// readState decodes a state. Nothing in it may be used before its hash has been authenticated.
func readState(r *codec.Reader) *state {
	s := &state{height: r.ReadUint64(), horizonMs: r.ReadInt64(), supply: map[string]*big.Int{}}
	for range r.ReadCount(supplyBytes) {
		currency := r.ReadString8()
		s.supply[currency] = new(big.Int).SetBytes(r.ReadFixed(supplyBytes))
	}
	s.accountCount, s.groups = int(r.ReadUint32()), codec.ReadList(r, encodedGroupBytes, readAccountGroup)
	s.registry, s.ids = readRegistry(r), idindex.ReadLog(r)
	if r.GetError() == nil {
		s.hash = s.computeHash()
	}
	return s
}
