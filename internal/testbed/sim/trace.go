package sim

import (
	"fmt"
	"slices"
	"strings"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

func describeBallot(ballot chain.Ballot) string {
	return fmt.Sprintf("%s %d/%d %.6s", ballot.Step, ballot.Height, ballot.Round, ballot.BlockHash)
}

func describeHeader(header *chain.Header) string {
	return fmt.Sprintf("%d/%d %.6s", header.Height, header.Round, header.ComputeHash())
}

func describeMessage(message wire.Message) string {
	switch message := message.(type) {
	case *wire.Relayed:
		return fmt.Sprintf("hop%d(%s)", message.Hop, describeMessage(message.Content))
	case *wire.Proposal:
		return fmt.Sprintf("%s valid_round=%d", describeBallot(message.Vote.Ballot), message.Vote.ValidRound)
	case *wire.Votes:
		return fmt.Sprintf("%s by %v", describeBallot(message.Ballot), slices.Collect(message.Signers.IterateIndexes()))
	case *wire.Batches:
		return fmt.Sprintf("%d batches", len(message.Encoded))
	case *wire.BlocksResponse:
		return fmt.Sprintf("%d blocks from %d", len(message.Blocks), message.Height)
	case *wire.Forward:
		return fmt.Sprintf("%d forwarded batches", len(message.Encoded))
	case *wire.ForwardResults:
		return fmt.Sprintf("%d results of height %d", len(message.Results), message.Height)
	// fmt would print the addresses in the remaining ones, which differ between runs.
	case *wire.EpochResponse:
		return "epoch change"
	case *wire.Ancestors:
		return fmt.Sprintf("%d ancestors", len(message.Headers))
	case *wire.CommitResponse:
		return "commit of " + describeHeader(message.Header)
	case *wire.Order:
		return "order of " + describeHeader(message.Header)
	case *wire.Manifest:
		return "manifest of " + describeHeader(message.Header)
	case *wire.ConflictingCommit:
		return "conflicting commit of " + describeHeader(message.Header)
	case *wire.Fork:
		return fmt.Sprintf("fork of %s and %s", describeHeader(message.First.Header), describeHeader(message.Second.Header))
	}
	return fmt.Sprintf("%T%.100s", message, fmt.Sprint(message))
}

func (c *cluster) traceFrame(from, to *machine, data []byte) {
	if c.config.trace == nil {
		return
	}
	frame, err := wire.DecodeFrame(data)
	var descriptions []string
	for _, message := range frame.Messages {
		descriptions = append(descriptions, describeMessage(message))
	}
	if err != nil {
		descriptions = append(descriptions, err.Error())
	}
	c.writeTrace("frame %s -> %s @%d: %s", from, to, frame.SenderHeight, strings.Join(descriptions, "; "))
}

// describeMachines returns the state of up to eight honest members, for a liveness violation.
func (c *cluster) describeMachines() (text string) {
	members := slices.DeleteFunc(c.listHonestMembers(), func(m *machine) bool { return m.isKeptDown })
	for _, m := range members[:min(len(members), 8)] {
		if m.process == nil {
			text += fmt.Sprintf("\n  %s is stopped: %v", m, m.exitError)
			continue
		}
		status := m.process.replica.GetStatus()
		text += fmt.Sprintf("\n  %s: height %d, round %d, %s, ready %t, %d pending batches; %.90s",
			m, status.Height, status.Round, status.Step, status.Ready, status.MempoolBatches, status.SigningDetail)
	}
	return text
}
