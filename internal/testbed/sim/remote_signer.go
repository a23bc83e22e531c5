package sim

import (
	"cmp"
	"errors"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/remotesigner"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/storage/signinglog"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/monotonic"
)

const (
	// sessionTimeout is how long the signer keeps the session of a silent process.
	sessionTimeout      = 3 * time.Second
	standbyPollInterval = 200 * time.Millisecond
	// A process leaves the session of an earlier signer free for releasePeriod. A standby gets it after reconnectPeriod.
	releasePeriod   = 2500 * time.Millisecond
	reconnectPeriod = 1500 * time.Millisecond
)

var errNoSession = errors.New("no session with the remote signer")

// signerHost is a firm's remote signer. It runs the production rules for ballots, and models the session.
type signerHost struct {
	cluster *cluster
	disk    *disk.Memory
	log     *signinglog.Signer
	rules   remotesigner.LocalSession
	// incarnationID is zero before a restart after a fork.
	incarnationID chain.Hash
	// holder is the last process that has obtained the session, and isOpen whether it still has it.
	holder     *process
	isOpen     bool
	lastCallAt time.Duration
	// releasedAt is when holder closed the session in favour of a standby.
	releasedAt monotonic.Optional
	// outageCount counts the faults that make the signer unreachable.
	outageCount int
	// lossRate is the share of the responses that are lost after the signer has acted.
	lossRate float64
	// dropsLockHeaders makes it a signer of the first protocol, whose locks have no headers.
	dropsLockHeaders bool
}

// attachRemoteSigner moves the keys of m to a remote signer.
func attachRemoteSigner(m *machine) *signerHost {
	m.signerHost = &signerHost{cluster: m.cluster, disk: disk.NewMemory()}
	m.cluster.checkSetup(signinglog.Create(m.signerHost.disk))
	m.signerHost.restart(m.name)
	return m.signerHost
}

// addStandby gives m a remote signer, and a second machine that shares it.
func (c *cluster) addStandby(m *machine) {
	attachRemoteSigner(m)
	m.partner = c.addMachine(m.firm)
	m.partner.partner = m
	m.partner.signerHost = m.signerHost
}

func (m *machine) hasRemoteSigner() bool { return m.signerHost != nil }

// isStandingBy reports whether the firm's other machine runs instead of this one.
func (m *machine) isStandingBy() bool {
	return m.partner != nil && m.process == nil && m.partner.process != nil
}

// restart follows a power loss of the signer of the firm name.
func (h *signerHost) restart(name string) {
	c := h.cluster
	h.disk.Crash(c.random)
	incarnationID := cmp.Or(h.incarnationID, c.chainID)
	var err error
	h.log, err = signinglog.Open(h.disk, incarnationID, signinglog.Options{
		Salt: c.random.Uint64() | 1, CompactionBytes: c.config.options.Signer.CompactionBytes,
	})
	c.checkSetup(err)
	var keys []chain.SigningKey
	for _, key := range listConsensusKeys(name) {
		keys = append(keys, observedKey{key, func(message []byte, signature chain.Signature) {
			h.holder.recordSignature(message, signature)
		}})
	}
	h.rules = remotesigner.NewLocalSession(incarnationID, h.log, keys)
	h.isOpen = false
}

func (h *signerHost) isInUse() bool {
	if releasedAt, isSet := h.releasedAt.Get(); isSet && h.cluster.now >= releasedAt+reconnectPeriod {
		return false
	}
	return h.holder != nil && h.holder.isAlive() && (!h.holder.isPaused || h.cluster.now < h.lastCallAt+sessionTimeout)
}

// waitForSession reports whether m must stand by, and then repeats its start.
func (m *machine) waitForSession() (mustWait bool) {
	if h := m.signerHost; h == nil || h.outageCount == 0 && !h.isInUse() {
		return false
	}
	if !m.isPollingSigner {
		m.isPollingSigner = true
		m.cluster.scheduleAfter(standbyPollInterval, func() {
			m.isPollingSigner = false
			m.start()
		})
	}
	return true
}

func (h *signerHost) grantSession(p *process) {
	if h.holder != nil && h.holder.machine != p.machine {
		h.cluster.writeTrace("%s takes over the remote signer", p)
		h.cluster.coverage["failovers"]++
		h.cluster.recordFeature(featureFailover)
		h.cluster.updateConnections(p.machine)
	}
	if h.holder != nil && h.holder != p {
		h.holder.wasSuperseded = true
	}
	h.holder = p
	h.releasedAt.Clear()
	h.isOpen = true
	h.lastCallAt = h.cluster.now
}

// finishCall returns the error of a lost response, which ends the session.
func (h *signerHost) finishCall() error {
	h.lastCallAt = h.cluster.now
	if h.cluster.drawChance(h.lossRate) {
		h.isOpen = false
		return errNoSession
	}
	return nil
}

// signerClient is the component.RemoteSigner of one process.
type signerClient struct {
	host    *signerHost
	process *process
}

func (s signerClient) hasSession() bool {
	return s.host.holder == s.process && s.host.isOpen && s.host.outageCount == 0
}

// ListKeys implements component.RemoteSigner.
func (s signerClient) ListKeys() (keys []chain.PublicKey) {
	for _, key := range listConsensusKeys(s.process.name) {
		keys = append(keys, key.GetPublicKey())
	}
	return keys
}

// OpenSession implements component.RemoteSigner.
func (s signerClient) OpenSession() ([]byte, error) {
	h := s.host
	releasedAt, isReleased := h.releasedAt.Get()
	switch {
	case h.outageCount > 0, isReleased && h.holder == s.process && h.cluster.now < releasedAt+releasePeriod:
		return nil, errNoSession
	case h.holder != s.process && h.isInUse():
		return nil, component.ErrSignerInUse
	}
	h.grantSession(s.process)
	_, err := h.log.Sync()
	h.cluster.checkSetup(err)
	if h.dropsLockHeaders {
		return h.log.ExportRecordsWithoutHeaders(), h.finishCall()
	}
	return h.log.ExportRecords(), h.finishCall()
}

// SignBallots implements component.RemoteSigner.
func (s signerClient) SignBallots(request *component.SigningRequest) ([]component.SigningResult, error) {
	if !s.hasSession() {
		return nil, errNoSession
	}
	if request.RequestsFailover && s.host.dropsLockHeaders {
		s.host.cluster.coverage["released sessions"]++
		s.host.isOpen = false
		s.host.releasedAt.Set(s.host.cluster.now)
		return nil, errNoSession
	}
	if standby := s.process.partner; request.RequestsFailover && standby != nil &&
		standby.isPollingSigner && !standby.isKeptDown && standby.hasStoredBlock(request.MinStandbyHeight) {
		s.host.cluster.coverage["requested failovers"]++
		checkFailoverIsNeeded(s.process)
		s.host.isOpen = false
		return nil, component.ErrSignerInUse
	}
	results, err := s.host.rules.SignBallots(request)
	if err != nil {
		s.host.cluster.reportViolation(promiseLiveness, "the remote signer refused a request of %s: %v", s.process, err)
		return nil, err
	}
	return results, s.host.finishCall()
}

// hasStoredBlock reports whether the block log of the stopped m reaches height. An unreadable one may.
func (m *machine) hasStoredBlock(height uint64) bool {
	if height == 0 {
		return true
	}
	storedHeight, err := blocklog.ReadLastHeight(m.disk.Clone(), m.cluster.chainID)
	return err != nil || storedHeight >= height
}

// checkFailoverIsNeeded checks that p does not ask for the block of a void lock, which the lock's header releases. The
// failover would hide that stall, unless the replaced machine is lost.
func checkFailoverIsNeeded(p *process) {
	c, height := p.cluster, p.getHeight()
	if lock, isLocked := c.signing.getHeight(height + 1).locks[p.firm]; isLocked &&
		height == c.history.getHeight() && c.isLockVoid(lock) {
		c.reportViolation(promiseLiveness, "%s asks for a failover although its lock, %s, is void", p, describeBallot(lock))
	}
}

// SignStatement implements component.RemoteSigner.
func (s signerClient) SignStatement(key chain.PublicKey, message []byte) (chain.Signature, error) {
	if !s.hasSession() {
		return chain.Signature{}, errNoSession
	}
	return fakeKey(key).Sign(message), nil
}

// failoverFaults begins with those that every run with a remote signer has.
var failoverFaults = []fault{
	{"failover", applyToSignerHolder(func(m *machine) func() {
		m.restart()
		return nil
	})},
	{"failover from a paused process", applyToSignerHolder(func(m *machine) func() {
		if resume := pauseProcess(m); resume != nil {
			return func() { m.cluster.scheduleAfter(sessionTimeout, resume) }
		}
		return nil
	})},
	{"lost signer responses", applyToSignerHolder(func(m *machine) func() {
		m.signerHost.lossRate = drawElement(m.cluster.random, 0.05, 0.3)
		return func() { m.signerHost.lossRate = 0 }
	})},
	{"signer outage", applyToSignerHolder(func(m *machine) func() {
		m.signerHost.outageCount++
		m.signerHost.restart(m.name)
		return func() { m.signerHost.outageCount-- }
	})},
	{"wiped signer", applyToSignerHolder(func(m *machine) func() {
		if m.canBecomeFaulty() {
			m.signerHost.disk = disk.NewMemory()
			m.signerHost.restart(m.name)
			m.recordSigningLogLoss()
			m.partner.recordSigningLogLoss()
		}
		return nil
	})},
}

// applyToSignerHolder chooses the running machine of a firm with a remote signer.
func applyToSignerHolder(inject func(*machine) func()) func(*cluster) func() {
	return func(c *cluster) func() {
		m := c.machines[drawElement(c.random, c.config.remoteSignerFirms...)]
		if m.isStandingBy() {
			m = m.partner
		}
		c.writeTrace("the fault is on %s", m)
		return inject(m)
	}
}
