package sim

import (
	"reflect"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/event"
)

// installationWriteCount is about the number of disk operations that install a snapshot.
const installationWriteCount = 30

// handleEvent counts a replica's event, and passes some kinds to the checkers.
func (p *process) handleEvent(reported event.Event) {
	if p.isHonest() {
		p.cluster.coverage[getCoverageName(reported)]++
	}
	if p.onEvent != nil {
		p.onEvent(reported)
	}
	switch reported := reported.(type) {
	case event.VoteSent:
		p.recordRelease(reported.Ballot)
	case event.SnapshotInstalling:
		p.isInstalling = true
		if c := p.cluster; c.interruptsInstallations && c.drawChance(0.6) {
			p.writesUntilPowerCut = 1 + c.random.IntN(installationWriteCount)
		}
	case event.SnapshotInstalled:
		p.isInstalling = false
		p.writesUntilPowerCut = 0
		if p.isHonest() {
			p.cluster.recordFeature(featureSnapshot)
		}
	case event.Equivocation:
		p.checkEvidence(reported.Evidence)
	case event.SlowLinksDeclared, event.SiteStateChanged, event.ForwardingChanged:
		p.cluster.writeTrace("%s: %T%+[2]v", p, reported)
	case event.Resumed:
		p.recordResume()
	case event.BlockExecuted:
		p.cluster.signing.getHeight(reported.Height).parents[reported.Hash] = reported.ParentHash
	case event.ExecutionStarted:
		if p.cluster.onExecution != nil {
			p.cluster.onExecution(p, reported)
		}
	case event.BlockLogDamaged:
		p.recordBlockLogCut()
	case event.SigningLogLost, event.SigningLogOutdated, event.DuplicateInstance:
		p.checkLossIsReal()
	case event.ForkDetected:
		p.cluster.reportViolation(promiseAgreement, "%s found a fork at height %d", p, reported.Height)
	case event.PeerFaulty:
		p.checkPeerIsFaulty(reported.Peer)
	}
}

func getCoverageName(reported event.Event) string { return reflect.TypeOf(reported).String() }

func (p *process) checkPeerIsFaulty(peer string) {
	c := p.cluster
	if p.isHonest() && c.machines[c.firmsByName[peer]].isHonest() {
		c.reportViolation(promiseLiveness, "%s rate-limited the honest %s", p, peer)
	}
}

// checkEvidence catches a vote that was counted for a validator whose key has not signed it.
func (p *process) checkEvidence(evidence chain.Evidence) {
	c := p.cluster
	for _, vote := range []chain.Vote{evidence.First, evidence.Second} {
		if p.isHonest() && !chain.VerifyAll(fakeVerifier{}, vote.GetSignatureCheck(c.chainID, evidence.Key)) {
			c.reportViolation(promiseAgreement, "%s counted %s for validator %d, whose key has not signed it",
				p, describeBallot(vote.Ballot), vote.Validator)
		}
	}
}
