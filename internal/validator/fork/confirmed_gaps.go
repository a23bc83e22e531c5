package fork

import (
	"fmt"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
)

const (
	// confirmedGapsPath holds confirmedGaps, since a node may have no peers after a restart. Earlier releases ignore it.
	confirmedGapsPath = Directory + "/confirmed-gaps"
	confirmedGapBytes = 8 + 8 + len(chain.Hash{})
)

// confirmedGap is a gap whose comparison with the peers has ended.
type confirmedGap struct {
	blocklog.Gap
	// precedingHash is that of the local block at First-1, or zero if that block was unreadable.
	precedingHash chain.Hash
}

// EncodeTo implements codec.Encoder.
func (g confirmedGap) EncodeTo(w *codec.Writer) {
	w.PutUint64(g.First)
	w.PutUint64(g.Last)
	g.precedingHash.EncodeTo(w)
}

type confirmedGaps []confirmedGap

// EncodeTo implements codec.Encoder.
func (c confirmedGaps) EncodeTo(w *codec.Writer) { codec.PutList(w, c) }

func readConfirmedGaps(r *codec.Reader) confirmedGaps {
	return codec.ReadList(r, confirmedGapBytes, func(r *codec.Reader) confirmedGap {
		return confirmedGap{blocklog.Gap{First: r.ReadUint64(), Last: r.ReadUint64()}, chain.ReadHash(r)}
	})
}

func (c confirmedGaps) containsGap(gap blocklog.Gap) bool {
	return slices.ContainsFunc(c, func(confirmed confirmedGap) bool { return isSubrange(gap, confirmed.Gap) })
}

// isSubrange reports whether inner lies within outer. Backfill shrinks a gap without changing its branch.
func isSubrange(inner, outer blocklog.Gap) bool {
	return outer.Contains(inner.First) && outer.Contains(inner.Last)
}

// areConflictingHashes reports whether first and second name different blocks. A zero hash names none.
func areConflictingHashes(first, second chain.Hash) bool {
	return !first.IsZero() && !second.IsZero() && first != second
}

// readBlockHash returns the hash of the local block at height, or zero if it is unreadable.
func (d *Detector) readBlockHash(height uint64) chain.Hash {
	if certificate, err := d.blockLog.ReadCertificate(height); err == nil {
		return certificate.BlockHash
	}
	return chain.Hash{}
}

// loadConfirmedGaps returns the stored confirmations that apply to the block log. A missing or damaged file costs only
// another comparison. None applies after a further snapshot, which may be of another branch.
func (d *Detector) loadConfirmedGaps() confirmedGaps {
	gaps := d.blockLog.ListGaps()
	if len(gaps) == 0 {
		return nil
	}
	stored, err := readFile(d.fs, confirmedGapsPath, readConfirmedGaps)
	if err != nil || !stored.containsGap(gaps[len(gaps)-1]) {
		return nil
	}
	return slices.DeleteFunc(stored, func(g confirmedGap) bool {
		return areConflictingHashes(g.precedingHash, d.readBlockHash(g.First-1))
	})
}

// recordConfirmedGap durably adds gap to the confirmations, and removes those of pruned heights.
func (d *Detector) recordConfirmedGap(gap blocklog.Gap) {
	c := &d.gapConfirmations
	base, _ := d.blockLog.GetRange()
	c.confirmed = slices.DeleteFunc(c.confirmed, func(g confirmedGap) bool { return g.Last < base })
	c.confirmed = append(c.confirmed, confirmedGap{gap, d.readBlockHash(gap.First - 1)})
	if err := writeFile(d.fs, confirmedGapsPath, c.confirmed); err != nil {
		d.env.RecordFailure(fmt.Errorf("save the confirmation of the blocks below height %d: %w", gap.First, err))
	}
}
