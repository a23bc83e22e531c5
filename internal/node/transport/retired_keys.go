package transport

import (
	"context"
	"crypto/ed25519"
	"io"

	"github.com/wickerline/wickerline/internal/encoding/codec"
)

// A validator that has missed the change of its own key has no session, and so gets no block that tells it to load the
// next key from its remote signer. It asks for that change with greetingUnknown as its first greeting. A retired key may
// be stolen, so it reads no change after the one that retired it.

// requestMissedEpochs dials address again if refusal shows that the peer has a later epoch.
func (p *peer) requestMissedEpochs(ctx context.Context, gate *dialGate, address string, refusal notAdmittedError) {
	exchange := p.mesh.exchange.Load()
	if p.mesh.config.getRemoteKey() == nil || exchange == nil || refusal.epochNumber <= exchange.getLatestNumber() {
		return
	}
	err := p.dialLane(ctx, address, LaneConsensus, gate, p.mesh.receiveEpochChanges)
	p.mesh.config.Logger.Debug("asked a refusing peer for later epochs", "peer", p.name, "result", err)
}

// serveRetiredKey sends remote the changes after the epoch with afterNumber that it may read. It then returns io.EOF.
func (m *Mesh) serveRetiredKey(c *connection, remote *identity, afterNumber uint64) error {
	exchange := m.exchange.Load()
	exchange.mutex.Lock()
	lastNumber, wasAdmitted := exchange.epochs.findLastAdmission(remote)
	exchange.mutex.Unlock()
	p := m.findPeer(remote.name)
	if !wasAdmitted {
		newBranchComparison(m, c).answerCommitOffers()
		return io.EOF
	} else if p == nil || afterNumber > lastNumber {
		return io.EOF
	}
	tlsKey, _ := c.tls.ConnectionState().PeerCertificates[0].PublicKey.(ed25519.PublicKey)
	if err := remote.verifyProofs(tlsKey); err != nil {
		return err
	} else if !p.retiredKeyLimiter.Allow() {
		return io.EOF
	}
	for _, change := range exchange.blockLog.ListEpochChanges(afterNumber) {
		if change.Epoch.Number > lastNumber+1 {
			break
		} else if change.Epoch.Number <= afterNumber {
			continue // Another peer has sent it meanwhile.
		}
		c.socket.handshakeByteCount = 0
		if err := c.writePayload(codec.Encode(change)); err != nil {
			return err
		}
		request, err := c.readHandshake(greetingUnknown)
		if err != nil {
			return err
		}
		afterNumber = request.sessionID
	}
	return io.EOF
}
