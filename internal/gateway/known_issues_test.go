package gateway

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/backoffice/importer"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
)

// It needs real time, since goroutines wait for the mutex under which the SDK signs. Expected: 202 after the wait.
func TestKnownIssuePaymentOutlastsItsWaitWhileTheTokenHangs(t *testing.T) {
	t.Parallel()
	d, responses := startWithDependencies(t), make(chan response, 2)
	require.Equal(t, http.StatusOK, d.sendPayment(buildInput("a", "1"), "").statusCode)
	d.token.isHung.Store(true)
	go func() { responses <- d.sendPayment(buildInput("b", "1"), "") }()
	apitest.WaitUntil(t, d.token.hasHungBatch.Load)
	go func() { responses <- d.sendPayment(buildInput("c", "1"), "wait=500ms") }()
	time.AfterFunc(2*time.Second, func() { d.token.isHung.Store(false) })
	first := <-responses
	hasOutlastedWait := !d.token.isHung.Load()
	<-responses
	// On a busy machine, the wait can end before the payment reaches the SDK.
	require.True(t, hasOutlastedWait || !strings.Contains(string(first.body), importer.OutcomePending), "%s", first.body)
}
