package gateway

import (
	"context"
	"crypto"
	"crypto/ed25519"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/internal/backoffice/paymentfile"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
)

// switchedSigner is a token that can fail or hang.
type switchedSigner struct {
	crypto.Signer
	isDown, isHung, hasHungBatch atomic.Bool
}

func (s *switchedSigner) Sign(random io.Reader, message []byte, options crypto.SignerOpts) ([]byte, error) {
	for s.isHung.Load() {
		if string(message) != signingProbe {
			s.hasHungBatch.Store(true)
		}
		time.Sleep(100 * time.Millisecond)
	}
	if s.isDown.Load() {
		return nil, errors.New("CKR_DEVICE_REMOVED")
	}
	return s.Signer.Sign(random, message, options)
}

type logBuffer struct {
	mutex sync.Mutex
	text  strings.Builder
}

func (l *logBuffer) Write(data []byte) (int, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.text.Write(data)
}

func (l *logBuffer) getText() string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.text.String()
}

// dependencies are those of a gateway of firm-000.
type dependencies struct {
	*instance
	network *apitest.Network
	token   *switchedSigner
	index   *history.Index
	log     logBuffer
	// isTimeReal disables the checks of durations.
	isTimeReal bool
}

// startWithDependencies passes the index to each of prepareIndex before the gateway uses it.
func startWithDependencies(t *testing.T, prepareIndex ...func(*history.Index)) *dependencies {
	d := &dependencies{network: apitest.Start(t, apitest.Options{})}
	d.network.CommitContinuously(200 * time.Millisecond)
	clientConfig := d.network.GetClientConfig(0)
	seed := clientConfig.Key.GetSeed()
	d.token = &switchedSigner{Signer: ed25519.NewKeyFromSeed(seed[:])}
	clientConfig.KeySigner = d.token
	clientConfig.EncryptionKeys = append(clientConfig.EncryptionKeys, clientConfig.Key)
	clientConfig.Key = nil
	d.instance = startInstance(t, d.network, 0, func(config *Config) {
		config.Key = d.token
		config.Importer.Client = apitest.NewClient(t, clientConfig)
		config.Importer.Verifier = clientConfig.Verifier
		config.Logger = slog.New(slog.NewTextHandler(&d.log, nil))
		openIndex := config.Importer.OpenIndex
		config.Importer.OpenIndex = func(ctx context.Context) (_ *history.Index, err error) {
			d.index, err = openIndex(ctx)
			for _, prepare := range prepareIndex {
				prepare(d.index)
			}
			return d.index, err
		}
	})
	return d
}

// checkValidRequests sends a valid request of each kind, with the same IDs in each call. None may get a 4xx, or
// exceed its wait in virtual time.
func (d *dependencies) checkValidRequests(requests []testRequest) {
	for _, request := range requests {
		method, path, _ := strings.Cut(request.line, " ")
		startedAt := time.Now()
		received := d.sendRequest(method, path, selectToken(method, path), request.body)
		if strings.Contains(path, "wait=") && !d.isTimeReal {
			require.Less(d.t, time.Since(startedAt), 2*time.Second, request.line)
		}
		require.Contains(d.t, []int{http.StatusOK, http.StatusAccepted, http.StatusServiceUnavailable}, received.statusCode,
			"%s: %s", request.line, received.body)
	}
}

func listValidRequests(t *testing.T) []testRequest {
	statusRequest := strings.Replace(buildMessage("FIToFIPmtStsReq", "<TxInf>"+originalTxID+"</TxInf>"),
		"<NbOfTxs>1</NbOfTxs>", "", 1)
	return []testRequest{
		{line: "PUT /v1/payments/a?wait=1s", body: formatJSON(t, buildInput("a", "1"))},
		{line: "POST /v1/messages?wait=1s", body: buildPacs008()},
		{line: "PUT " + strings.Replace(formatMessagePath("m"), "60s", "1s", 1), body: requestToPay},
		{line: "POST /v1/status-requests", body: statusRequest},
		{line: "GET /v1/payments?reference=a"},
		{line: "GET /v1/events?wait=0s"},
		{line: "GET /v1/statements?account=" + debitAccount},
		{line: "GET /v1/accounts"},
	}
}

func TestFailedDependencyIsNamedAndRefusesNoValidRequest(t *testing.T) {
	t.Parallel()
	for name, row := range map[string]struct {
		setFailure    func(d *dependencies, isFailed bool)
		expectedCause string
	}{
		"a token that fails": {func(d *dependencies, isFailed bool) { d.token.isDown.Store(isFailed) }, "CKR_DEVICE_REMOVED"},
		"a token that hangs": {
			func(d *dependencies, isFailed bool) { d.token.isHung.Store(isFailed) }, "the payment key does not answer",
		},
		"stopped validators": {func(d *dependencies, isFailed bool) {
			for _, validator := range d.network.Validators {
				if isFailed {
					validator.Stop()
				} else {
					validator.Start()
				}
			}
		}, "connection refused"},
		"validators without a quorum": {
			func(d *dependencies, isFailed bool) { d.network.HasNoQuorum.Store(isFailed) }, "no validator has answered",
		},
	} {
		apitest.RunSubtest(t, name, func(t *testing.T) {
			d, requests := startWithDependencies(t), listValidRequests(t)
			row.setFailure(d, true)
			d.checkValidRequests(requests) // The gateway may not have noticed yet.
			d.waitForCause(row.expectedCause)
			d.checkValidRequests(requests)
			row.setFailure(d, false)
			apitest.WaitUntil(t, func() bool { return d.sendRequest("GET", "/readyz", "", "").statusCode == http.StatusOK })
			apitest.WaitUntil(t, func() bool { return strings.Count(d.log.getText(), "msg=ready") > 1 })
			for _, request := range requests[:2] {
				method, path, _ := strings.Cut(strings.Replace(request.line, "wait=1s", "wait=60s", 1), " ")
				require.Equal(t, http.StatusOK, d.sendRequest(method, path, payToken, request.body).statusCode)
			}
			d.requireCredited(200)
		})
	}
}

func TestPaymentEndsWithItsWaitWhileTheTokenHangs(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		d := startWithDependencies(t)
		require.Equal(t, http.StatusOK, d.sendPayment(buildInput("a", "1"), "").statusCode)
		d.token.isHung.Store(true)
		inputs := []paymentInput{buildInput("b", "1"), buildInput("c", "1")}
		for _, input := range inputs {
			startedAt := time.Now()
			require.Equal(t, http.StatusAccepted, d.sendPayment(input, "wait=500ms").statusCode)
			require.Less(t, time.Since(startedAt), time.Second)
			require.True(t, d.token.hasHungBatch.Load())
		}
		d.token.isHung.Store(false)
		require.Equal(t, http.StatusOK, d.sendPayment(inputs[1], "").statusCode)
		d.requireCredited(300)
	})
}

// waitForCause returns once /readyz and the log have cause.
func (d *dependencies) waitForCause(cause string) {
	var readiness string
	for range 20 {
		time.Sleep(time.Second)
		readiness = string(d.sendRequest("GET", "/readyz", "", "").body)
		if strings.Contains(readiness, cause) && strings.Contains(d.log.getText(), cause) {
			return
		}
	}
	require.Failf(d.t, "the cause is missing", "%q is not in both %s and %s", cause, readiness, d.log.getText())
}

// Only the operator has the new key's file, so no restart alone could help.
func TestReplacedKeyIsNamedAndRefusesNoValidRequest(t *testing.T) {
	t.Parallel()
	ownKey, newKey := ledgertest.GetPaymentKey("firm-000"), ledgertest.DeriveKey("new")
	for expectedCause, actions := range map[string][]governance.Action{
		"present and earlier encryption keys": {{Kind: governance.SetEncryptionKey, Name: "firm-000", Key: newKey.GetPublicKey()}},
		"is not a payment key of the firm": {
			{Kind: governance.SetPaymentKeys, Name: "firm-000", PaymentKeys: []chain.PublicKey{newKey.GetPublicKey()}},
			{Kind: governance.SetEncryptionKey, Name: "firm-000", Key: ownKey.GetPublicKey()},
		},
	} {
		apitest.RunSubtest(t, expectedCause, func(t *testing.T) {
			d, requests := startWithDependencies(t), listValidRequests(t)
			d.network.CommitVote(t, []*chain.PrivateKey{ownKey, newKey}, actions...)
			d.checkValidRequests(requests)
			d.waitForCause(expectedCause)
			d.checkValidRequests(requests)
		})
	}
}

func TestGatewayEndsOnceItsIndexCannotBeWritten(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		d := startWithDependencies(t)
		d.expectedErr = history.ErrCommitFailed
		require.NoError(t, d.index.Close())
		d.checkValidRequests(listValidRequests(t))
		apitest.WaitUntil(t, func() bool { return d.servingCtx.Err() != nil })
	})
}

func TestIndexThatDoesNotFollowIsNamed(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := startNetwork(t)
		d := &dependencies{}
		var isDiskBroken atomic.Bool
		isDiskBroken.Store(true)
		d.instance = launchInstance(t, network, 0, func(config *Config) {
			config.Logger = slog.New(slog.NewTextHandler(&d.log, nil))
			openIndex := config.Importer.OpenIndex
			config.Importer.OpenIndex = func(ctx context.Context) (*history.Index, error) {
				if isDiskBroken.Load() {
					return nil, errors.New("open index: input/output error")
				}
				return openIndex(ctx)
			}
		})
		d.waitForCause("input/output error")
		d.checkValidRequests(listValidRequests(t))
		isDiskBroken.Store(false)
		apitest.WaitUntil(t, func() bool { return d.sendRequest("GET", "/readyz", "", "").statusCode == http.StatusOK })
	})
}

func TestHealthChecksAndScrapesSucceedUnderOverload(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		i := startInstance(t, startNetwork(t), 0)
		require.NoError(t, i.memory.Acquire(t.Context(), memoryBudgetBytes))
		require.Equal(t, http.StatusServiceUnavailable, i.requestEvents("", "wait=0s").statusCode)
		for _, path := range []string{"/healthz", "/readyz", "/metrics"} {
			require.Equal(t, http.StatusOK, i.sendRequest("GET", path, readToken, "").statusCode, path)
		}
	})
}

func TestLargeRequestUnderOverloadGetsItsResponseAfterTheUpload(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		i := startInstance(t, startNetwork(t), 0)
		require.NoError(t, i.memory.Acquire(t.Context(), memoryBudgetBytes))
		body, recorder := strings.NewReader(strings.Repeat(" ", maxBodyBytes)), httptest.NewRecorder()
		request := httptest.NewRequestWithContext(t.Context(), "POST", "/v1/payments", body)
		request.Header.Set("Authorization", "Bearer "+payToken)
		i.buildHandler().ServeHTTP(recorder, request)
		require.Equal(t, http.StatusServiceUnavailable, recorder.Code)
		require.Zero(t, body.Len())
	})
}

func TestReadOfTheDirectoryEndsWithTheWait(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		i := startInstance(t, startNetwork(t), 0, func(config *Config) {
			config.Options.Agents = nil
			config.FindAgents = func(ctx context.Context) (paymentfile.AgentMap, error) {
				<-ctx.Done()
				return nil, ctx.Err()
			}
		})
		startedAt := time.Now()
		received := i.sendRequest("POST", "/v1/messages?wait=1s", payToken, buildPacs008())
		require.Equal(t, http.StatusServiceUnavailable, received.statusCode)
		require.Less(t, time.Since(startedAt), 2*time.Second)
	})
}
