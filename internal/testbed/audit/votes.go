package audit

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"
)

// voteLogMessage is the message of the line that a validator with `[log] votes = true` writes for
// each vote or proposal that it releases to the network.
const voteLogMessage = "vote sent"

// VoteChecker finds conflicting votes in the logs of one consensus key, across restarts and wipes.
type VoteChecker struct {
	validator string
	findings  *Findings
	blocks    map[voteSlot]string
	// Times holds the time of each distinct vote, in log order.
	Times []time.Time
}

type voteSlot struct {
	Height uint64 `json:"height"`
	Round  int32  `json:"round"`
	Step   string `json:"step"`
}

// NewVoteChecker returns a checker for validator that reports to findings.
func NewVoteChecker(validator string, findings *Findings) *VoteChecker {
	return &VoteChecker{validator: validator, findings: findings, blocks: make(map[voteSlot]string)}
}

// ReadLog checks the votes of a JSON log against each other and against earlier logs. It skips
// other lines, and lines that a crash left incomplete.
func (c *VoteChecker) ReadLog(log io.Reader) error {
	for reader := bufio.NewReader(log); ; {
		line, err := reader.ReadBytes('\n')
		if bytes.Contains(line, []byte(voteLogMessage)) {
			// The next process appends its first line to an incomplete one.
			c.checkLine(line[max(0, bytes.LastIndex(line, []byte(`{"time"`))):])
		}
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("read the log of %s: %w", c.validator, err)
		}
	}
}

func (c *VoteChecker) checkLine(line []byte) {
	var entry struct {
		voteSlot
		Time    time.Time `json:"time"`
		Message string    `json:"msg"`
		Block   string    `json:"block"`
	}
	if json.Unmarshal(line, &entry) != nil || entry.Message != voteLogMessage {
		return
	}
	if block, found := c.blocks[entry.voteSlot]; !found {
		c.blocks[entry.voteSlot], c.Times = entry.Block, append(c.Times, entry.Time)
	} else if block != entry.Block {
		c.findings.Add(KindConflictingVotes, "%s sent a %s at height %d round %d for block %q and for block %q",
			c.validator, entry.Step, entry.Height, entry.Round, block, entry.Block)
	}
}
