package remotesigner

import (
	"cmp"
	"context"
	"crypto"
	"crypto/ed25519"
	"log/slog"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/crypto/credential"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/storage/signinglog"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

var testChainID = chain.Hash{1}

type fixture struct {
	t            *testing.T
	disk         *disk.Memory
	consensusKey *chain.PrivateKey
	config       ClientConfig
	signerKey    *chain.PrivateKey
	// keys, if not nil, replace consensusKey in the next server.
	keys        []crypto.Signer
	stop        func()
	serveErrors chan error
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{
		t:            t,
		disk:         disk.NewMemory(),
		consensusKey: chain.GeneratePrivateKey(),
		signerKey:    chain.GeneratePrivateKey(),
	}
	f.config = ClientConfig{
		ChainID: testChainID, TLSKey: chain.GeneratePrivateKey(), SignerKey: f.signerKey.GetPublicKey(),
		Logger: slog.New(slog.DiscardHandler),
	}
	require.NoError(t, signinglog.Create(f.disk))
	f.startServer()
	return f
}

// startServer never closes its log, so the next server finds only what was synced before an answer.
func (f *fixture) startServer() {
	log, err := signinglog.Open(f.disk, testChainID, signinglog.Options{})
	require.NoError(f.t, err)
	listener, err := net.Listen("tcp", cmp.Or(f.config.Address, "127.0.0.1:0"))
	require.NoError(f.t, err)
	ctx, cancel := context.WithCancel(f.t.Context())
	ended, config := make(chan struct{}), ServerConfig{
		ChainID: testChainID, ConsensusKeys: []crypto.Signer{credential.ConvertKey(f.consensusKey)}, Log: log,
		TLSKey: f.signerKey, ValidatorKeys: []chain.PublicKey{f.config.TLSKey.GetPublicKey()}, Logger: f.config.Logger,
	}
	if f.keys != nil {
		config.ConsensusKeys = f.keys
	}
	serveErrors := make(chan error, 1)
	f.serveErrors = serveErrors
	go func() {
		defer close(ended)
		serveErrors <- Serve(ctx, listener, config)
	}()
	f.config.Address, f.stop = listener.Addr().String(), func() {
		cancel()
		<-ended
	}
	f.t.Cleanup(f.stop)
}

func (f *fixture) connect() *Client {
	c, err := Connect(f.t.Context(), f.config)
	require.NoError(f.t, err)
	f.t.Cleanup(c.Close)
	return c
}

// newIdleClient returns a client that has not opened a session.
func (f *fixture) newIdleClient(config ClientConfig) *Client {
	c, err := newClient(f.t.Context(), config)
	require.NoError(f.t, err)
	f.t.Cleanup(c.Close)
	return c
}

func (f *fixture) buildRequest(step chain.Step, round int32, blockHash chain.Hash) *component.SigningRequest {
	ballot := component.BallotRequest{Key: f.consensusKey.GetPublicKey()}
	ballot.Vote.Ballot = chain.Ballot{Step: step, Height: 5, Round: round, BlockHash: blockHash}
	if step == chain.StepPrecommit && !blockHash.IsZero() {
		ballot.Lock = &chain.Certificate{Ballot: ballot.Vote.Ballot, Signatures: make([]chain.Signature, 1)}
		ballot.Lock.Step = chain.StepPrevote
		ballot.Lock.Signers.Set(0)
	}
	return &component.SigningRequest{Ballots: []component.BallotRequest{ballot}}
}

func (f *fixture) signBallot(c *Client, request *component.SigningRequest) component.SigningResult {
	results, err := c.SignBallots(request)
	require.NoError(f.t, err)
	return results[0]
}

func TestBallotsLocksAndAbstentionsOutlastTheSignerAndReachTheNextProcess(t *testing.T) {
	f := newFixture(t)
	first, precommit := f.connect(), f.buildRequest(chain.StepPrecommit, 1, chain.Hash{7})
	signed := f.signBallot(first, precommit)
	require.Equal(t, f.consensusKey.Sign(precommit.Ballots[0].Vote.BuildMessage(testChainID)), signed.Signature)
	abstention := f.buildRequest(chain.StepPrevote, 3, chain.Hash{})
	abstention.Ballots[0].IsAbstention = true
	f.signBallot(first, abstention)
	first.Close()
	f.stop()
	f.startServer()

	second := f.connect()
	require.Equal(t, signed, f.signBallot(second, precommit))
	for _, conflicting := range []*component.SigningRequest{
		f.buildRequest(chain.StepPrecommit, 1, chain.Hash{8}), f.buildRequest(chain.StepPrevote, 0, chain.Hash{7}),
		f.buildRequest(chain.StepPrevote, 3, chain.Hash{7}),
	} {
		result := f.signBallot(second, conflicting)
		require.Contains(t, result.Refusal, signinglog.ErrConflict.Error())
		require.Zero(t, result.Signature)
	}
	records, err := second.OpenSession()
	require.NoError(t, err)
	emptyLog, err := signinglog.Open(disk.NewMemory(), testChainID, signinglog.Options{})
	require.NoError(t, err)
	_, err = emptyLog.ImportRecords(records)
	require.NoError(t, err)
	require.Equal(t, chain.Hash{7}, emptyLog.GetLock(5).BlockHash)
	require.EqualValues(t, 4, emptyLog.CountPassedRounds(5))

	pruned := f.buildRequest(chain.StepPrecommit, 1, chain.Hash{8})
	pruned.AppliedHeight = 5 + chain.MaxPipelineDepth
	require.Contains(t, f.signBallot(second, pruned).Refusal, signinglog.ErrFenced.Error())
}

// messageRecorder is a chain.SigningKey that keeps the messages that it is given.
type messageRecorder struct {
	*chain.PrivateKey
	messages [][]byte
}

func (r *messageRecorder) Sign(message []byte) chain.Signature {
	r.messages = append(r.messages, message)
	return r.PrivateKey.Sign(message)
}

func TestNoOtherRequestSignsABallotAChangeADescriptorOrABatch(t *testing.T) {
	f := newFixture(t)
	c, key := f.connect(), f.consensusKey.GetPublicKey()
	recorder := &messageRecorder{PrivateKey: f.consensusKey}
	recorder.Sign(chain.Ballot{Step: chain.StepPrecommit, Height: 5}.BuildMessage(testChainID))
	change, err := governance.NewChange(
		testChainID,
		"",
		time.Now(),
		governance.Action{Kind: governance.RemoveFirm, Name: "a"},
	)
	require.NoError(t, err)
	change.Sign(recorder)
	issuer := &chain.Issuer{Name: "issuer", Currencies: []string{"EUR"}, PaymentKeys: []chain.PublicKey{key}}
	descriptor := &governance.Descriptor{Version: governance.FormatVersion, Issuer: issuer}
	require.NoError(t, descriptor.Sign(recorder))
	_, err = chain.SignBatch(
		testChainID,
		"a",
		recorder,
		1,
		[]chain.Operation{{Kind: chain.KindCancel, ID: "a", CreatedAtMs: 1}},
	)
	require.NoError(t, err)
	require.Len(t, recorder.messages, 4)

	clientHandshake := strings.Repeat(" ", 64) + "TLS 1.3, client CertificateVerify\x00"
	for _, message := range append(recorder.messages, []byte(clientHandshake), []byte("x")) {
		_, err := c.SignStatement(key, message)
		require.ErrorContains(t, err, "does not sign")
		proposal := f.buildRequest(chain.StepPropose, 0, chain.Hash{7})
		proposal.Ballots[0].Statement, proposal.Ballots[0].Vote.ValidRound = message, -1
		_, err = c.SignBallots(proposal)
		require.ErrorContains(t, err, "does not sign")
		_, err = c.OpenSession()
		require.NoError(t, err)
	}
	_, err = c.SignStatement(key, []byte(wire.TagCompactBlock))
	require.ErrorContains(t, err, "does not sign", "a compact block needs its proposal")
	for _, tag := range statementTags {
		require.Equal(t, len(tag)-1, strings.IndexByte(tag, 0), "no tag may start another")
		signature, err := c.SignStatement(key, []byte(tag+"body"))
		require.NoError(t, err)
		require.True(t, ed25519.Verify(key[:], []byte(tag+"body"), signature[:]))
	}
}

func TestOnlyOneProcessHoldsTheSession(t *testing.T) {
	f := newFixture(t)
	original, standby := f.connect(), f.newIdleClient(f.config)
	_, err := standby.OpenSession()
	require.ErrorIs(t, err, component.ErrSignerInUse)
	request := f.buildRequest(chain.StepPrevote, 0, chain.Hash{7})
	require.NoError(t, standby.dialChannel(&standby.session))
	_, err = standby.SignBallots(request)
	require.ErrorContains(t, err, "has no session")

	// A copy of the original's memory has its token, and replaces it.
	clone := f.newIdleClient(f.config)
	clone.token, clone.nextToken = original.token, original.token
	_, err = clone.OpenSession()
	require.NoError(t, err)
	go clone.sendHeartbeats()
	_, err = original.SignBallots(request)
	require.Error(t, err)
	_, err = original.OpenSession()
	require.ErrorIs(t, err, component.ErrSignerInUse)

	clone.Close()
	require.Empty(t, f.signBallot(f.connect(), request).Refusal)
}

func TestEachEndRequiresTheOthersKeyAndChain(t *testing.T) {
	f := newFixture(t)
	for expected, change := range map[string]func(*ClientConfig){
		"has the TLS key":  func(c *ClientConfig) { c.SignerKey = chain.GeneratePrivateKey().GetPublicKey() },
		"connection to":    func(c *ClientConfig) { c.TLSKey = chain.GeneratePrivateKey() },
		"belongs to chain": func(c *ClientConfig) { c.ChainID = chain.Hash{2} },
	} {
		config := f.config
		change(&config)
		_, err := f.newIdleClient(config).OpenSession()
		require.ErrorContains(t, err, expected)
	}
}

func TestPrecommitForABlockNeedsItsLock(t *testing.T) {
	f := newFixture(t)
	request := f.buildRequest(chain.StepPrecommit, 0, chain.Hash{7})
	request.Ballots[0].Lock = nil
	_, err := f.connect().SignBallots(request)
	require.ErrorContains(t, err, "must have its prevotes")
}

func TestFullLogRefusesNewBallotsUntilAHeightIsDecidedAndStillFitsASession(t *testing.T) {
	f := newFixture(t)
	f.stop()
	log, err := signinglog.Open(f.disk, testChainID, signinglog.Options{})
	require.NoError(t, err)
	for round := range int32(maxHeldVotes) {
		log.RecordVote(f.buildRequest(chain.StepPrevote, round, chain.Hash{}).Ballots[0].Vote)
	}
	lock := chain.Certificate{Signatures: make([]chain.Signature, chain.MaxValidators)}
	for validator := range chain.MaxValidators {
		lock.Signers.Set(validator)
	}
	for height := range uint64(maxHeightLead) {
		lock.Ballot = chain.Ballot{Step: chain.StepPrevote, Height: height + 1}
		log.RecordLock(new(lock), nil)
	}
	require.Less(t, len(log.ExportRecords()), maxResponseBytes-1024)
	k := &keeper{
		chainID: testChainID, log: log, logger: f.config.Logger, logSampler: newLogSampler(),
		keys: map[chain.PublicKey]signFunction{
			f.consensusKey.GetPublicKey(): newSignFunction(credential.ConvertKey(f.consensusKey)),
		},
	}
	getRefusal := func(ballot component.BallotRequest) string {
		result, err := k.signBallot(ballot)
		require.NoError(t, err)
		return result.Refusal
	}
	require.Empty(t, getRefusal(f.buildRequest(chain.StepPrevote, maxHeldVotes-1, chain.Hash{}).Ballots[0]))
	next := f.buildRequest(chain.StepPrevote, maxHeldVotes, chain.Hash{}).Ballots[0]
	require.Contains(t, getRefusal(next), "the limit of")
	log.Prune(next.Vote.Height)
	next.Vote.Height++
	require.Empty(t, getRefusal(next))
}

func FuzzReadSigningRequest(f *testing.F) {
	source := fixture{consensusKey: chain.GeneratePrivateKey()}
	request := source.buildRequest(chain.StepPrecommit, 1, chain.Hash{7})
	request.Ballots[0].LockHeader = &chain.Header{Height: 5}
	f.Add(encodeSigningRequest(request))
	f.Fuzz(func(t *testing.T, data []byte) {
		if request, err := codec.Decode(data, readSigningRequest); err == nil {
			require.Equal(t, data, encodeSigningRequest(request))
		}
	})
}
