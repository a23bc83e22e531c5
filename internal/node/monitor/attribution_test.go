package monitor

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/replica"
)

var neededStakePattern = regexp.MustCompile(`needs stake (\d+) more`)

// drawStall stops three to six of the fixture's peers. The others work, but any may have restarted and wait for a
// quorum, and may or may not have voted in the present round.
func drawStall(random *rand.Rand, f *fixture) (isStopped map[string]bool) {
	f.stall()
	f.status.Proposer = random.IntN(len(f.status.Peers))
	f.status.Step = chain.StepPropose + chain.Step(random.IntN(3))
	isStopped = map[string]bool{}
	stoppedCount := 3 + random.IntN(4)
	for position, offset := range random.Perm(len(f.status.Peers) - 1) {
		index := offset + 1
		switch {
		case position < stoppedCount:
			isStopped[fmt.Sprintf("firm-%d", index)] = true
			isPaused := random.IntN(2) == 0
			f.status.Peers[index] = replica.PeerStatus{Connected: isPaused, IsSilent: isPaused}
		case random.IntN(2) == 0:
			f.status.Peers[index].Signing = false
		case random.IntN(2) == 0:
			f.status.Prevoters.Set(index)
		}
	}
	return isStopped
}

func TestStallNamesOnlyStoppedFirmsAndOneFigureForTheMissingStake(t *testing.T) {
	for seed := range uint64(200) {
		f := newFixture(t)
		isStopped := drawStall(rand.New(rand.NewPCG(seed, 0)), f)
		report := f.buildReport(f.status)
		text := fmt.Sprint(report.Verdict, report.Findings)
		for _, v := range report.Validators {
			if !isStopped[v.Name] {
				require.NotContains(t, text, v.Name, "seed %d", seed)
				require.NotContains(t, text, "validators in "+v.Site, "seed %d", seed)
			}
		}
		require.EqualValues(t, 2-len(isStopped), report.Quorum.SpareStake, "seed %d", seed)
		figures := neededStakePattern.FindAllStringSubmatch(text, -1)
		require.NotEmpty(t, figures)
		for _, figure := range figures {
			require.Equal(t, strconv.Itoa(len(isStopped)-2), figure[1], "seed %d", seed)
		}
	}
}

func TestValidatorThatIsBehindNamesNoPeerAsNotVoting(t *testing.T) {
	f := newFixture(t)
	f.status.NetworkHeight = 900
	f.status.Absent.Set(3)
	require.NotContains(t, fmt.Sprint(f.buildReport(f.status).Findings), "firm-3")
}

func TestClockFindingNamesNobodyWithoutAMajority(t *testing.T) {
	f := newSizedFixture(t, 4)
	f.status.Peers[1].ClockOffset = 3 * time.Second
	f.status.Peers[2].ClockOffset = 3 * time.Second
	findings := f.buildReport(f.status).Findings
	require.Len(t, findings, 1)
	require.Equal(t, "clock_offset", findings[0].Code)
	require.NotContains(t, findings[0].Text, "firm-")
}

func TestPeerWithAnIntactLogIsNamedOnlyIfAQuorumCanAnswerIt(t *testing.T) {
	for lostCount, isNamed := range map[int]bool{1: true, 2: false} {
		f := newSizedFixture(t, 4)
		f.stall()
		f.status.Peers[1] = replica.PeerStatus{Connected: true, HasIntactLog: true, Height: 100}
		for offset := range lostCount {
			f.status.Peers[2+offset].Signing = false
		}
		text := fmt.Sprint(f.buildReport(f.status).Findings)
		require.Contains(t, text, "firm-2")
		require.Equal(t, isNamed, strings.Contains(text, "firm-1"), text)
	}
}
