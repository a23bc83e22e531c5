package ledger

import (
	"errors"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/ledger/statetree"
)

// ErrNoProof means that no block of protocol 2 has committed, so no header authenticates a proof.
var ErrNoProof = errors.New("state proofs start with the first block of protocol 2")

// ErrNoHoldLists means that no block of protocol 3 has committed.
var ErrNoHoldLists = errors.New("lists of holds start with the first block of protocol 3")

// Proof shows a part of the state after the block of Header. docs/reference/state-formats.md specifies Encoded.
type Proof struct {
	Header  *chain.Header
	Encoded []byte
}

// beginProof returns a writer that holds the roots of the committed state.
func (c *contents) beginProof() (*codec.Writer, error) {
	if c.state.height == 0 || !c.state.getProtocol().HasStateProofs {
		return nil, ErrNoProof
	}
	w := &codec.Writer{Buffer: make([]byte, 0, 4<<10)}
	c.state.roots.EncodeTo(w)
	return w, nil
}

func (c *contents) finishProof(w *codec.Writer) Proof {
	return Proof{c.headers[len(c.headers)-1], w.Buffer}
}

func putRecordRange(w *codec.Writer, tree *recordTree, start, end string) {
	index := statetree.Records.FindIndex(tree, start)
	statetree.Records.PutProof(w, tree, index, statetree.Records.FindIndex(tree, end)-index)
}

// ProveRecord returns the proof for chain.VerifyRecord and chain.VerifyMember or, with the keys of a payment, for
// chain.VerifyPaymentRecords.
func (r recordReader) ProveRecord(keys ...string) (Proof, error) {
	committed := r.getCommitted()
	w, err := committed.beginProof()
	if err != nil {
		return Proof{}, err
	}
	for _, key := range keys {
		putRecordRange(w, committed.state.records, key, chain.GetNextKey(key))
	}
	return committed.finishProof(w), nil
}

// ProveHolds returns the proof for chain.VerifyHoldPage of up to limit holds.
func (r recordReader) ProveHolds(list chain.HoldList, after string, limit int) (Proof, error) {
	committed := r.getCommitted()
	if !committed.state.getProtocol().HasPaymentRecords {
		return Proof{}, ErrNoHoldLists
	}
	w, err := committed.beginProof()
	if err != nil {
		return Proof{}, err
	}
	tree := committed.state.records
	start, end := chain.GetNameRange(list.GetPrefix(), list.GetPrefix()+after)
	index := statetree.Records.FindIndex(tree, start)
	count := min(statetree.Records.FindIndex(tree, end)-index, max(limit, 1))
	w.PutUint32(uint32(count))
	statetree.Records.PutProof(w, tree, index, count)
	putRecordRange(w, tree, list.GetOmissionKey(), chain.GetNextKey(list.GetOmissionKey()))
	return committed.finishProof(w), nil
}

// ProveSchemeRecords returns the proof for chain.VerifySchemeRecords.
func (r recordReader) ProveSchemeRecords(prefix string) (Proof, error) {
	return r.proveRecordRange(chain.GetSchemeRange(prefix))
}

// ProveMembers returns the proof for chain.VerifyMembers.
func (r recordReader) ProveMembers() (Proof, error) {
	return r.proveRecordRange(chain.GetMemberRange())
}

func (r recordReader) proveRecordRange(start, end string) (Proof, error) {
	committed := r.getCommitted()
	w, err := committed.beginProof()
	if err != nil {
		return Proof{}, err
	}
	putRecordRange(w, committed.state.records, start, end)
	return committed.finishProof(w), nil
}

// ProveAccount returns the proof for chain.VerifyAccount.
func (l *Ledger) ProveAccount(name string) (Proof, error) {
	return l.proveRange(name, chain.GetNextKey(name), 1)
}

// ProveAccounts returns the proof for chain.VerifyAccountPage of up to limit accounts, closed ones included.
func (l *Ledger) ProveAccounts(prefix, after string, limit int) (Proof, error) {
	start, end := chain.GetNameRange(prefix, after)
	return l.proveRange(start, end, max(limit, 1))
}

func (l *Ledger) proveRange(start, end string, limit int) (Proof, error) {
	view := l.viewAccounts(start, end, limit)
	w, err := view.beginProof()
	if err != nil {
		return Proof{}, err
	}
	w.PutUint32(uint32(len(view.slots)))
	view.schema.PutProof(w, view.state.nameIndex(), view.firstIndex, len(view.slots))
	if view.hasMore {
		end = chain.GetNextKey(view.schema.GetKey(view.slots[len(view.slots)-1]))
	}
	putRecordRange(w, view.state.records, chain.GetAccountRecordKey(start), chain.GetAccountRecordKey(end))
	prover := balanceProver{
		groups: view.groups, topLevels: view.state.buildTopLevels(),
		groupLevels: map[int][][]byte{}, isWritten: map[[2]int]bool{},
	}
	for _, slot := range view.slots {
		prover.putPath(w, int(slot))
	}
	return view.finishProof(w), nil
}

// balanceProver rebuilds nodes of the balance tree from frozen pages, since the consensus thread's tree
// is ahead of the committed state. It hashes only the pages that it shows or that changed since the last proof.
type balanceProver struct {
	groups map[int]balancePages
	// topLevels starts at the roots of the groups, and each of groupLevels at level pageDepth.
	topLevels   [][]byte
	groupLevels map[int][][]byte
	isWritten   map[[2]int]bool // By level and index.
}

// putPath appends the nodes from the root to slot that are not yet in the proof.
func (p *balanceProver) putPath(w *codec.Writer, slot int) {
	var pageLevels [][]byte
	for level := chain.BalanceTreeDepth - 1; level >= 0; level-- {
		nodeAccounts := nodeBytes / balanceBytes << (2 * level)
		if p.isWritten[[2]int{level, slot / nodeAccounts}] {
			continue
		}
		p.isWritten[[2]int{level, slot / nodeAccounts}] = true
		var data []byte
		var offset int
		switch {
		case level >= treeDepth:
			data, offset = p.topLevels[level-treeDepth], slot
		case level >= pageDepth:
			data, offset = p.getGroupLevels(slot / groupAccounts)[level-pageDepth], slot%groupAccounts
		default:
			if pageLevels == nil {
				pageLevels = buildLevels(p.groups[slot/groupAccounts][slot%groupAccounts/pageAccounts].data, level)
			}
			data, offset = pageLevels[level], slot%pageAccounts
		}
		data = data[offset/nodeAccounts*nodeBytes:]
		w.PutString8(string(data[:min(nodeBytes, len(data))]))
	}
}

func (p *balanceProver) getGroupLevels(group int) [][]byte {
	if p.groupLevels[group] == nil {
		var hashes []byte
		for _, page := range p.groups[group] {
			hashes = append(hashes, page.getHashes()...)
		}
		p.groupLevels[group] = buildLevels(hashes, treeDepth-1-pageDepth)
	}
	return p.groupLevels[group]
}
