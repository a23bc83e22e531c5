package wan

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const threeSites = "site,a,b,c\na,0,20,60\nb,20,0,40\nc,60,40,0\nloss_percent,0\n"

func parseTopology(t testing.TB, text string) *Topology {
	topology, err := ParseTopology([]byte(text))
	require.NoError(t, err)
	return topology
}

func TestReferenceTopology(t *testing.T) {
	topology, err := LoadTopology("reference")
	require.NoError(t, err)
	require.Equal(t, []string{"na-east", "na-west", "asia-east", "asia-south", "eu-central", "eu-west"},
		topology.FindShortestTour())
	expected := Conditions{
		RateMbit: 1000, Delay: 140 * time.Millisecond, Jitter: time.Millisecond, LossProbability: 0.0001,
	}
	require.Equal(t, expected, NewLinkState(topology).ComputeConditions(3, 5))
}

func TestTourOfManySitesEnds(t *testing.T) {
	const siteCount = 64
	rows := make([]string, siteCount+1)
	for site := range siteCount {
		rows[0] += fmt.Sprintf(",s%d", site)
		rows[site+1] = fmt.Sprintf("s%d", site)
		for other := range siteCount {
			rows[site+1] += fmt.Sprintf(",%d", (site+1)*(other+1)%97)
		}
	}
	topology := parseTopology(t, strings.Join(rows, "\n"))
	require.ElementsMatch(t, topology.Sites, topology.FindShortestTour())
}

func TestParseTopologyNamesTheCause(t *testing.T) {
	for text, expected := range map[string]string{
		"":                         "the first row must be",
		"site,a,b\na,0,1":          "site b has no row",
		"site,a,a\na,0,1":          "repeated",
		"site,a,b\na,0,1\nb,2,0":   "is both 1ms and 2ms",
		"site,a,b\na,0\nb,1,0":     "line 2: site a must have one row of 2",
		"site,a,b\na,0,NaN\nb,1,0": `round trip "NaN"`,
		"# comment\nsite,a\n\na,0\njitter_ms,1\njitter_ms,2": "line 6: jitter_ms must have one row",
		"site,a\na,0\nloss_percent,0,5":                      "line 3: loss_percent must have one row with one value",
		"site,a\na,0\nrate,5":                                `unknown site "rate"`,
		"site,a\na,0\nloss_percent,101":                      "from 0 to 100 percent",
		"site,a:b\na:b,0\njitter_ms,0.5":                     `site "a:b" must have`,
	} {
		_, err := ParseTopology([]byte(text))
		require.ErrorContains(t, err, expected, text)
	}
}

func TestTopologyParsesAsSpreadsheetsSaveIt(t *testing.T) {
	expected := parseTopology(t, "site,a,b\na,0,70\nb,70,0\nrate_mbit,5")
	for _, text := range []string{
		"\ufeffsite;a;b;\r\n;;;\r\na;0;70;\r\nb;70;0;\r\nrate_mbit;5;;\r\n",
		"# a, b\nsite\ta \tb\na\t0\t 70\nb\t70\t0\nrate_mbit\t5\t\n",
	} {
		actual := parseTopology(t, text)
		actual.Source = expected.Source
		require.Equal(t, expected, actual)
	}
}

func TestChangesAccumulate(t *testing.T) {
	state := NewLinkState(parseTopology(t, threeSites))
	for _, change := range []Change{
		{ActionRate, "a", 30}, {ActionRate, "b:a", 100}, {ActionDelay, "a", 500}, {ActionDelay, "b", 5},
		{ActionLoss, "a:b", 50}, {ActionLoss, "b:a", 50}, {ActionCut, "b:c", 0},
	} {
		require.NoError(t, state.ApplyChange(change))
	}
	expected := Conditions{RateMbit: 30, Delay: 515 * time.Millisecond, Jitter: time.Millisecond, LossProbability: 0.75}
	require.Equal(t, expected, state.ComputeConditions(0, 1))
	require.Equal(t, expected, state.ComputeConditions(1, 0))
	require.Equal(t, Conditions{RateMbit: 30, Delay: 530 * time.Millisecond, Jitter: time.Millisecond},
		state.ComputeConditions(2, 0))
	require.EqualValues(t, 1, state.ComputeConditions(2, 1).LossProbability)
}

func TestValidateChangeNamesTheCause(t *testing.T) {
	for change, expected := range map[Change]string{
		{"slow", "a", 1}:       `unknown link action "slow"`,
		{ActionRate, "a", 0}:   "rate value 0 must be from",
		{ActionDelay, "a", -1}: "delay value -1",
		{ActionCut, "a:z", 0}:  `unknown site "z"`,
		{ActionCut, "a:a", 0}:  "two different sites",
	} {
		require.ErrorContains(t, parseTopology(t, threeSites).ValidateChange(change), expected)
	}
}

func FuzzParseTopology(f *testing.F) {
	f.Add(threeSites)
	f.Add(string(referenceCSV))
	f.Fuzz(func(t *testing.T, text string) {
		if topology, err := ParseTopology([]byte(text)); err == nil {
			require.ElementsMatch(t, topology.Sites, topology.FindShortestTour())
		}
	})
}
