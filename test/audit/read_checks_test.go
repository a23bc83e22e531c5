package audit

import (
	"crypto/sha256"
	"slices"
	"time"
)

// computeBalancesRoot implements the balance tree of docs/reference/state-formats.md.
func (m *ledgerModel) computeBalancesRoot() hash {
	const levelCount, nodeSize = 12, 128
	var level encoder
	for _, name := range m.accountNames {
		level = level.addInt64(m.accounts[name].Balance)
	}
	for range levelCount {
		var parents encoder
		for node := range slices.Chunk(level, nodeSize) {
			digest := sha256.Sum256(node)
			parents = parents.addBytes(digest[:])
		}
		level = parents
	}
	return hash(level)
}

func checkStateRoots(r *record, report reporter) {
	getHeight := func(read stateRead) uint64 { return read.Height }
	replayChain(r, r.StateReads, getHeight, func(read stateRead, model *ledgerModel) {
		if expected := model.computeBalancesRoot(); read.BalancesRoot != expected {
			report("%s proved balances_root %x at height %d, expected %x",
				read.Via, read.BalancesRoot, read.Height, expected)
		}
	})
}

// getProtocolVersion returns the version of the block at height.
func getProtocolVersion(r *record, height uint64) int {
	version := r.Genesis.Parameters.ProtocolVersion
	for _, change := range r.Changes {
		if change.ActivationHeight > 0 && change.ActivationHeight <= height {
			version = change.ProtocolVersion
		}
	}
	return version
}

func checkReadsOfPresent(r *record, report reporter) {
	for _, read := range r.BalanceReads {
		if read.IsUnproven && read.Height > 0 {
			report("%s gave unproven accounts at height %d", read.Via, read.Height)
		}
	}
	checkBlockAges(r, r.ObserverReads, maxObserverBlockAge, report)
}

// beginBarrierRead precedes a read of the present. The returned function records the height of its answer.
func (a *audit) beginBarrierRead(via string) (recordHeight func(uint64)) {
	knownHeight := a.getKnownHeight()
	return func(height uint64) {
		addEntry(&a.recorder, &a.record.BarrierReads, barrierRead{via, knownHeight, height})
	}
}

func checkReadBarrier(r *record, report reporter) {
	for _, read := range r.BarrierReads {
		if read.Height < read.KnownHeight {
			report("%s answered from height %d, although a client had height %d before the call",
				read.Via, read.Height, read.KnownHeight)
		}
	}
}

func checkBlockAges(r *record, reads []freshRead, maxAge time.Duration, report reporter) {
	for _, read := range reads {
		if read.Height == 0 || read.Height > uint64(len(r.Chain)) {
			report("%s read height %d, outside the chain", read.Via, read.Height)
		} else if age := read.SentAt.Sub(time.UnixMilli(r.Chain[read.Height-1].TimeMs)); age > maxAge {
			report("%s, asked at %s, read block %d, which was %v old",
				read.Via, formatTime(read.SentAt), read.Height, age)
		}
	}
}

func checkEntries(r *record, report reporter) {
	getHeight := func(read entryRead) uint64 { return read.Height }
	replayChain(r, r.EntryReads, getHeight, func(read entryRead, model *ledgerModel) {
		expected := slices.DeleteFunc(slices.Clone(model.entries), func(e entry) bool {
			return getOwner(e.Account) != read.Firm
		})
		if !slices.Equal(read.Entries, expected) {
			report("%s has entries %.24v in block %d, expected %.24v", read.Firm, read.Entries, read.Height, expected)
		}
	})
}
