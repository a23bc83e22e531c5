package audit

import (
	"bufio"
	"crypto/ed25519"
	"encoding/json"
	"os"
	"sync"
	"time"
)

// record is everything that the clients and the operator observed in one run. The checks read nothing else.
type record struct {
	Genesis genesisFile
	ChainID hash
	// Chain holds the verified blocks from height 1 on, each fetched soon after its commit.
	Chain         []block
	Sightings     []sighting
	Submissions   []submission
	Lookups       []lookup
	BalanceReads  []balanceRead
	HeightReads   []heightRead
	StateReads    []stateRead
	FreshReads    []freshRead
	BarrierReads  []barrierRead
	ObserverReads []freshRead
	ObserverKeys  []ed25519.PublicKey
	EntryReads    []entryRead
	// PaymentStateReads and HoldListReads are the SDK's proven reads of what followed a receipt.
	PaymentStateReads []paymentStateRead
	HoldListReads     []holdListRead
	SchemeReads       []schemeRead
	// Feeds holds each feed by the name of its reader. PrunedFeeds names those that ended at a pruned block.
	Feeds           map[string]feed
	PrunedFeeds     []string
	GatewayPayments []gatewayPayment
	GatewayAnswers  []gatewayAnswer
	GatewaySearches []gatewaySearch
	HoldDecisions   []holdDecision
	// Plaintexts maps the encrypted details that the audit computed to their memo.
	Plaintexts map[string]string
	// PaymentKeys holds the member of each payment key, and its role.
	PaymentKeys   map[hash]paymentKey
	Floods        []flood
	Attacks       []attack
	Streams       map[string][]uint64 // The heights that each block stream delivered.
	Starts        []processStart
	LostIntervals []lostInterval
	Changes       []governanceChange
	Epochs        []epoch // The verified epochs after genesis.
	Votes         []vote
	EvidenceFirms []string
	Duplicated    map[int]bool // Validators whose key ran in two processes, which makes them faulty.
	Recoveries    []recovery
	InvalidProofs []string
	Crashes       []string
	// WindowGaps holds the highest height for which a validator's ancestry window had a zero hash.
	WindowGaps map[int]uint64
	// SkippedHeights holds the height through which a snapshot or damage may have left a validator without hashes.
	SkippedHeights map[int]uint64
	// FreshnessProofCount and MountainRangeProofCount count the proofs that the audit's verifier has checked.
	FreshnessProofCount, MountainRangeProofCount int
	// SampleReceipt is one encoded receipt, for the test of the proof verifier.
	SampleReceipt []byte
	// MountainRangeReceipt is one receipt of version 2 with a path in the mountain range, for the same test.
	MountainRangeReceipt []byte
}

// sighting is a statement by any source that a block is committed.
type sighting struct {
	Source string
	Height uint64
	Hash   hash
}

// submission is one attempt to submit an operation. Without Receipt and Failure its outcome is unknown.
type submission struct {
	// PendingCause is the error of an SDK call that has ended without an outcome. No check depends on it.
	PendingCause string
	Via          string
	Operation    operation
	// KnownHeight is the highest height that any client had verified before the attempt.
	KnownHeight uint64
	Receipt     *receipt
	IsFlood     bool   // It is beyond its signer's quota, and is never retried.
	IsTooOld    bool   // A block refused it with created_too_long_ago.
	IsAtVolume  bool   // Failure is a VolumeError, after which the SDK's manual prescribes a retry.
	Failure     string // A permanent refusal; the workload sends nothing that deserves one.
}

// lookup is an answer to GetOperationStatus other than "pruned". Without Receipt it is "pending".
type lookup struct {
	Via       string
	Key       operationKey
	TipHeight uint64
	Receipt   *receipt
}

// balanceRead is a complete list of accounts: those of Owner, or without one all.
type balanceRead struct {
	Via, Owner string
	Height     uint64
	Accounts   map[string]account
	IsUnproven bool // The SDK has marked the accounts so.
}

type account struct {
	Balance, Held int64
	RequiresHolds bool
}

// stateRead is the root of the balance tree that a certified header commits to.
type stateRead struct {
	Via          string
	Height       uint64
	BalancesRoot hash
}

// freshRead is the height at which a new SDK client or an observer answered a read of the present.
type freshRead struct {
	Via    string
	Height uint64
	SentAt time.Time
}

// barrierRead is a read of the present under protocol 5. KnownHeight is the highest that any client had before it.
type barrierRead struct {
	Via                 string
	KnownHeight, Height uint64
}

// entryRead holds the entries that changed a firm's balances in one block, as its SDK decrypted them.
type entryRead struct {
	Firm    string
	Height  uint64
	Entries []entry
}

type entry struct {
	Key           operationKey
	Account, Memo string
	Amount        int64
}

// heightRead is the height of one answer. Reads of one session are sequential and recorded in order.
type heightRead struct {
	Session string
	// Validator is noValidator if the session fails over. Otherwise the request had no min_height.
	Validator          int
	Height             uint64
	SentAt, AnsweredAt time.Time
}

const noValidator = -1

type processStart struct {
	Validator int
	At        time.Time
	// IsDiskReplaced says that the data directory was wiped or restored since the previous process.
	IsDiskReplaced bool
}

// lostInterval is a time in which a validator's signing log counts as lost, and the others are not a quorum.
type lostInterval struct {
	Validator int
	From, To  time.Time
}

const (
	sourceLog          = "log"
	sourceDuplicateLog = "log of a duplicate"
	sourceCertificate  = "certificate"
)

type vote struct {
	Validator   int
	Source      string
	Time        time.Time
	Height      uint64
	Round       int
	Step, Block string
}

// recovery holds the times from the end of an episode's faults.
type recovery struct {
	Episode string
	// ToReceipt ends when a new transfer has a receipt, and ToRejoin when every validator is ready,
	// signs and has that transfer's block.
	ToReceipt, ToRejoin time.Duration
	Detail              string
}

// recorder guards a record while a run writes it.
type recorder struct {
	mutex       sync.Mutex
	record      record
	knownHeight uint64
}

func (r *recorder) update(change func(*record)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	change(&r.record)
}

// addEntry appends entry to list, which is a field of r.record.
func addEntry[T any](r *recorder, list *[]T, entry T) {
	r.update(func(*record) { *list = append(*list, entry) })
}

func (r *recorder) addSighting(source string, height uint64, blockHash hash) {
	r.update(func(record *record) {
		record.Sightings = append(record.Sightings, sighting{source, height, blockHash})
		r.knownHeight = max(r.knownHeight, height)
	})
}

func (r *recorder) getKnownHeight() (height uint64) {
	r.update(func(*record) { height = r.knownHeight })
	return height
}

// readVotes returns the "vote sent" lines of a validator's log.
func readVotes(path string, validator int, source string) ([]vote, error) {
	return readLogLines(path, "vote sent", validator, source)
}

// readLogLines returns the lines of a validator's log that have message. A line without a vote sets only some fields.
func readLogLines(path, message string, validator int, source string) (votes []vote, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	scanner := bufio.NewScanner(file)
	scanner.Buffer(nil, 1<<20)
	for scanner.Scan() {
		var line struct {
			Msg string
			vote
		}
		// A fatal error is logged as plain text, and SIGKILL can cut a line.
		if json.Unmarshal(scanner.Bytes(), &line) == nil && line.Msg == message {
			line.Validator, line.Source = validator, source
			votes = append(votes, line.vote)
		}
	}
	return votes, scanner.Err()
}
