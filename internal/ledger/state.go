package ledger

import (
	"cmp"
	"maps"
	"math/big"
	"slices"
	"strings"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/ledger/idindex"
	"github.com/wickerline/wickerline/internal/ledger/quota"
)

const (
	tagRemainder = "wickerline/2/state-remainder\x00"
	tagRegistry  = "wickerline/1/registry\x00"
	tagNames     = "wickerline/1/account-names\x00"
)

// supplyBytes holds the sum of maxAccounts balances.
const supplyBytes = 16

// state is the preimage of the state hash at one height. It names the large collections,
// accounts, records and IDs, by the digests of their parts. It is immutable once hash is set.
type state struct {
	height uint64
	// horizonMs is the oldest allowed creation time. It never decreases, even if governance lengthens
	// the retention, so an operation whose record has expired can never execute again.
	horizonMs    int64
	supply       map[string]*big.Int // The sum of each currency's balances. The values are immutable.
	accountCount int
	groups       []accountGroup
	registry     *registry
	logs         logSet
	// usage, roots and recordParts are empty under protocol 1.
	usage       quota.Usage
	roots       chain.StateRoots
	recordParts []recordPart

	hash chain.Hash
	// The trees are not part of a decoded manifest.
	nameIndex nameIndex
	records   *recordTree
}

// getProtocol returns the rules of the block at the state's height.
func (s *state) getProtocol() *chain.Protocol { return &s.registry.governance.Protocol }

// selectProtocol returns the rules of input, a child of s. The state holds only the latest epoch, which hides
// the activation height if another epoch follows within the pipeline depth; Input.Epoch settles that case.
func (s *state) selectProtocol(input Input) chain.Protocol {
	epoch := cmp.Or(input.Epoch, s.registry.nextEpoch)
	if input.Height >= epoch.StartHeight && epoch.Parameters.ProtocolVersion > s.getProtocol().Version {
		return epoch.Parameters.GetProtocol()
	}
	return *s.getProtocol()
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
func (s *state) setBalanceRoots(tree *balanceTree, runner chain.ParallelRunner) {
	roots := tree.computeRoots(runner)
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

// buildTopLevels returns the levels of the balance tree from the roots of the groups to its own root.
func (s *state) buildTopLevels() [][]byte {
	roots := make([]byte, 0, len(s.groups)*hashBytes)
	for index := range s.groups {
		roots = append(roots, s.groups[index].balanceRoot[:]...)
	}
	return buildLevels(roots, chain.BalanceTreeDepth-treeDepth)
}

// computeHash sets hash and the roots that follow from the other fields.
func (s *state) computeHash() {
	s.hash = s.computeHashV1()
	if !s.getProtocol().HasStateProofs {
		return
	}
	w := new(codec.Writer)
	s.logs[cancelLog].ComputeHash().EncodeTo(w)
	s.logs[batchLog].ComputeHash().EncodeTo(w)
	codec.PutList(w, s.recordParts)
	s.usage.EncodeSummary(w, s.getProtocol())
	s.roots.Remainder = chain.ComputeHash(tagRemainder, s.hash[:], w.Buffer)
	copy(s.roots.Balances[:], s.buildTopLevels()[chain.BalanceTreeDepth-treeDepth])
	s.hash = s.roots.ComputeHash()
}

func (s *state) EncodeTo(w *codec.Writer) {
	s.encodeSummary(w)
	s.registry.EncodeTo(w)
	s.logs[idLog].EncodeTo(w)
	if s.getProtocol().HasStateProofs {
		s.logs[cancelLog].EncodeTo(w)
		s.logs[batchLog].EncodeTo(w)
		codec.PutList(w, s.recordParts)
		s.usage.EncodeTo(w, s.getProtocol())
		s.roots.Names.EncodeTo(w)
		s.roots.Records.EncodeTo(w)
	}
}

// readState decodes a state. Nothing in it may be used before its hash has been authenticated.
func readState(r *codec.Reader) *state {
	s := &state{height: r.ReadUint64(), horizonMs: r.ReadInt64(), supply: map[string]*big.Int{}}
	for range r.ReadCount(supplyBytes) {
		currency := r.ReadString8()
		s.supply[currency] = new(big.Int).SetBytes(r.ReadFixed(supplyBytes))
	}
	s.accountCount, s.groups = int(r.ReadUint32()), codec.ReadList(r, encodedGroupBytes, readAccountGroup)
	s.registry = readRegistry(r)
	isChained := r.GetError() == nil && s.getProtocol().ChainsIDSegments
	s.logs[idLog] = idindex.ReadLog(r, isChained)
	if r.GetError() == nil && s.getProtocol().HasStateProofs {
		s.logs[cancelLog], s.logs[batchLog] = idindex.ReadLog(r, isChained), idindex.ReadLog(r, isChained)
		s.recordParts = codec.ReadList(r, 4+hashBytes, readRecordPart)
		s.usage = quota.ReadUsage(r, s.getProtocol())
		s.roots.Names, s.roots.Records = chain.ReadHash(r), chain.ReadHash(r)
	}
	if r.GetError() == nil {
		s.computeHash()
	}
	return s
}
