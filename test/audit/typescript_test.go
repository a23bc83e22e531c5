package audit

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	viaTypeScript = "TypeScript SDK"
	// maxTypeScriptCalls bounds the concurrent calls; the Go SDK carries the rest.
	maxTypeScriptCalls = 512
	// maxStreamedRate is the highest load, in scenarios per second, at which the process also decodes every block.
	maxStreamedRate = 500
)

// typeScriptProcess runs testdata/typescript_client.mjs, with a client for a few of the members.
type typeScriptProcess struct {
	keyPaths     map[string]string
	streamedFirm string
	mutex        sync.Mutex // Guards input and the fields below.
	input        *json.Encoder
	callCount    int
	calls        map[int]chan typeScriptAnswer
}

type typeScriptCall struct {
	Number                   int
	Signer, Memo, DebtorName string
	Operation                []byte // Without it, the call lists all accounts.
}

type typeScriptAnswer struct {
	Number              int
	Receipt             []byte
	Outcome, Error      string
	IsPending, IsPruned bool
	Height              uint64
	Accounts            map[string]account
	Entry               *feedEvent
}

// startTypeScript starts the process in the first firm's site.
func (a *audit) startTypeScript() (stop func()) {
	p := &typeScriptProcess{keyPaths: map[string]string{}, calls: map[int]chan typeScriptAnswer{}}
	for _, member := range a.members[:sdkReaderCount] {
		p.keyPaths[member.Name] = member.GetPaymentKeyPath()
	}
	if participant := a.getParticipant(); participant != "" {
		p.keyPaths[participant] = a.network.Participants[0].GetPaymentKeyPath()
	}
	if *rate+*plainRate <= maxStreamedRate {
		p.streamedFirm = a.members[0].Name
	}
	settings, err := json.Marshal(request{"GenesisPath": a.network.GetGenesisPath(), "KeyPaths": p.keyPaths,
		"Endpoints": a.network.ListEndpoints(0), "TimeoutMs": sdkTimeout.Milliseconds(), "StreamedFirm": p.streamedFirm})
	require.NoError(a.t, err)
	command := exec.Command("node", filepath.Join(findModuleRoot(a.t), "test/audit/testdata/typescript_client.mjs"),
		*typeScriptDirectory, string(settings))
	var errorOutput strings.Builder
	command.Stderr = &errorOutput
	input, err := command.StdinPipe()
	require.NoError(a.t, err)
	output, err := command.StdoutPipe()
	require.NoError(a.t, err)
	require.NoError(a.t, a.network.RunInSite(a.members[0].Site, command.Start))
	p.input, a.typeScript = json.NewEncoder(input), p
	var readers sync.WaitGroup
	readers.Go(func() { a.readTypeScriptAnswers(output) })
	return sync.OnceFunc(func() {
		assert.NoError(a.t, input.Close())
		readers.Wait()
		assert.NoError(a.t, command.Wait(), "the TypeScript process: %s", &errorOutput)
	})
}

func (a *audit) readTypeScriptAnswers(output io.Reader) {
	p := a.typeScript
	for lines := json.NewDecoder(output); ; {
		var answer typeScriptAnswer
		if lines.Decode(&answer) != nil {
			return
		}
		switch {
		case answer.Entry != nil:
			a.addFeedEvents(viaTypeScript, p.streamedFirm, *answer.Entry)
		case answer.Number == 0:
			a.logEvent("the TypeScript stream ended: %.300s", answer.Error)
			if answer.IsPruned {
				a.update(func(r *record) { r.PrunedFeeds = append(r.PrunedFeeds, viaTypeScript) })
			}
		default:
			p.mutex.Lock()
			done := p.calls[answer.Number]
			delete(p.calls, answer.Number)
			p.mutex.Unlock()
			done <- answer
		}
	}
}

// callClient returns a call that outlasts its timeout by recoveryLimit as a permanent error.
func (p *typeScriptProcess) callClient(call typeScriptCall) typeScriptAnswer {
	done := make(chan typeScriptAnswer, 1)
	p.mutex.Lock()
	p.callCount++
	call.Number = p.callCount
	p.calls[call.Number] = done
	err := p.input.Encode(call)
	p.mutex.Unlock()
	if err != nil {
		return typeScriptAnswer{Error: err.Error()}
	}
	select {
	case answer := <-done:
		return answer
	case <-time.After(*sdkTimeout + recoveryLimit):
		return typeScriptAnswer{Error: "the call has not ended"}
	}
}

// submitByAnySDK is submitBySDK, except that the TypeScript client takes a third of what it can send.
func (a *audit) submitByAnySDK(o operation) <-chan submission {
	if a.typeScript == nil || a.typeScript.keyPaths[o.Signer] == "" || rand.IntN(3) > 0 ||
		a.hasForeignApprovalKey(o) || isProvokedRefusal(o) || a.typeScriptCallCount.Load() >= maxTypeScriptCalls {
		return a.submitBySDK(o)
	}
	done := make(chan submission, 1)
	a.typeScriptCallCount.Add(1)
	a.submitters.Go(func() {
		done <- a.submitByTypeScript(o)
		a.typeScriptCallCount.Add(-1)
	})
	return done
}

func (a *audit) submitByTypeScript(o operation) submission {
	o = addCheckedThrough(o)
	s := submission{Via: viaTypeScript, Operation: o, KnownHeight: a.getKnownHeight()}
	call := typeScriptCall{Signer: o.Signer, Operation: encoder{}.addOperation(o), DebtorName: debtorName}
	if o.IsEncrypted && o.Approvals == "" {
		a.update(func(r *record) { call.Memo = r.Plaintexts[o.Memo] })
	}
	answer := a.typeScript.callClient(call)
	if answer.Receipt != nil {
		verified, err := a.verifier.verifyReceipt(answer.Receipt)
		outcome := verified.Result.Outcome
		if err == nil && answer.Outcome != outcomeNames[outcome] {
			err = fmt.Errorf("the outcome %s stands beside the receipt %+v", answer.Outcome, verified)
		}
		if err == nil {
			s.Receipt = &verified
		} else {
			addEntry(&a.recorder, &a.record.InvalidProofs, fmt.Sprintf("%s: %v", viaTypeScript, err))
		}
	}
	switch isRefused := s.Receipt != nil && s.Receipt.Result.Outcome == outcomeRefused; {
	case isRefused && !answer.IsPending:
		s.Failure = "a refused copy is not a PendingError: " + answer.Error
	case isRefused && !isModelledRefusal(s.Receipt.Result.Reason), !answer.IsPending:
		s.Failure = answer.Error
	default:
		s.PendingCause = answer.Error
	}
	a.addSubmission(s)
	return s
}

func (a *reader) pollByTypeScript(ctx context.Context) {
	for sleepFor(ctx, 200*time.Millisecond) {
		recordHeight := a.beginBarrierRead(viaTypeScript)
		if answer := a.typeScript.callClient(typeScriptCall{Signer: a.members[0].Name}); answer.Error == "" {
			recordHeight(answer.Height)
			a.update(func(r *record) {
				r.BalanceReads = append(r.BalanceReads,
					balanceRead{Via: viaTypeScript, Height: answer.Height, Accounts: answer.Accounts})
				r.HeightReads = append(r.HeightReads,
					heightRead{Session: viaTypeScript, Validator: noValidator, Height: answer.Height})
			})
		}
	}
}

// finishTypeScript asserts that the client has recovered from the faults, and that its stream reaches the present.
func (a *audit) finishTypeScript() {
	o := operation{Signer: a.members[0].Name, ID: "last-by-typescript", Kind: kindCancel,
		CreatedAtMs: time.Now().UnixMilli()}
	var answer submission
	for start := time.Now(); answer.Receipt == nil && time.Since(start) < receiptLimit; {
		answer = a.submitByTypeScript(o)
	}
	assert.NotNil(a.t, answer.Receipt, "the last receipt of the %s: %s", viaTypeScript, answer.PendingCause)
	if a.typeScript.streamedFirm != "" {
		a.waitForFeed(viaTypeScript, a.typeScript.streamedFirm)
	}
}
