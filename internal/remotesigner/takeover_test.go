package remotesigner

import (
	"crypto"
	"errors"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/crypto/credential"
	"github.com/wickerline/wickerline/internal/crypto/pkcs11"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/storage/signinglog"
	"github.com/wickerline/wickerline/internal/validator/component"
)

// tokenKey is a key whose token fails with err while that is not nil.
type tokenKey struct {
	crypto.Signer
	err       atomic.Pointer[error]
	callCount atomic.Int64
}

func (k *tokenKey) Sign(random io.Reader, message []byte, options crypto.SignerOpts) ([]byte, error) {
	k.callCount.Add(1)
	if err := k.err.Load(); err != nil {
		return nil, *err
	}
	return k.Signer.Sign(random, message, options)
}

// waitForSession returns the records of the session that c opens.
func (f *fixture) waitForSession(c *Client) (records []byte) {
	require.Eventually(f.t, func() bool {
		var err error
		records, err = c.OpenSession()
		return err == nil
	}, time.Minute, 50*time.Millisecond)
	return records
}

func (f *fixture) importRecords(records []byte) (*signinglog.Signer, signinglog.Summary) {
	log, err := signinglog.Open(disk.NewMemory(), testChainID, signinglog.Options{})
	require.NoError(f.t, err)
	summary, err := log.ImportRecords(records)
	require.NoError(f.t, err)
	return log, summary
}

func TestSignerWithALostLogAwaitsThePreviousHolder(t *testing.T) {
	f := newFixture(t)
	holder := f.newIdleClient(f.config)
	f.waitForSession(holder)
	f.stop()
	f.disk = disk.NewMemory()
	f.startServer()
	_, err := f.newIdleClient(f.config).OpenSession()
	require.ErrorIs(t, err, component.ErrSignerInUse)
	f.waitForSession(holder)
}

func TestHeartbeatReopensTheSessionButSignsNothingWithoutItsRecords(t *testing.T) {
	f := newFixture(t)
	holder := f.connect()
	getToken := func() sessionToken {
		holder.session.mutex.Lock()
		defer holder.session.mutex.Unlock()
		return holder.token
	}
	firstToken := getToken()
	f.stop()
	f.startServer()
	require.Eventually(t, func() bool { return getToken() != firstToken }, time.Minute, 10*time.Millisecond)
	request := f.buildRequest(chain.StepPrevote, 0, chain.Hash{7})
	_, err := holder.SignBallots(request)
	require.ErrorIs(t, err, errNoSession)
	f.waitForSession(holder)
	require.Empty(t, f.signBallot(holder, request).Refusal)
}

func TestRequestOfTheHolderDuringATokenOutageRestartsTheReconnectPeriod(t *testing.T) {
	k := &keeper{
		chainID: testChainID, publicKeys: []chain.PublicKey{{1}}, isReserved: true, token: sessionToken{1},
		keys: map[chain.PublicKey]signFunction{
			{1}: func([]byte) (chain.Signature, error) { return chain.Signature{}, errors.New("no token") },
		},
		firstRequestAt: time.Now().Add(-time.Hour), lastRequestAt: time.Now(),
	}
	_, err := k.openSession(nil, sessionRequest{testChainID, k.token, sessionToken{2}, unknownHeight})
	require.ErrorContains(t, err, "no token")
	require.False(t, k.admitNewProcess(time.Now()))
}

func TestRejectedPINEndsTheSignerBeforeAnotherKeyTriesIt(t *testing.T) {
	f := newFixture(t)
	f.stop()
	current := &tokenKey{Signer: credential.ConvertKey(f.consensusKey)}
	staged := &tokenKey{Signer: credential.ConvertKey(chain.GeneratePrivateKey())}
	current.err.Store(&pkcs11.ErrPINRejected)
	f.keys = []crypto.Signer{current, staged}
	f.startServer()
	_, err := f.newIdleClient(f.config).OpenSession()
	require.Error(t, err)
	require.ErrorIs(t, <-f.serveErrors, pkcs11.ErrPINRejected)
	require.Zero(t, staged.callCount.Load())
}

func TestStandbyGetsTheVotesOfTheLastAppliedHeights(t *testing.T) {
	f := newFixture(t)
	active := f.newIdleClient(f.config)
	f.waitForSession(active)
	precommit := f.buildRequest(chain.StepPrecommit, 0, chain.Hash{7})
	f.signBallot(active, precommit)
	_, err := active.SignBallots(&component.SigningRequest{AppliedHeight: 12})
	require.NoError(t, err)
	f.waitForSession(active) // This syncs the log.
	f.stop()
	f.startServer()
	active.session.closeConnection()
	log, summary := f.importRecords(f.waitForSession(active))
	require.Equal(t, signinglog.Summary{Floor: 4, AppliedHeight: 12}, summary)
	require.True(t, log.HasSigned(precommit.Ballots[0].Vote.Ballot))
}

func TestAcceptedLossCanBeCorrectedUntilTheValidatorHasAppliedItsHeight(t *testing.T) {
	f := newFixture(t)
	lostDisk := disk.NewMemory()
	reopenLog := func(previous *signinglog.Signer) *signinglog.Signer {
		if previous != nil {
			require.NoError(t, previous.Close())
		}
		log, err := signinglog.Open(lostDisk, testChainID, signinglog.Options{})
		require.NoError(t, err)
		return log
	}
	checkHeight := func(log *signinglog.Signer, height uint64) error {
		_, err := log.CheckBallot(chain.Ballot{Step: chain.StepPrevote, Height: height})
		return err
	}
	log := reopenLog(nil)
	require.True(t, log.AcceptLossAbove(150))
	log.RecordAppliedHeight(15)
	require.ErrorIs(t, checkHeight(log, 150), signinglog.ErrFenced)
	_, summary := f.importRecords(log.ExportRecords())
	require.EqualValues(t, 150, summary.Floor)

	log = reopenLog(log)
	require.True(t, log.AcceptLossAbove(16))
	require.ErrorIs(t, checkHeight(log, 16), signinglog.ErrFenced)
	require.NoError(t, checkHeight(log, 17))
	log.RecordAppliedHeight(16)
	require.False(t, log.AcceptLossAbove(3))
	require.ErrorIs(t, checkHeight(log, 16), signinglog.ErrFenced)
}

func TestRequestForAFailoverEndsTheSessionOnlyIfAStandbyWaits(t *testing.T) {
	f := newFixture(t)
	holder, standby := f.connect(), f.newIdleClient(f.config)
	request := &component.SigningRequest{RequestsFailover: true}
	_, err := holder.SignBallots(request)
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		_, _ = standby.OpenSession()
		_, err := holder.SignBallots(request)
		return errors.Is(err, component.ErrSignerInUse)
	}, time.Minute, 10*time.Millisecond)
	_, err = standby.OpenSession()
	require.NoError(t, err)
}

func TestRequestForAFailoverIgnoresAStandbyBelowItsMinimumHeight(t *testing.T) {
	log, err := signinglog.Open(disk.NewMemory(), testChainID, signinglog.Options{})
	require.NoError(t, err)
	for storedHeight, isReleased := range map[uint64]bool{7: false, 8: true, unknownHeight: true} {
		k := NewLocalSession(testChainID, log, nil).keeper
		k.token = sessionToken{1}
		encoded := codec.Encode(sessionRequest{chainID: testChainID, token: sessionToken{2}, storedHeight: storedHeight})
		request, err := codec.Decode(encoded, readSessionRequest)
		require.NoError(t, err)
		_, err = k.openSession(nil, request)
		require.ErrorIs(t, err, component.ErrSignerInUse)
		k.standbyRefusedAt = time.Now().Add(time.Hour)
		require.Equal(t, isReleased, k.releaseToStandby(k.holder, 8) != nil, storedHeight)
	}
}

// The signer verifies no certificate, so it cannot tell a false applied height. Expected: it still signs at height 5.
func TestKnownIssueFalseAppliedHeightRaisesTheFloor(t *testing.T) {
	f := newFixture(t)
	c := f.connect()
	_, err := c.SignBallots(&component.SigningRequest{AppliedHeight: 1 << 40})
	require.NoError(t, err)
	result := f.signBallot(c, f.buildRequest(chain.StepPrevote, 0, chain.Hash{7}))
	require.Contains(t, result.Refusal, signinglog.ErrFenced.Error())
}

func TestReportedRollbackMakesOnlyAnUnusedLogLost(t *testing.T) {
	report := &component.SigningRequest{ReportsRollback: true}
	for _, isUsed := range []bool{false, true} {
		f := newFixture(t)
		c := f.newIdleClient(f.config)
		f.waitForSession(c)
		if isUsed {
			f.signBallot(c, f.buildRequest(chain.StepPrevote, 0, chain.Hash{7}))
		}
		_, err := c.SignBallots(report)
		require.NoError(t, err)
		f.stop()
		f.startServer()
		_, summary := f.importRecords(f.waitForSession(c))
		require.Equal(t, !isUsed, summary.IsLost)
	}
}

// The signer still counts the standby as the holder, as it does until it reads the end of a killed process's connection.
func TestReplacedProcessRegainsTheSessionFromAHolderThatMakesNoFurtherRequest(t *testing.T) {
	f := newFixture(t)
	original, standby := f.newIdleClient(f.config), f.newIdleClient(f.config)
	f.waitForSession(original)
	original.session.closeConnection()
	f.waitForSession(standby)
	request := f.buildRequest(chain.StepPrevote, 0, chain.Hash{7})
	f.signBallot(standby, request)

	records, err := original.OpenSession()
	require.NoError(t, err)
	log, _ := f.importRecords(records)
	require.True(t, log.HasSigned(request.Ballots[0].Vote.Ballot))
}
