package voter

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/storage/signinglog"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/component/componenttest"
	"github.com/wickerline/wickerline/internal/validator/peers"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

const remoteTip = 20

// fakeSigner signs without checks, and exports its log.
type fakeSigner struct {
	fixture *fixture
	log     *signinglog.Signer
	err     error
}

func (s *fakeSigner) ListKeys() []chain.PublicKey {
	return []chain.PublicKey{ledgertest.GetConsensusKey(s.fixture.Env.Name).GetPublicKey()}
}

func (s *fakeSigner) OpenSession() ([]byte, error) { return s.log.ExportRecords(), s.err }

func (s *fakeSigner) SignBallots(request *component.SigningRequest) (results []component.SigningResult, err error) {
	for _, ballot := range request.Ballots {
		results = append(
			results,
			component.SigningResult{Signature: s.fixture.SignVote(0, ballot.Vote.Ballot).Signature},
		)
	}
	return results, s.err
}

func (s *fakeSigner) SignStatement(_ chain.PublicKey, message []byte) (chain.Signature, error) {
	return ledgertest.GetConsensusKey(s.fixture.Env.Name).Sign(message), nil
}

// newRemoteFixture returns a voter that signs above remoteTip.
func newRemoteFixture(t *testing.T, protocolVersion uint32) (*fixture, *fakeSigner) {
	f, signerDisk := newFixture(t, protocolVersion), disk.NewMemory()
	require.NoError(t, errors.Join(f.voter.Close(), signinglog.Create(signerDisk)))
	log, err := signinglog.Open(signerDisk, f.Env.ChainID, signinglog.Options{})
	require.NoError(t, err)
	remote := &fakeSigner{fixture: f, log: log}
	f.Env.RemoteSigner = remote
	f.voter, err = Open(f.Env, f.Disk, Config{})
	require.NoError(t, err)
	f.voter.Rejoin.StartAttempt()
	f.voter.MoveWindow(f.View)
	f.callSigner()
	f.answerRejoin(make([]int32, chain.DefaultPipelineDepth)...)
	f.decideThrough(remoteTip)
	f.View.SyncedSequence = remoteTip
	require.True(t, f.voter.IsSigning())
	return f, remote
}

// callSigner makes the next call that needs no ballot.
func (f *fixture) callSigner() []component.SigningChange {
	f.View.Now += idleRequestInterval
	f.voter.AdvanceRemoteSigner(f.View)
	f.RunJobs()
	return f.voter.UpdateSigning(f.View)
}

func (f *fixture) releaseRemotely(t *testing.T) []component.OwnMessage {
	require.Empty(t, f.voter.ReleaseMessages(f.View), "nothing leaves before the signer's answer")
	f.RunJobs()
	f.voter.UpdateSigning(f.View)
	return f.voter.ReleaseMessages(f.View)
}

func TestBallotOutlastsItsSessionAndRespectsALockOfAnotherProcess(t *testing.T) {
	for name, hasForeignLock := range map[string]bool{"no lock": false, "lock": true} {
		t.Run(name, func(t *testing.T) {
			f, remote := newRemoteFixture(t, chain.ProtocolV2)
			expected := chain.Ballot{Step: chain.StepPrevote, Height: remoteTip + 1, Round: 1, BlockHash: chain.Hash{2}}
			f.voter.QueueMessages([]component.OwnMessage{{Vote: chain.Vote{Ballot: expected}}})
			remote.err = errors.New("connection reset")
			require.Empty(t, f.releaseRemotely(t))
			require.Contains(t, f.voter.DescribeSigning(f.View), "connection reset")
			require.EqualValues(t, uint64(component.InfiniteFence), f.voter.Rejoin.GetFence(f.View))
			require.False(t, f.voter.Rejoin.AdmitRequest(f.View, peers.NewDetachedPeer(f.Env, "peer")))

			locked := chain.Ballot{Step: chain.StepPrevote, Height: remoteTip + 1, BlockHash: chain.Hash{1}}
			if remote.err = nil; hasForeignLock {
				remote.log.RecordLock(f.SignCertificate(locked, 1, 2, 3), nil)
				expected.BlockHash = chain.Hash{}
			}
			if changes := f.callSigner(); hasForeignLock {
				require.Equal(t, locked, changes[0].Lock.Ballot)
			}
			released := f.releaseRemotely(t)
			require.Len(t, released, 1)
			require.Equal(t, f.SignVote(0, expected), released[0].Vote)
		})
	}
}

// An answer of protocol 1 holds only the tip, so after a crash the validator could not report such a precommit.
func TestSignerGetsNoPrecommitOfProtocol1BeforeTheParentsCertificateIsSynced(t *testing.T) {
	f, remote := newRemoteFixture(t, chain.ProtocolV1)
	precommit := chain.Ballot{Step: chain.StepPrecommit, Height: remoteTip + 1}
	f.voter.QueueMessages([]component.OwnMessage{{Vote: chain.Vote{Ballot: precommit}}})
	f.View.SyncedSequence--
	require.Empty(t, f.releaseRemotely(t))
	require.False(t, remote.log.HasSigned(precommit))

	f.View.SyncedSequence++
	require.Len(t, f.releaseRemotely(t), 1)
}

func TestUnknownOwnVoteIsADuplicateKeyOnlyIfTheSignerLacksItToo(t *testing.T) {
	for _, isInSignersLog := range []bool{true, false} {
		f, remote := newRemoteFixture(t, chain.ProtocolV2)
		vote := f.SignVote(0, chain.Ballot{Step: chain.StepPrevote, Height: remoteTip + 1})
		if isInSignersLog {
			remote.log.RecordVote(vote)
		}
		f.voter.Rejoin.CheckOwnVote(f.View, vote)
		f.voter.UpdateSigning(f.View)
		require.False(t, f.voter.IsSigning())
		f.callSigner()
		require.Equal(t, isInSignersLog, f.voter.IsSigningDurably())
	}
}

func TestValidatorBelowTheSignersFloorNeitherSignsNorAnswers(t *testing.T) {
	f, remote := newRemoteFixture(t, chain.ProtocolV2)
	remote.log.Prune(remoteTip + 2)
	f.voter.Rejoin.closeSession(errors.New("connection reset"))
	f.callSigner()
	peer := peers.NewDetachedPeer(f.Env, "peer")
	require.False(t, f.voter.IsSigning() || f.voter.Rejoin.AdmitRequest(f.View, peer))
	require.EqualValues(t, uint64(component.StandbyFence), f.voter.Rejoin.GetFence(f.View))
	f.View.AppliedHeight = remoteTip
	require.False(t, f.voter.Rejoin.CanAnswerClients(f.View), "another process has shown clients a later block")
	f.decideThrough(remoteTip + 2)
	f.View.AppliedHeight = remoteTip + 2
	require.True(t, f.voter.Rejoin.CanAnswerClients(f.View))
	require.True(t, f.voter.IsSigning() && f.voter.Rejoin.AdmitRequest(f.View, peer))
}

// reopenWithPrecommit gives the voter a new session, after another process has precommitted at height.
func (f *fixture) reopenWithPrecommit(remote *fakeSigner, height uint64) {
	remote.log.RecordVote(f.SignVote(0, chain.Ballot{Step: chain.StepPrecommit, Height: height, Round: 2}))
	f.voter.Rejoin.closeSession(errors.New("connection reset"))
	f.callSigner()
}

func TestStandbyWithALowerTipReportsEveryPassedRound(t *testing.T) {
	const heightCount = chain.MaxPipelineDepth + 2
	f, remote := newRemoteFixture(t, chain.ProtocolV2)
	f.reopenWithPrecommit(remote, remoteTip+heightCount)
	peer := peers.NewDetachedPeer(f.Env, ledgertest.GetFirmName(1))
	require.True(t, f.voter.Rejoin.AdmitRequest(f.View, peer))
	f.voter.Rejoin.AnswerRequest(f.View, peer, &wire.RejoinRequest{}, nil)
	answers, _ := componenttest.ListMessages[*wire.RoundAnswer](f.TakeSent())
	require.Len(t, answers, 1)
	require.Equal(t, append(make([]int32, heightCount-1), 3), answers[0].PassedRounds)
}

func TestStandbyGivesNoAnswerThatCannotHoldItsPassedRounds(t *testing.T) {
	for protocolVersion, heightCount := range map[uint32]uint64{
		chain.ProtocolV1: 1, chain.ProtocolV2: wire.MaxAnswerHeights,
	} {
		f, remote := newRemoteFixture(t, protocolVersion)
		f.reopenWithPrecommit(remote, remoteTip+heightCount+1)
		peer := peers.NewDetachedPeer(f.Env, "peer")
		require.False(t, f.voter.Rejoin.AdmitRequest(f.View, peer), "protocol %d", protocolVersion)
		f.decideThrough(remoteTip + 1)
		require.True(t, f.voter.Rejoin.AdmitRequest(f.View, peer), "protocol %d", protocolVersion)
	}
}

// One peer answers, and may be faulty. The other does not answer, and its frames name the local height.
func TestInAStallAPeerWithALostLogConfirmsTheHeightButAStandbyDoesNot(t *testing.T) {
	for name, test := range map[string]struct {
		probe                    *wire.Probe
		reportsLoss, servesReads bool
	}{
		"lost log":     {&wire.Probe{BaseHeight: 1, FenceHeight: component.InfiniteFence}, true, true},
		"late answer":  {&wire.Probe{BaseHeight: 1, FenceHeight: component.InfiniteFence}, false, false},
		"standby":      {&wire.Probe{BaseHeight: 1, FenceHeight: component.StandbyFence}, true, false},
		"no probe yet": {nil, true, false},
	} {
		f := newFixture(t, chain.ProtocolV2)
		answer := &wire.RoundAnswer{PassedRounds: []int32{0}}
		f.voter.Rejoin.HandleAnswer(f.View, &peers.Peer{Name: ledgertest.GetFirmName(1)}, answer)
		f.table.Participation.UpdateEpoch(f.View)
		f.table.UpdateRelays(f.View, nil)
		peer := f.table.AddPeer(f.View, ledgertest.GetFirmName(2))
		f.table.RecordFrame(f.View, peer, f.View.Height)
		if test.reportsLoss {
			f.voter.Rejoin.HandleLostLogAnswer(peer, new(wire.LostLogAnswer))
		}
		if test.probe != nil {
			f.table.HandleProbe(f.View, peer, test.probe)
		}
		f.View.Now += time.Minute
		f.voter.Rejoin.Advance(f.View, f.table)
		require.Equal(t, test.servesReads, f.voter.Rejoin.CanAnswerClients(f.View), name)
	}
}

func TestLocalLogIsLostUntilTheSignersIsCleanAboveTheLocalFloor(t *testing.T) {
	f, remote := newRemoteFixture(t, chain.ProtocolV2)
	f.voter.Rejoin.PruneLog(remoteTip)
	reopenSession := func() {
		f.voter.Rejoin.closeSession(errors.New("connection reset"))
		f.callSigner()
	}
	remote.log.MarkLost("it is missing")
	reopenSession()
	require.True(t, f.voter.IsLogLost())
	remote.log.AcceptLoss(remoteTip - 1)
	reopenSession()
	require.True(t, f.voter.IsLogLost(), "the signer may be a copy from before the loss")
	remote.log.AcceptLoss(remoteTip)
	reopenSession()
	require.False(t, f.voter.IsLogLost())

	f.voter.signer.MarkRestored("a peer holds a vote that the log lacks")
	reopenSession()
	require.True(t, f.voter.IsLogLost(), "the signer does not know of this loss")
}
