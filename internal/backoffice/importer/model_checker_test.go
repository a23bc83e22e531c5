package importer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/codec"
	"github.com/wickerline/wickerline/internal/server/api/apitest"
)

// checker compares the answers of imports with the blocks. It names a payment by its memo, which the payee decrypts,
// and uses none of the importer's notions of identity.
type checker struct {
	t              *testing.T
	payee          *client.Client
	nextHeight     uint64
	hasPublicMemos bool
	// holds has every hold that opened, and originals every transfer, leg and hold.
	holds, originals []client.Operation
	// moveCounts counts how often each payment has moved money, and openExpiries holds the expiry of its open hold.
	moveCounts   map[string]int
	openExpiries map[string]int64
	// paidIDs holds the ID under which each payment has moved money.
	paidIDs map[string]string
	// returnedNames holds the payment that the return at each position paid back.
	returnedNames map[client.Position]string
	// returnCounts counts the returns from files, by payment and RtrId.
	returnCounts map[[2]string]int
	// movePositions holds the position at which each payment has moved money.
	movePositions map[string]client.Position
	// conflicts holds, by payment and ID, the final conflicts that an import has reported, or recorded in a block
	// before it crashed.
	conflicts map[[2]string]bool
	// unreported holds the same keys for the results that a crash has lost, while the import's batches are in flight.
	// Each value is the isConcurrent of checkResult.
	unreported map[[2]string]bool
	// failures holds the payments that an import has called rejected or cancelled.
	failures      map[string]bool
	outcomeCounts map[string]int
}

func newChecker(f *fixture) *checker {
	return &checker{
		t: f.t, payee: apitest.NewClient(f.t, f.GetClientConfig(1)), nextHeight: 1,
		moveCounts: make(map[string]int), openExpiries: make(map[string]int64), paidIDs: make(map[string]string),
		returnedNames: make(map[client.Position]string), returnCounts: make(map[[2]string]int),
		failures: make(map[string]bool), outcomeCounts: make(map[string]int), conflicts: make(map[[2]string]bool),
		movePositions: make(map[string]client.Position), unreported: make(map[[2]string]bool),
	}
}

func (c *checker) getPaymentName(payment *client.Operation) string {
	details, err := c.payee.GetKeyring().Decrypt(payment.GetPayer(), payment)
	require.NoError(c.t, err)
	return details.Memo
}

// checkChain reads the new blocks, and checks what must hold at any time.
func (c *checker) checkChain() {
	latest, err := c.payee.GetCommit(c.t.Context(), 0)
	require.NoError(c.t, err)
	if latest.Header.Height >= c.nextHeight {
		require.NoError(c.t, c.payee.ReadBlocks(c.t.Context(), c.nextHeight, latest.Header.Height, c.readBlock))
		c.nextHeight = latest.Header.Height + 1
	}
	for name, moveCount := range c.moveCounts {
		require.LessOrEqual(c.t, moveCount, 1, "%s moved money twice", name)
	}
	for key, returnCount := range c.returnCounts {
		require.LessOrEqual(c.t, returnCount, 1, "the return %q moved money twice", key)
	}
	for name := range c.failures {
		require.Zero(c.t, c.moveCounts[name], "%s was reported as failed, and moved money", name)
		require.LessOrEqual(c.t, c.openExpiries[name], latest.Header.TimeMs, "%s was reported as failed, and is held",
			name)
	}
}

func (c *checker) noteMove(payment *client.Operation, cursor client.Cursor) {
	name := c.getPaymentName(payment)
	c.moveCounts[name]++
	c.paidIDs[name] = payment.ID
	c.movePositions[name] = client.Position{Height: cursor.Height, Index: cursor.Index}
}

// noteUnreportedConflicts finds the conflicts of a crashed import that checkResult would have accepted at their
// positions in block. The blocks are the same whether an import crashes before or after it writes its results.
func (c *checker) noteUnreportedConflicts(block *client.CommittedBlock) {
	for index, result := range block.Results {
		if result.Outcome != chain.OutcomeConflict || len(c.unreported) == 0 {
			continue
		}
		operation := block.BuildReceipt(index).Operation
		if operation.Kind != chain.KindTransfer && operation.Kind != chain.KindHold {
			continue
		}
		key := [2]string{c.getPaymentName(&operation), operation.ID}
		move, isPaid := c.movePositions[key[0]]
		isPaidEarlier := isPaid && (move.Height < block.Header.Height || move.Index < index)
		if isConcurrent, isUnreported := c.unreported[key]; isUnreported && (isConcurrent || !isPaidEarlier) {
			c.conflicts[key] = true
		}
	}
}

func (c *checker) readBlock(block *client.CommittedBlock) error {
	for _, batch := range block.Batches {
		for index := 0; index < len(batch.Operations) && !c.hasPublicMemos; index++ {
			require.NotContains(c.t, string(codec.Encode(&batch.Operations[index])), privateText)
		}
	}
	block.VisitEntries("firm-001", func(entry chain.Entry, operation *client.Operation) {
		original := operation.GetOriginal()
		payment := operation.GetContent()
		switch entry.Kind {
		case chain.KindTransfer:
			c.noteMove(operation, entry.Cursor)
			c.originals = append(c.originals, payment)
		case chain.KindHold:
			name := c.getPaymentName(operation)
			require.LessOrEqual(c.t, c.openExpiries[name], entry.TimeMs, "%s is held twice", name)
			c.openExpiries[name] = operation.ExpiresAtMs
			c.holds = append(c.holds, payment)
			c.originals = append(c.originals, payment)
		case chain.KindAccept:
			c.noteMove(&original, entry.Cursor)
			fallthrough
		case chain.KindReject:
			delete(c.openExpiries, c.getPaymentName(&original))
		case chain.KindReturn:
			name := c.getPaymentName(&original)
			c.returnedNames[client.Position{Height: entry.Cursor.Height, Index: entry.Cursor.Index}] = name
			if operation.EncryptedDetails != "" {
				c.returnCounts[[2]string{name, operation.ID}]++
			}
		default:
		}
	})
	c.noteUnreportedConflicts(block)
	return nil
}

// noteProblems reports whether file is invalid.
func (c *checker) noteProblems(file *File) bool {
	for _, problem := range file.Problems {
		c.t.Log("  invalid:", problem.Error())
		c.outcomeCounts["invalid"]++
	}
	return file.ProblemCount > 0
}

func (c *checker) noteResult(name string, result *Result) {
	c.t.Logf("  %s: %s %s at %v, repeat %t", name, result.Outcome, result.Reason, result.Position, result.IsRepeat)
	c.outcomeCounts[result.Outcome]++
	c.checkChain()
}

// checkResult checks an answer now, and keeps a final one for the later checks. isConcurrent means that another machine
// may have paid the payment, for the first time, since the import's validation.
func (c *checker) checkResult(name string, result *Result, isConcurrent bool) {
	c.noteResult(name, result)
	switch result.Outcome {
	case "settled":
		require.Equal(c.t, 1, c.moveCounts[name], "%s was reported as settled", name)
	case "rejected", "cancelled":
		c.failures[name] = true
		c.checkChain()
	case "conflict":
		// A conflict is about one ID, and the payment may be paid under another after it. The conflict then stays.
		key := [2]string{name, result.Operation.ID}
		if result.Reason != ReasonPossibleDuplicate {
			require.NotEqual(c.t, result.Operation.ID, c.paidIDs[name], "%s was paid under the ID of its conflict", name)
		}
		if result.Reason != ReasonPossibleDuplicate && !c.conflicts[key] {
			require.True(c.t, isConcurrent || c.moveCounts[name] == 0,
				"%s was paid, and is reported as rejected for its ID", name)
			c.conflicts[key] = true
		}
	case OutcomeHeld:
		require.Contains(c.t, c.openExpiries, name, "%s was reported as held", name)
	}
}

func (c *checker) checkReturnResult(name string, result *Result) {
	c.noteResult(name, result)
	require.NotEqual(c.t, chain.ReasonUnknownOriginal.String(), result.Reason, "a return of nothing consumed its ID")
	if result.Outcome == "settled" {
		c.outcomeCounts["returned"]++
		require.Equal(c.t, name, c.returnedNames[result.Position], "a return was reported as settled")
	}
}
