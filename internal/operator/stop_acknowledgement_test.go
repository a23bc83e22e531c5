package operator_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/node/monitor"
	"github.com/wickerline/wickerline/internal/operator"
	"github.com/wickerline/wickerline/internal/validator/rehearsal"
)

// The mock validator has release 0.3.0. Each of its reports is 100 heights above the previous one, as under load.
func TestStopNeedsTheAcknowledgementsOfThePeersThatItCounts(t *testing.T) {
	t.Parallel()
	type peerState = monitor.ValidatorReport
	for name, testCase := range map[string]struct {
		validatorCount int
		// answer is the state of firm-1 from the third request for a reservation.
		answer         peerState
		expectedReason string // Empty for a safe verdict.
	}{
		"late answer":               {4, peerState{}, ""},
		"late answer that reserves": {4, peerState{HasReservedStop: true}, "about to stop"},
		"no answer":                 {4, peerState{IsStopUnacknowledged: true}, "may be about to stop: firm-1"},
		"slow peer":                 {4, peerState{IsSlow: true}, "slow disk or signer: firm-1"},
		"no answer of a spare peer": {7, peerState{IsStopUnacknowledged: true}, ""},
		"slow spare peer":           {7, peerState{IsSlow: true}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var reservationCount, height atomic.Uint64
			var isReserved atomic.Bool
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
				if request.URL.Path == "/stop-rehearsal" {
					return
				} else if request.Method != http.MethodGet {
					reservationCount.Add(1)
					isReserved.Store(request.Method == http.MethodPut)
					return
				}
				report := buildVotingReport(testCase.validatorCount, height.Add(100))
				state := testCase.answer
				if reservationCount.Load() < 3 {
					state = peerState{IsStopUnacknowledged: true}
				}
				peer := &report.Validators[1]
				peer.HasReservedStop = state.HasReservedStop
				peer.IsStopUnacknowledged = state.IsStopUnacknowledged
				peer.IsSlow = state.IsSlow
				assert.NoError(t, json.NewEncoder(w).Encode(report))
			}))
			defer server.Close()
			verdict, err := operator.ConfirmSafeToStop(t.Context(), server.Listener.Addr().String(), 0, 0)
			require.NoError(t, err)
			require.Equal(t, testCase.expectedReason == "", verdict.Safe, verdict.Reason)
			require.Contains(t, verdict.Reason, testCase.expectedReason)
			require.Equal(t, verdict.Safe, isReserved.Load())
			require.Equal(t, verdict.Safe, verdict.IsPrediction)
		})
	}
}

func TestStopIsSafeOnlyAfterAPassedRehearsal(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		changeReport func(*monitor.Report) // From the fourth report after the start of the rehearsal.
		isSafe       bool
	}{
		"passed":              {func(r *monitor.Report) { r.StopRehearsal.State = rehearsal.StatePassed }, true},
		"failed":              {func(r *monitor.Report) { r.StopRehearsal.State = rehearsal.StateFailed }, false},
		"expired":             {func(r *monitor.Report) { r.StopRehearsal.State = rehearsal.StateIdle }, false},
		"release 0.3.0":       {func(r *monitor.Report) { r.StopRehearsal.State = "" }, true},
		"0.3.0, link is down": {func(r *monitor.Report) { r.StopRehearsal.State, r.Validators[0].MayStop = "", false }, false},
		"passed, peer has restarted": {func(r *monitor.Report) {
			r.StopRehearsal.State = rehearsal.StatePassed
			r.Validators[1].LacksUptime = true
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var reportCount atomic.Uint64
			var isReserved, isRehearsing atomic.Bool
			mux := http.NewServeMux()
			mux.HandleFunc("PUT /stop-rehearsal", func(http.ResponseWriter, *http.Request) { isRehearsing.Store(true) })
			mux.HandleFunc("/stop-reservation", func(_ http.ResponseWriter, request *http.Request) {
				isReserved.Store(request.Method == http.MethodPut)
			})
			mux.HandleFunc("/", func(w http.ResponseWriter, _ *http.Request) {
				if isRehearsing.Load() {
					reportCount.Add(1)
				}
				report := buildVotingReport(4, 100*reportCount.Load())
				report.StopRehearsal.State = rehearsal.StateObserving
				if reportCount.Load() >= 4 {
					testCase.changeReport(report)
				}
				assert.NoError(t, json.NewEncoder(w).Encode(report))
			})
			server := httptest.NewServer(mux)
			defer server.Close()
			verdict, err := operator.ConfirmSafeToStop(t.Context(), server.Listener.Addr().String(), 0, 0)
			require.NoError(t, err)
			require.Equal(t, testCase.isSafe, verdict.Safe, verdict.Reason)
			require.Equal(t, testCase.isSafe, isReserved.Load())
			require.EqualValues(t, 4, reportCount.Load())
			isPrediction := name == "release 0.3.0"
			require.Equal(t, isPrediction, verdict.IsPrediction)
			require.Equal(t, isPrediction, strings.HasPrefix(verdict.Reason, "This is only a prediction"), verdict.Reason)
		})
	}
}

// buildVotingReport returns the report of firm-0 among validatorCount voting validators of stake 1.
func buildVotingReport(validatorCount int, height uint64) *monitor.Report {
	totalStake := int64(validatorCount)
	requiredStake := 2*totalStake/3 + 1
	report := &monitor.Report{
		Version: 1, Name: "firm-0", Ready: true, Signing: true, Height: height, Sites: []string{"east"},
		Quorum: monitor.Quorum{
			TotalStake: totalStake, RequiredStake: requiredStake, VotingStake: totalStake,
			SpareStake: totalStake - requiredStake,
		},
	}
	for index := range validatorCount {
		report.Validators = append(report.Validators, monitor.ValidatorReport{
			Name: fmt.Sprintf("firm-%d", index), Site: "east", Stake: 1, Connected: true, Voting: true, MayStop: true,
		})
	}
	return report
}
