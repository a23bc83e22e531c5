package transport

import (
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

const testForkHeight = 37

// comparingNode records the results of its comparisons.
type comparingNode struct {
	*testNode
	mutex           sync.Mutex
	conflictHeights []uint64
}

func startComparingNode(t *testing.T, name string) *comparingNode {
	n := new(comparingNode)
	recordMessage := func(message wire.Message) {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		if message, isCommit := message.(*wire.ConflictingCommit); isCommit {
			n.conflictHeights = append(n.conflictHeights, message.Header.Height)
		}
	}
	n.testNode = startConfiguredNode(t, Config{
		ListenAddress: "127.0.0.1:0", ChainID: testChainID, Name: name, Keys: convertKeys(chain.GeneratePrivateKey()),
		OnRejectedChange: func(commit chain.Commit) { recordMessage(&wire.ConflictingCommit{Commit: commit}) },
		OnRefusalFrame: func(_ string, data []byte) {
			frame, _ := wire.DecodeFrame(data)
			for _, message := range frame.Messages {
				recordMessage(message)
			}
		},
	})
	return n
}

func (n *comparingNode) listConflictHeights() []uint64 {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return slices.Clone(n.conflictHeights)
}

// connectBranches lets refused dial refusing, which does not know its key.
func connectBranches(refusing, refused *comparingNode, refusingBranch, refusedBranch *testChain) {
	refusingBranch.attachNode(refusing.testNode)
	refused.StartEpochExchange(refusedBranch.openEpochs())
	refused.SetPeers(buildEpoch(refusedBranch.t, refusing.describe(), refused.describe()))
}

func TestBothEndsOfARefusedHandshakeGetTheFirstDifferingBlock(t *testing.T) {
	// A change height of 0 leaves the branch in its first epoch.
	type branch struct{ changeHeight, tipHeight uint64 }
	for name, test := range map[string]struct{ refusing, refused branch }{
		"both have changes":                    {branch{100, 200}, branch{110, 200}},
		"only the refused end has a change":    {branch{0, 200}, branch{110, 200}},
		"only the refusing end has a change":   {branch{100, 200}, branch{0, 200}},
		"the change is above the refusing tip": {branch{50, 60}, branch{110, 200}},
		"the change is above the refused tip":  {branch{100, 200}, branch{50, 60}},
	} {
		t.Run(name, func(t *testing.T) {
			buildBranch := func(b branch, forkHeight uint64) *testChain {
				c := newTestChain(t)
				c.forkHeight = forkHeight
				if b.changeHeight > 0 {
					c.addEpoch(b.changeHeight, describeStoppedFirm("other"))
				}
				c.height = b.tipHeight
				return c
			}
			refusing, refused := startComparingNode(t, "refusing"), startComparingNode(t, "refused")
			connectBranches(refusing, refused, buildBranch(test.refusing, 0), buildBranch(test.refused, testForkHeight))
			for _, n := range []*comparingNode{refusing, refused} {
				waitUntil(t, "the first differing block has arrived", func() bool {
					conflictHeights := n.listConflictHeights()
					return slices.Contains(conflictHeights, testForkHeight)
				})
			}
		})
	}
}

func TestRefusedEndGetsNoCommitWithoutAValidConflictingOne(t *testing.T) {
	for name, alterBranch := range map[string]func(*testChain){
		"same branch": func(*testChain) {},
		"other signer": func(c *testChain) {
			c.forkHeight = testForkHeight
			c.genesis.Firms[0].Name = "forger"
		},
	} {
		t.Run(name, func(t *testing.T) {
			refusing, refused := startComparingNode(t, "refusing"), startComparingNode(t, "refused")
			refusingBranch, refusedBranch := newTestChain(t), newTestChain(t)
			refusingBranch.height = 200
			refusedBranch.height = 200
			alterBranch(refusedBranch)
			connectBranches(refusing, refused, refusingBranch, refusedBranch)
			limiter := refused.exchange.Load().answeredComparisons
			limiter.SetLimit(1e-9) // Without a refill, the tokens count the comparisons.
			waitUntil(t, "three comparisons have started", func() bool {
				return limiter.Tokens() < branchComparisonBurst-2.5
			})
			for _, n := range []*comparingNode{refusing, refused} {
				conflictHeights := n.listConflictHeights()
				require.Empty(t, conflictHeights)
			}
		})
	}
}

// Each has replaced its key on its own branch, and deleted the old one. The first has done so at height 100.
func TestValidatorsThatKnowNoKeyOfEachOtherCompareBranches(t *testing.T) {
	for name, test := range map[string]struct {
		secondChangeHeight uint64
		isForged           bool
	}{
		"changes at one height":        {100, false},
		"changes at different heights": {150, false},
		"second has no valid commit":   {150, true},
	} {
		t.Run(name, func(t *testing.T) {
			nodes := []*comparingNode{startComparingNode(t, "first"), startComparingNode(t, "second")}
			for index, changeHeight := range []uint64{100, test.secondChangeHeight} {
				branch := newTestChain(t)
				branch.forkHeight = uint64(index) * testForkHeight
				if index == 1 && test.isForged {
					branch.genesis.Firms[0].Name = "forger"
				}
				branch.addEpoch(changeHeight, nodes[index].describe())
				branch.height = 200
				branch.attachNode(nodes[index].testNode)
			}
			for index, node := range nodes {
				dialUnknownListener(t, node.testNode, nodes[1-index].testNode)
			}
			for _, node := range nodes {
				require.Equal(t, !test.isForged, slices.Contains(node.listConflictHeights(), 100))
			}
		})
	}
}
