package consensus_test

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/consensus"
)

// TestScripts runs each file of testdata against the Machine of validator 0. A block is one letter.
// Each command calls Advance and prints the actions; signed votes are logged and passed back.
//
//	start [stakes=(1,1,1,1)] [inactive] [fenced] [protocol-1]
//	restart [inactive] [fenced]           a new Machine over the signing log
//	drop-last-ballot                      it never reaches the signing log
//	activate | enable-signing | disable-signing
//	validity [valid=(A,B)] [invalid=(C)]  other blocks are unknown
//	proposal round=R block=B [valid-round=V] [untimely]
//	prevote|precommit round=R block=B|nil from=(1,2) [quorum]   with quorum: as one certificate
//	round-fence round=R                   votes from round R, and abstains below it
//	permit-precommit block=B | release-lock
//	abstention round=R from=(1,2)
//	timeout round=R step=propose|prevote|precommit
//	propose block=B                       as the proposer, with B as the new block
//	needs step=S round=R block=B [from=V] a vote of V, or else a quorum
//	state | retransmit round=R | votes-of from=V | blocks
func TestScripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		s := new(script)
		datadriven.RunTest(t, path, func(t *testing.T, data *datadriven.TestData) string {
			s.t, s.data, s.output = t, data, nil
			if !s.applyInput() && !s.printQuery() {
				data.Fatalf(t, "command %q is unknown", data.Cmd)
			}
			for s.performActions(); s.machine.CanAbstain(); s.performActions() {
				s.abstain()
			}
			return strings.Join(s.output, "\n")
		})
	})
}

const scriptHeight = 7

type script struct {
	t      *testing.T
	data   *datadriven.TestData
	output []string

	epoch    *chain.Epoch
	machine  *consensus.Machine
	validity map[chain.Hash]consensus.Validity
	logged   []chain.Vote
	lock     *chain.Certificate
	// abstainedRounds is the round after the last logged abstention.
	abstainedRounds int32
}

func (s *script) applyInput() (isKnown bool) {
	switch s.data.Cmd {
	case "start":
		stakes := []int{1, 1, 1, 1}
		s.data.MaybeScanArgs(s.t, "stakes", &stakes)
		*s = script{
			t:        s.t,
			data:     s.data,
			epoch:    buildEpoch(s.t, 1, stakes),
			validity: map[chain.Hash]consensus.Validity{},
		}
		if s.data.HasArg("protocol-1") {
			s.epoch = buildEpochV1(s.t, 1, stakes)
		}
		s.startMachine()
	case "restart":
		s.startMachine()
	case "activate":
		s.machine.Activate()
	case "enable-signing":
		s.enableSigning()
	case "drop-last-ballot":
		s.logged = s.logged[:len(s.logged)-1]
	case "disable-signing":
		s.machine.DisableSigning()
	case "validity":
		for _, argument := range s.data.CmdArgs {
			for _, name := range argument.Vals {
				s.validity[parseBlock(name)] = map[string]consensus.Validity{
					"valid": consensus.Valid, "invalid": consensus.Invalid,
				}[argument.Key]
			}
		}
	case "proposal":
		s.addProposal()
	case "prevote", "precommit":
		s.addVotes()
	case "round-fence":
		s.machine.SetRoundFence(s.scanRound("round"), s.abstainedRounds)
	case "permit-precommit":
		s.machine.PermitChainedPrecommit(parseBlock(s.scanString("block")))
	case "release-lock":
		s.machine.ReleaseLock()
	case "abstention":
		for _, validator := range s.scanValidators() {
			s.machine.AddAbstention(validator, s.scanRound("round"))
		}
	case "timeout":
		s.machine.HandleTimeout(s.scanRound("round"), parseStep(s.scanString("step")))
	case "propose":
		s.proposeBlock()
	default:
		return false
	}
	return true
}

func (s *script) printQuery() (isKnown bool) {
	switch s.data.Cmd {
	case "state":
		s.printLine("round %d, step %s", s.machine.GetRound(), s.machine.GetStep())
	case "needs":
		if ballot := s.scanBallot(parseStep(s.scanString("step"))); s.data.HasArg("from") {
			s.printLine("%t", s.machine.NeedsVote(ballot, s.scanValidators()[0]))
		} else {
			s.printLine("%t", s.machine.NeedsQuorum(ballot))
		}
	case "retransmit":
		for _, group := range s.machine.ListRetransmission(s.scanRound("round")) {
			s.printLine("%s", formatGroup(group))
		}
	case "votes-of":
		for _, vote := range s.machine.ListVotesOf(s.scanValidators()[0]) {
			s.printLine("%s", formatBallot(vote.Ballot))
		}
	case "blocks":
		var names []string
		for _, hash := range s.machine.AppendBlockHashes(nil) {
			names = append(names, formatBlock(hash))
		}
		s.printLine("%v", names)
	default:
		return false
	}
	return true
}

func (s *script) startMachine() {
	s.machine = consensus.NewMachine(
		scriptHeight,
		s.epoch,
		func(hash chain.Hash) consensus.Validity { return s.validity[hash] },
	)
	if !s.data.HasArg("inactive") {
		s.machine.Activate()
	}
	if !s.data.HasArg("fenced") {
		s.enableSigning()
	}
}

func (s *script) enableSigning() {
	s.machine.EnableSigning(s.logged, s.lock)
	for _, vote := range s.logged {
		if vote.Step != chain.StepPropose {
			s.machine.AddVote(vote)
		}
	}
}

func (s *script) addProposal() {
	proposal := consensus.Proposal{
		Vote:     chain.Vote{Ballot: s.scanBallot(chain.StepPropose), Validator: 1},
		IsTimely: !s.data.HasArg("untimely"),
	}
	if proposal.ValidRound = chain.NoRound; s.data.HasArg("valid-round") {
		proposal.ValidRound = s.scanRound("valid-round")
		proposal.Quorum = buildGroup(
			chain.Ballot{
				Step:      chain.StepPrevote,
				Height:    scriptHeight,
				Round:     proposal.ValidRound,
				BlockHash: proposal.BlockHash,
			},
			1,
			2,
			3,
		)
	}
	if !s.machine.AddProposal(proposal) {
		s.printLine("not stored")
	}
}

func (s *script) addVotes() {
	group := buildGroup(s.scanBallot(parseStep(s.data.Cmd)), s.scanValidators()...)
	if s.data.HasArg("quorum") {
		s.machine.AddQuorum(group)
		return
	}
	for _, vote := range group.ListVotes() {
		s.machine.AddVote(vote)
	}
}

func (s *script) proposeBlock() {
	if !s.machine.CanPropose() {
		s.printLine("cannot propose")
		return
	}
	ballot := s.machine.ClaimProposal(parseBlock(s.scanString("block")))
	s.logVote(ballot)
	s.printLine("sign %s, valid round %d", formatBallot(ballot), ballot.ValidRound)
}

func (s *script) abstain() {
	s.machine.ClaimAbstention()
	round := s.machine.GetRound()
	s.abstainedRounds = max(s.abstainedRounds, round+1)
	s.printLine("abstain in round %d", round)
	s.machine.AddAbstention(0, round)
}

// logVote fails the script if the signer would refuse ballot.
func (s *script) logVote(ballot chain.Ballot) {
	require.GreaterOrEqual(
		s.t,
		ballot.Round,
		s.abstainedRounds,
		"%s: %s follows an abstention",
		s.data.Pos,
		formatBallot(ballot),
	)
	for _, vote := range s.logged {
		require.True(s.t, vote.Round < ballot.Round || vote.Round == ballot.Round && vote.Step < ballot.Step,
			"%s: %s follows %s", s.data.Pos, formatBallot(ballot), formatBallot(vote.Ballot))
	}
	s.logged = append(s.logged, chain.Vote{Ballot: ballot})
}

func (s *script) performActions() {
	for actions := s.machine.Advance(); len(actions) > 0; actions = s.machine.Advance() {
		for _, action := range actions {
			switch action := action.(type) {
			case consensus.Sign:
				s.printLine("sign %s", formatBallot(action.Ballot))
				if action.Quorum != nil {
					s.lock = action.Quorum
					s.printLine("lock %s", formatGroup(action.Quorum))
				}
				s.logVote(action.Ballot)
				s.machine.AddVote(chain.Vote{Ballot: action.Ballot})
			case consensus.ScheduleTimeout:
				s.printLine("schedule %s timeout of round %d", action.Step, action.Round)
			case consensus.Decide:
				s.printLine("decide %s", formatGroup(action.Certificate))
			case consensus.ReportEvidence:
				first, second := action.Evidence.First, action.Evidence.Second
				require.Equal(s.t, s.epoch.Validators[first.Validator].ConsensusKey, action.Evidence.Key)
				s.printLine("evidence against %d: %s and %s",
					first.Validator, formatBallot(first.Ballot), formatBallot(second.Ballot))
			}
		}
	}
}

func (s *script) printLine(format string, arguments ...any) {
	s.output = append(s.output, fmt.Sprintf(format, arguments...))
}

func (s *script) scanString(key string) (value string) {
	s.data.ScanArgs(s.t, key, &value)
	return value
}

func (s *script) scanRound(key string) int32 {
	round, err := strconv.ParseInt(s.scanString(key), 10, 32)
	require.NoError(s.t, err)
	return int32(round)
}

func (s *script) scanValidators() (validators []int) {
	s.data.ScanArgs(s.t, "from", &validators)
	return validators
}

func (s *script) scanBallot(step chain.Step) chain.Ballot {
	return chain.Ballot{
		Step:      step,
		Height:    scriptHeight,
		Round:     s.scanRound("round"),
		BlockHash: parseBlock(s.scanString("block")),
	}
}

func parseStep(name string) chain.Step {
	return map[string]chain.Step{
		"propose": chain.StepPropose, "prevote": chain.StepPrevote, "precommit": chain.StepPrecommit,
	}[name]
}

func parseBlock(name string) (hash chain.Hash) {
	if name != "nil" {
		hash[0] = name[0]
	}
	return hash
}

func formatBlock(hash chain.Hash) string {
	if hash.IsZero() {
		return "nil"
	}
	return string(hash[:1])
}

func formatBallot(ballot chain.Ballot) string {
	return fmt.Sprintf("%s %s in round %d", ballot.Step, formatBlock(ballot.BlockHash), ballot.Round)
}

func formatGroup(group *chain.Certificate) string {
	return fmt.Sprintf("%s by %v", formatBallot(group.Ballot), slices.Collect(group.Signers.IterateIndexes()))
}

// buildGroup returns the votes of validators with zero signatures, which a Machine never checks.
func buildGroup(ballot chain.Ballot, validators ...int) *chain.Certificate {
	group := &chain.Certificate{Ballot: ballot, Signatures: make([]chain.Signature, len(validators))}
	for _, validator := range validators {
		group.Signers.Set(validator)
	}
	return group
}

// buildEpoch assigns one validator per stake to siteCount sites in turn.
func buildEpoch(t require.TestingT, siteCount int, stakes []int) *chain.Epoch {
	var validators []chain.Validator
	for index, stake := range stakes {
		name := fmt.Sprint("firm-", index)
		validators = append(validators, chain.Validator{
			Name: name, Site: fmt.Sprint("site-", index%siteCount), Stake: uint64(stake),
			ConsensusKey: chain.PublicKey(chain.ComputeHash(name)), PeerAddress: "localhost:1",
		})
	}
	epoch, err := chain.NewEpoch(0, 1, chain.GetDefaultParameters(), nil, validators)
	require.NoError(t, err)
	return epoch
}
