package client

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/wickerline/wickerline/chain"
)

// ErrProtocolTooOld means that a call needs a protocol that the chain has not activated. Nothing was sent.
var ErrProtocolTooOld = errors.New("the chain's protocol is too old")

// GetActiveProtocol returns the rules of the block after the latest verified one. It uses no network.
func (v *Verifier) GetActiveProtocol() chain.Protocol { return v.getProtocol(v.getLatestHeight() + 1) }

// GetProtocolAt returns the protocol of the verified block at height.
func (v *Verifier) GetProtocolAt(height uint64) chain.Protocol { return v.getProtocol(height) }

// GetChainTime returns the local time plus GetClockLag: the creation time for an operation that is to execute now.
func (v *Verifier) GetChainTime() time.Time { return time.Now().Add(v.GetClockLag()) }

// protocolTracker decides which operations a client can send, and in which batch version. Version 1 carries
// only governance and answers to holds, until the client has verified a commit after the activation of protocol 5.
type protocolTracker struct {
	client *Client
	// isVersion2 keeps the verifier's mutex off the path of each operation.
	isVersion2 atomic.Bool
	// fetchedAt is the start of the last successful fetchEpoch, or nil.
	fetchedAt atomic.Pointer[time.Time]
}

func (p *protocolTracker) usesBatchVersion2() bool {
	if !p.isVersion2.Load() && p.client.config.Verifier.GetActiveProtocol().HasPaymentIdentity {
		p.isVersion2.Store(true)
	}
	return p.isVersion2.Load()
}

// checkOperation applies CheckProtocol with the active protocol.
func (p *protocolTracker) checkOperation(operation *Operation) error {
	if p.usesBatchVersion2() {
		return nil
	}
	return CheckProtocol(p.client.config.Verifier.GetActiveProtocol(), operation)
}

// CheckProtocol returns an error that matches ErrProtocolTooOld unless a client sends operation under protocol.
func CheckProtocol(protocol chain.Protocol, operation *Operation) error {
	isAnswer := operation.Kind.IsHoldAnswer() && protocol.HasPaymentOperations
	if !protocol.IsUpgradeOnly || (operation.Kind == KindGovern || isAnswer) && !operation.RequiresProtocolV5() {
		return nil
	}
	return fmt.Errorf("%w: under protocol %d this release sends only governance and answers to holds, and no %s; "+
		"activate protocol %d", ErrProtocolTooOld, protocol.Version, operation.Kind, chain.ProtocolV5)
}

// needsEpoch reports whether fetchEpoch must precede the checks of an operation that was passed in at receivedAt. A
// vote may have activated a protocol, or changed the ID retention.
func (p *protocolTracker) needsEpoch(operation *Operation, receivedAt time.Time) bool {
	if fetchedAt := p.fetchedAt.Load(); fetchedAt != nil && !fetchedAt.Before(receivedAt) {
		return false
	}
	return p.checkOperation(operation) != nil || p.lacksRetention(p.client.config.Signer, operation, receivedAt)
}

// lacksRetention reports whether the check of the client's IDs in submitter's operation needs fetchEpoch first.
func (p *protocolTracker) lacksRetention(submitter string, operation *Operation, now time.Time) bool {
	config := &p.client.config
	return config.IDHistory == nil && len(config.listCheckedIDs(submitter, operation)) > 0 && !p.hasCurrentEpochs(now)
}

func (p *protocolTracker) hasCurrentEpochs(now time.Time) bool {
	config := &p.client.config
	return config.Verifier.hasCurrentEpochs(now, max(maxEpochAge, config.MaxBlockAge))
}

func (p *protocolTracker) fetchEpoch(ctx context.Context) error {
	startedAt := time.Now()
	epoch, err := p.client.FetchLatestEpoch(WithMaxStaleness(ctx, p.client.config.MaxBlockAge))
	if err == nil && !p.usesBatchVersion2() && epoch.Parameters.GetProtocol().HasPaymentIdentity {
		// Governance already shows the protocol, which starts within a few blocks.
		_, err = p.client.GetCommit(WithMinHeight(ctx, epoch.StartHeight-1), 0)
	}
	if err == nil {
		p.fetchedAt.Store(&startedAt)
	}
	return err
}
