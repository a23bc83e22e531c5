// Package firmhistory keeps the operations of one firm and of its participants, with their proofs, after their blocks
// are pruned. It writes immutable segment files, in one directory per member and UTC day.
//
// A file's name states its heights, so a node knows what it lacks of each member, from that member's first block on.
// Every lacking height is treated alike, whether it is new, was skipped or has a damaged file: it is saved from the
// block log, a renamed data directory or a peer, and is reported as a gap while the block log does not have it.
package firmhistory

import (
	"cmp"
	"errors"
	iofs "io/fs"
	"log/slog"
	"maps"
	"path"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/sdk/proof"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

// ErrNotStored means that no segment contains a height.
var ErrNotStored = errors.New("no history segment contains the block")

// State is the committed state of the ledger.
type State interface {
	GetGovernance() (*governance.State, uint64)
	GetMountainRange() chain.MountainRange
}

// Options configures a History.
type Options struct {
	Firm    string
	ChainID chain.Hash
	// GetState optionally returns the ledger. Open does not call it. Without it, every history starts at height 1.
	GetState func() State
	// FirstHeight is the height below which Firm's history is neither saved from blocks nor expected, and
	// ParticipantFirstHeights is the same for other members, by name. ImportSegments ignores both.
	FirstHeight             uint64
	ParticipantFirstHeights map[string]uint64
	// BudgetBytes and ParticipantBudgetBytes bound the size of one member's segments, unless they are 0.
	BudgetBytes, ParticipantBudgetBytes int64
	// GetMaxTotalBytes optionally returns the bound on the segments of all members together.
	GetMaxTotalBytes func() int64
	// HasDiskRoom optionally reports whether byteCount further bytes leave the validator enough of the disk.
	HasDiskRoom func(byteCount int64) bool
	// IsUnconfirmed optionally reports that the stored block at height may be of an abandoned branch.
	IsUnconfirmed func(height uint64) bool
	Logger        *slog.Logger
}

func (o Options) getFirstHeight(name string) uint64 {
	if name == o.Firm {
		return max(o.FirstHeight, 1)
	}
	return max(o.ParticipantFirstHeights[name], 1)
}

// Status describes a History.
type Status struct {
	// FirstHeight, LastHeight and Bytes are those of the firm's own segments, and 0 without one.
	FirstHeight uint64 `json:"first_height"`
	LastHeight  uint64 `json:"last_height"`
	Bytes       int64  `json:"bytes"`
	// BudgetBytes is 0 if only the disk bounds the history.
	BudgetBytes int64 `json:"budget_bytes"`
	// Gaps are the heights from the firm's first block on that neither a segment nor the block log has.
	Gaps            []blocklog.Gap            `json:"gaps,omitempty"`
	ParticipantGaps map[string][]blocklog.Gap `json:"participant_gaps,omitempty"`
	// DamagedSegments counts the files that are known to be damaged now, and RepairedSegments those rebuilt since Open.
	DamagedSegments  int    `json:"damaged_segments,omitempty"`
	RepairedSegments uint64 `json:"repaired_segments,omitempty"`
	// Failure is the first error that keeps a history from being listed or saved, or "".
	Failure string `json:"failure,omitempty"`
}

// History is the segments of a firm and of its participants. It is safe for concurrent use, with one SaveBlocks at a
// time.
type History struct {
	fs             disk.FS
	options        Options
	repairedCount  atomic.Uint64
	discardedCount atomic.Uint64
	totalBytes     atomic.Int64 // The sum of the members' byteCount.

	// updateMutex is held while members are added or updated, which needs I/O. It is taken before mutex.
	updateMutex sync.Mutex
	// rules is the state with which the members were last updated.
	rules *governance.State
	// firmNames are the firms of the last update. Unlike rules, a new member does not reset them.
	firmNames []string

	mutex sync.Mutex
	// members has the firm, the participants that it has sponsored, removed firms, administered members, and any with a
	// directory.
	members map[string]*member
	listErr error
}

// Open lists the segments in fs, and changes nothing. A directory that it cannot list becomes Status.Failure.
func Open(fs disk.FS, options Options) *History {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	h := &History{fs: fs, options: options, members: map[string]*member{}}
	h.findMembers()
	return h
}

// findMembers adds the members that have a directory.
func (h *History) findMembers() {
	directories, err := listMemberDirectories(h.fs, h.options.Firm)
	h.mutex.Lock()
	h.listErr = err
	h.mutex.Unlock()
	for name := range directories {
		h.addMember(name)
	}
}

func (h *History) getMember(name string) *member {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.members[name]
}

// addMember returns the member with name, and lists its segments if it is new.
func (h *History) addMember(name string) *member {
	h.updateMutex.Lock()
	defer h.updateMutex.Unlock()
	return h.addMemberLocked(name)
}

func (h *History) addMemberLocked(name string) *member {
	if m := h.getMember(name); m != nil {
		return m
	}
	m := &member{
		history: h, name: name, directory: path.Join(participantsDirectory, name), damaged: map[segmentFile]bool{},
		firstHeight: h.options.getFirstHeight(name), isRequired: h.options.GetState == nil,
	}
	if name == h.options.Firm {
		m.directory = Directory
	}
	files, err := listSegmentFiles(h.fs, m.directory)
	m.setFiles(files)
	m.listErr, h.rules = err, nil
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.members[name] = m
	return m
}

// listMembers returns the members in order of name.
func (h *History) listMembers() []*member {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return slices.SortedFunc(maps.Values(h.members), func(a, b *member) int { return cmp.Compare(a.name, b.name) })
}

// UpdateMembers adds the participants that the firm now sponsors, and derives what each history must cover. No history
// ends: a removed participant may get an administrator, and one of another sponsor may be about to move here.
func (h *History) UpdateMembers() {
	if h.options.GetState == nil {
		return
	}
	h.updateMutex.Lock()
	defer h.updateMutex.Unlock()
	rules, _ := h.options.GetState().GetGovernance()
	if rules == h.rules {
		return
	}
	firm := h.options.Firm
	for _, name := range rules.ListSponsored(firm) {
		h.addMemberLocked(name)
	}
	for _, issuer := range rules.Issuers {
		if rules.IsAdministered(issuer.Name) {
			h.addMemberLocked(issuer.Name)
		}
	}
	keepers := map[string]string{}
	for _, participant := range rules.Participants {
		keepers[participant.Name] = participant.Sponsor
	}
	previousNames := h.firmNames
	h.firmNames = nil
	for _, other := range rules.Firms {
		keepers[other.Name] = other.Name
		h.firmNames = append(h.firmNames, other.Name)
	}
	for _, name := range previousNames {
		if keepers[name] == "" { // A removed firm's validator gets no further block, so every other keeps them.
			h.addMemberLocked(name)
		}
	}
	for _, m := range h.listMembers() {
		m.mutex.Lock()
		if keeper, isMember := keepers[m.name]; isMember {
			m.firstHeight = max(governance.GetAdmissionHeight(rules, m.name), h.options.getFirstHeight(m.name))
			m.isRequired = keeper == firm
		} else if m.name != firm && !m.isRequired && len(m.saved) > 0 { // The state no longer has its admission.
			m.firstHeight, m.isRequired = max(m.saved[0].First, h.options.getFirstHeight(m.name)), true
		}
		m.mutex.Unlock()
	}
	h.rules = rules
}

// logHeights describes a block log. Read it before the history, since pruning follows the write of a segment.
type logHeights struct {
	stored     heightSet
	lastHeight uint64
}

func readLogHeights(blockLog *blocklog.Store) logHeights {
	_, lastHeight := blockLog.GetRange()
	return logHeights{blocklog.ListRanges(blockLog), lastHeight}
}

// GetStatus does no I/O. It accepts a nil History.
func (h *History) GetStatus(blockLog *blocklog.Store) Status {
	if h == nil {
		return Status{}
	}
	log := readLogHeights(blockLog)
	status := Status{BudgetBytes: h.options.BudgetBytes, RepairedSegments: h.repairedCount.Load()}
	h.mutex.Lock()
	failure := h.listErr
	h.mutex.Unlock()
	for _, m := range h.listMembers() {
		switch gaps := m.listGaps(log); {
		case m.name == h.options.Firm:
			status.Gaps = gaps
		case len(gaps) > 0 && status.ParticipantGaps == nil:
			status.ParticipantGaps = map[string][]blocklog.Gap{m.name: gaps}
		case len(gaps) > 0:
			status.ParticipantGaps[m.name] = gaps
		}
		m.mutex.Lock()
		if m.name == h.options.Firm && len(m.saved) > 0 {
			status.FirstHeight, status.LastHeight, status.Bytes = m.saved[0].First, m.saved[len(m.saved)-1].Last, m.byteCount
		}
		status.DamagedSegments += len(m.damaged)
		failure = cmp.Or(failure, m.listErr, m.saveErr)
		m.mutex.Unlock()
	}
	if failure != nil {
		status.Failure = failure.Error()
	}
	return status
}

// ReadSegment returns an intact segment of the member with name that contains height. Its excerpts may lack their
// signatures. It accepts a nil History.
func (h *History) ReadSegment(name string, height uint64) (*proof.Segment, error) {
	if h == nil || h.getMember(name) == nil {
		return nil, ErrNotStored
	}
	m, failure := h.getMember(name), ErrNotStored
	for _, file := range slices.Backward(m.listFiles()) {
		if height < file.firstHeight || height > file.lastHeight {
			continue
		}
		segment, _, err := file.readSegment(h.fs, name)
		if err == nil {
			return segment, nil
		}
		if m.discardFile(file, err); !errors.Is(err, iofs.ErrNotExist) { // An operator may have moved its day away.
			failure = err
		}
	}
	return nil, failure
}

// findBlockHash returns the hash of the ledger's ancestor at height, if blockLog can prove it.
func (h *History) findBlockHash(blockLog *blocklog.Store, height uint64) (hash chain.Hash, isKnown bool) {
	if h.options.GetState == nil {
		return hash, false
	}
	hash, _, err := blockLog.MountainRange.ProveBlock(h.options.GetState().GetMountainRange(), height)
	return hash, err == nil
}
