package bench

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/testbed/audit"
)

func writeWorkload(t *testing.T, accounts, transfers, faults string) string {
	directory := t.TempDir()
	for name, content := range map[string]string{
		"accounts.csv":  "account,currency,balance\n" + accounts,
		"transfers.csv": "offset_ms,id,debit_account,credit_account,amount,currency,memo\n" + transfers,
		"faults.csv":    "offset_ms,action,target,value\n" + faults,
	} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
	}
	return directory
}

func readOutputFile(t *testing.T, directory, name string) string {
	data, err := os.ReadFile(filepath.Join(directory, name))
	require.NoError(t, err)
	return string(data)
}

// buildParts returns a correct run of two firms in two sites. The link of the second site is cut and
// healed, and its only row ends pending although it executed.
func buildParts(t *testing.T) []*part {
	plan := Plan{ValidatorCount: 2, Topology: "reference", WorkloadDirectory: writeWorkload(t,
		"firm-000/a,EUR,10\nfirm-001/a,EUR,0\n",
		"0,x,firm-000/a,firm-001/a,4,EUR,\n1000,y,firm-001/a,firm-000/a,1,EUR,\n4000,x,firm-000/a,firm-001/a,4,EUR,\n",
		"500,cut,na-west,\n3000,heal,na-west,\n")}
	require.NoError(t, plan.resolve())
	first := audit.Record{Height: 2, Outcome: chain.OutcomeSettled}
	second := audit.Record{Height: 3, Outcome: chain.OutcomeSettled}
	buildPart := func(firm string, rows rowResults, balance, levelMs int64, commits ...commitSample) *part {
		return &part{
			Plan: plan, Sites: []string{"na-east", "na-west"}, Generator: GeneratorReport{Name: firm},
			RowsByFirm: map[string]rowResults{firm: rows},
			Balances: []audit.Balance{
				{
					GenesisAccount: chain.GenesisAccount{Account: firm + "/a", Currency: "EUR", Balance: balance},
					Height:         4,
				},
			},
			Claims: map[uint64]audit.Claim{3: {Hash: chain.Hash{3}, Source: firm}}, Commits: commits,
			Validators: map[string]*validatorMeasurement{firm: {
				IsLocal: true, VoteCount: 1, Samples: []statusSample{{3100, 2, true}, {levelMs, 4, true}},
				Counters: map[string]uint64{counterConsensusFrames: 30}, CounterSpanMs: 4000,
			}},
		}
	}
	return []*part{
		buildPart("firm-000", rowResults{{first, 2005}, {first, 41_000}}, 7, 3900, commitSample{2, 200, 0, 1},
			commitSample{3, 3400, 3, 1}, commitSample{4, 3800, 0, 0}),
		buildPart("firm-001", rowResults{{second, 0}}, 3, 4500, commitSample{2, 300, 0, 1},
			commitSample{3, 3300, 3, 1}),
	}
}

func mergeParts(t *testing.T, parts []*part) (*Report, string, error) {
	input, output := t.TempDir(), t.TempDir()
	for index, p := range parts {
		require.NoError(t, p.writeFile(filepath.Join(input, string(rune('a'+index))+partExtension)))
	}
	report, err := Merge([]string{input}, "", output)
	return report, output, err
}

func TestMergeWritesResultsAndReport(t *testing.T) {
	report, output, err := mergeParts(t, buildParts(t))
	require.NoError(t, err)
	require.Equal(
		t, "row,outcome,reason,height,index,latency_ms\n0,settled,,2,0,200.5\n1,pending,,,,\n2,settled,,2,0,100.0\n",
		readOutputFile(t, output, resultsFileName),
	)
	require.Equal(t, "account,currency,balance\nfirm-000/a,EUR,7\nfirm-001/a,EUR,3\n",
		readOutputFile(t, output, balancesFileName))
	require.Contains(t, readOutputFile(t, output, pageFileName), "<title>3000 ms: heal na-west</title>")

	var fields map[string]any
	require.NoError(t, json.Unmarshal([]byte(readOutputFile(t, output, reportFileName)), &fields))
	require.Equal(t, []any{}, fields["violations"])
	require.Equal(t, map[string]any{"p50": 200.5, "p99": nil, "p999": nil, "max": nil}, fields["latency_ms"])
	require.EqualValues(t, 3100, fields["max_commit_gap_ms"])
	require.Equal(t, "firm-001", report.WorstFirm)
	require.EqualValues(t, 200.5, report.OtherSites.Latency.P99)
	require.Equal(t, []string{"firm-001"}, report.DegradedSites.Firms)
	require.Equal(t, RowReport{1, "firm-001", 1000, infiniteMilliseconds}, report.Uncovered.SlowestRow)
	require.Nil(t, report.Covered, "neither of two firms has a quorum while their link is cut")
	require.InDelta(t, 2, report.RoundsPerHeight, 1e-9)
	require.InDelta(t, 20, report.VoteMessagesPerHeight, 1e-9)
	require.Equal(t, []Recovery{{OffsetMs: 3000, Action: "heal", Target: "na-west", NextCommit: 300, Level: 1500}},
		report.Recoveries)

	var summary bytes.Buffer
	report.WriteSummary(&summary)
	require.Regexp(t, `\nwarning +1 of 3 rows ended pending`, summary.String())
	require.Regexp(t, `p50 200.5 ms, p99 inf ms\n$`, summary.String())
}

func TestMergeReportsViolationsAcrossParts(t *testing.T) {
	for expected, corrupt := range map[audit.Kind]func([]*part) []*part{
		audit.KindFork: func(parts []*part) []*part { parts[1].Claims[3] = audit.Claim{}; return parts },
		audit.KindDoubleSettlement: func(parts []*part) []*part {
			parts[0].RowsByFirm["firm-000"][1].Height = 4
			return parts
		},
		audit.KindIncomplete: func(parts []*part) []*part { return parts[:1] },
		audit.KindUnexpectedExit: func(parts []*part) []*part {
			parts[1].Violations = []audit.Violation{{Kind: audit.KindUnexpectedExit}}
			return parts
		},
	} {
		report, _, err := mergeParts(t, corrupt(buildParts(t)))
		require.NoError(t, err)
		require.NotEmpty(t, report.Violations)
		require.Equal(t, expected, report.Violations[0].Kind)
	}
}

func TestRunWithoutObservationsIsIncomplete(t *testing.T) {
	for expectedText, corrupt := range map[string]func(*part){
		"no height": func(p *part) { p.Commits = nil },
		"no event":  func(p *part) { p.Gateways = []GatewayReport{{Firm: p.Generator.Name}} },
	} {
		parts := buildParts(t)
		for _, p := range parts {
			corrupt(p)
		}
		report, _, err := mergeParts(t, parts)
		require.NoError(t, err)
		require.Len(t, report.Violations, 1)
		require.Contains(t, fmt.Sprint(report.Violations[0]), expectedText)
	}
}

func TestRequestsToGatewaysLeaveDescriptorsForTheObserver(t *testing.T) {
	const descriptorLimit, rowCount = 20_000, 1_200_000
	requestCount := computeRequestLimit(descriptorLimit, rowCount/2, rowCount)
	require.Equal(t, descriptorLimit/4, requestCount)
	for range 119 {
		requestCount += computeRequestLimit(descriptorLimit, rowCount/2/119, rowCount)
	}
	require.LessOrEqual(t, requestCount, descriptorLimit/2)
	require.Positive(t, computeRequestLimit(descriptorLimit, 0, 0))
}

func TestMergeReportsUnreadBlocksAndNoWrongBalance(t *testing.T) {
	parts := buildParts(t)
	parts[1].RowsByFirm["firm-001"][0] = rowResult{}
	report, _, err := mergeParts(t, parts)
	require.NoError(t, err)
	require.Equal(t, audit.KindWrongBalance, report.Violations[0].Kind, "all blocks were read, and none has the row")

	parts[0].FirstUnreadHeight = 5
	parts[1].FirstUnreadHeight = 3
	report, _, err = mergeParts(t, parts)
	require.NoError(t, err)
	require.Equal(t, []audit.Violation{{
		Kind: audit.KindIncomplete, Detail: "0 outcomes and 2 balances were not compared with the model: " +
			"pending rows may have executed in the blocks from height 3, which were not read",
	}}, report.Violations)
}

func TestMergeRefusesPartsThatDoNotBelongTogether(t *testing.T) {
	parts := buildParts(t)
	_, _, err := mergeParts(t, append(parts, parts[0]))
	require.ErrorContains(t, err, "two parts hold the client of firm-000")
	parts[1].StartUnixMs++
	_, _, err = mergeParts(t, parts)
	require.ErrorContains(t, err, "belong to different runs")
}

func TestReadPartRefusesEveryTruncation(t *testing.T) {
	path := filepath.Join(t.TempDir(), "a"+partExtension)
	require.NoError(t, buildParts(t)[0].writeFile(path))
	info, err := os.Stat(path)
	require.NoError(t, err)
	for size := info.Size() - 1; size >= 0; size-- {
		require.NoError(t, os.Truncate(path, size))
		_, err := readPart(path)
		require.ErrorContains(t, err, path)
	}
}

func TestPercentilesCountPendingRows(t *testing.T) {
	latencies := []uint32{pendingTicks, pendingTicks}
	for ms := range uint32(998) {
		latencies = append(latencies, 10*(998-ms))
	}
	require.Equal(t, Latency{500, 990, infiniteMilliseconds, infiniteMilliseconds}, computeLatency(latencies))
}

func TestCountersAccumulateAcrossRestarts(t *testing.T) {
	var m validatorMeasurement
	m.addCounters(map[string]uint64{"a": 10, "b": 1}, map[string]uint64{"a": 15, "b": 1})
	m.addCounters(map[string]uint64{"a": 15, "b": 1}, map[string]uint64{"a": 2, "b": 3})
	require.Equal(t, map[string]uint64{"a": 7, "b": 3}, m.Counters)
}

func FuzzRowResults(f *testing.F) {
	encoded, _ := rowResults{{audit.Record{Height: 9, Index: 4, Outcome: 1}, 77}, {}}.GobEncode()
	f.Add(encoded)
	f.Fuzz(func(t *testing.T, data []byte) {
		var rows rowResults
		if rows.GobDecode(data) == nil {
			encoded, _ := rows.GobEncode()
			require.Equal(t, data, encoded)
		}
	})
}
