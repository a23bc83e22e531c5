package transport

import (
	"crypto/ed25519"
	"testing"

	"github.com/stretchr/testify/require"
)

// dialUnknownListener completes one exchange with a listener whose key dialer does not know.
func dialUnknownListener(t *testing.T, dialer, listener *testNode) {
	p := newPeer(dialer.Mesh, listener.config.Name)
	defer p.cancel()
	err := p.dialLane(t.Context(), listener.GetAddress(), LaneConsensus, new(dialGate), nil)
	require.ErrorAs(t, err, new(unknownKeyError))
}

func TestOnlyARetiredKeyReadsEpochChangesAndNoneAfterItsRetirement(t *testing.T) {
	for name, test := range map[string]struct {
		isOtherKey, isProofInvalid bool
		expectedNumber             uint64
	}{
		"retired key":   {expectedNumber: 3},
		"other key":     {isOtherKey: true},
		"invalid proof": {isProofInvalid: true},
	} {
		t.Run(name, func(t *testing.T) {
			absent := startNode(t, "absent")
			member := startNode(t, "member")
			founder := describeStoppedFirm("a-founder")
			founder.Stake = 100
			ahead := newTestChain(t)
			ahead.addEpoch(100, founder, absent.describe())
			ahead.addEpoch(200, founder, absent.describe())
			ahead.addEpoch(300, founder, describeStoppedFirm("absent"))
			ahead.addEpoch(400, founder, describeStoppedFirm("absent"), member.describe())
			ahead.attachNode(member)
			if test.isOtherKey {
				absent = startNode(t, "absent")
			}
			if test.isProofInvalid {
				corruptIdentityProof(t, absent)
			}
			newTestChain(t).attachNode(absent)
			for range 2 {
				dialUnknownListener(t, absent, member)
				require.Equal(t, test.expectedNumber, absent.exchange.Load().getLatestNumber())
			}
		})
	}
}

func corruptIdentityProof(t *testing.T, node *testNode) {
	local := *node.local.Load()
	local.proofs = []keyProof{{key: local.proofs[0].key}}
	var err error
	local.certificate, err = wrapIdentity(&local.identity, local.certificate.PrivateKey.(ed25519.PrivateKey))
	require.NoError(t, err)
	node.local.Store(&local)
}

func TestValidatorThatMissedTwoChangesOfItsKeyLearnsTheSecondOnlyWithItsCurrentKey(t *testing.T) {
	absent := startNode(t, "absent")
	restarted := startNode(t, "absent")
	intermediate := describeStoppedFirm("absent")
	current := restarted.describe()
	current.PeerAddress = unreachableAddress // Otherwise member dials restarted, and may send it the epochs first.
	member := startNode(t, "member")
	founder := describeStoppedFirm("a-founder")
	founder.Stake = 100
	ahead := newTestChain(t)
	ahead.addEpoch(100, founder, absent.describe())
	ahead.addEpoch(200, founder, intermediate)
	ahead.addEpoch(300, founder, current, member.describe())
	ahead.attachNode(member)
	for index, node := range []*testNode{absent, restarted} {
		newTestChain(t).attachNode(node)
		dialUnknownListener(t, node, member)
		require.EqualValues(t, 2+index, node.exchange.Load().getLatestNumber())
	}
	dialUnknownListener(t, absent, member)
	require.EqualValues(t, 2, absent.exchange.Load().getLatestNumber())
}
