// Package componenttest lets a test run one component of a validator without the others and without a
// cluster. Time moves, and background jobs run, only when the test says so.
package componenttest

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/event"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// SentMessage is a message that the component has sent to Peer.
type SentMessage struct {
	Peer    string
	Message wire.Message
}

// Fixture is the surroundings of the validator with index 0.
type Fixture struct {
	// EditResults, if not nil, changes the results that BuildChain certifies for a block, but not its state.
	EditResults func(height uint64, results []chain.Result)

	Genesis *chain.Genesis
	Env     *component.Environment
	Disk    *disk.Memory
	// View starts at genesis. Its Now is the clock; the test may change any field.
	View component.View
	// Events holds everything emitted so far.
	Events []event.Event

	t    testing.TB
	jobs []func() func(component.View)
	sent []SentMessage
}

// New returns a fixture with siteSize validators of equal stake in each of siteCount sites. Validator i is
// in site i / siteSize, and has the keys and one account of package ledgertest.
func New(t testing.TB, siteCount, siteSize int) *Fixture {
	return NewAtProtocol(t, siteCount, siteSize, chain.LatestProtocolVersion)
}

// NewAtProtocol is New for a chain that starts on protocolVersion.
func NewAtProtocol(t testing.TB, siteCount, siteSize int, protocolVersion uint32) *Fixture {
	genesis := ledgertest.NewGenesis(siteCount*siteSize, siteCount*siteSize)
	genesis.Parameters.ProtocolVersion = protocolVersion
	genesis.Sites = nil
	for index := range genesis.Firms {
		genesis.Firms[index].Site = fmt.Sprint("site-", index/siteSize)
	}
	epoch, err := genesis.BuildEpoch()
	require.NoError(t, err)
	f := &Fixture{Genesis: genesis, Disk: disk.NewMemory(), t: t}
	name, chainID, outbox := ledgertest.GetFirmName(0), genesis.ComputeChainID(), component.NewOutbox(f)
	f.Env = &component.Environment{
		DecodeBatch: chain.DecodeBatchCopy,
		Name:        name, ChainID: chainID, PipelineDepth: uint64(genesis.PipelineDepth),
		Clock: f, Verifier: new(chain.Ed25519Verifier), Outbox: outbox,
		Emit:     func(reported event.Event) { f.Events = append(f.Events, reported) },
		RunAsync: func(job func() func(component.View)) { f.jobs = append(f.jobs, job) },
	}
	f.Env.ClearDeadline()
	f.View = component.View{
		Now: time.Second, TimeMs: ledgertest.StartTimeMs, Epoch: epoch, Epochs: chain.NewEpochHistory(chainID, epoch),
	}
	return f
}

// GetMonotonic implements component.Clock.
func (f *Fixture) GetMonotonic() time.Duration { return f.View.Now }

// GetWallTime implements component.Clock.
func (f *Fixture) GetWallTime() time.Time { return f.Genesis.Time.Add(f.View.Now) }

// Send implements component.Network.
func (f *Fixture) Send(peer string, _ bool, data []byte) {
	frame, err := wire.DecodeFrame(data)
	require.NoError(f.t, err)
	for _, message := range frame.Messages {
		f.sent = append(f.sent, SentMessage{peer, message})
	}
}

// TakeSent returns the messages that have left, or are due to leave, since the last call.
func (f *Fixture) TakeSent() []SentMessage {
	f.Env.Outbox.Flush(f.View.Now)
	sent := f.sent
	f.sent = nil
	return sent
}

// RunJobs runs the background jobs and their completions, until none is left.
func (f *Fixture) RunJobs() {
	for len(f.jobs) > 0 {
		job := f.jobs[0]
		f.jobs = f.jobs[1:]
		if completion := job(); completion != nil {
			completion(f.View)
		}
	}
}

// SignVote returns the vote of validator on ballot.
func (f *Fixture) SignVote(validator int, ballot chain.Ballot) chain.Vote {
	key := ledgertest.GetConsensusKey(ledgertest.GetFirmName(validator))
	return chain.Vote{Ballot: ballot, Validator: validator, Signature: key.Sign(ballot.BuildMessage(f.Env.ChainID))}
}

// SignCertificate returns the votes of validators, which must be in ascending order, on ballot.
func (f *Fixture) SignCertificate(ballot chain.Ballot, validators ...int) *chain.Certificate {
	certificate := &chain.Certificate{Ballot: ballot}
	for _, validator := range validators {
		certificate.Signers.Set(validator)
		certificate.Signatures = append(certificate.Signatures, f.SignVote(validator, ballot).Signature)
	}
	return certificate
}

// ListEvents returns the events of type E that f has recorded.
func ListEvents[E any](f *Fixture) (events []E) {
	for _, reported := range f.Events {
		if typed, isMatch := reported.(E); isMatch {
			events = append(events, typed)
		}
	}
	return events
}
