// Package gateway serves a firm's payments over HTTP, as JSON and ISO 20022, to a payment hub that holds no key.
//
// It has no rule and no state of its own. Each request is a small import, so the importer, the index and the ledger
// decide whether a payment is new, and any number of instances run without a leader. See journal/decisions/clients/gateway.md.
package gateway

import (
	"cmp"
	"context"
	"crypto"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/internal/backoffice/importer"
	"github.com/wickerline/wickerline/internal/backoffice/paymentfile"
	"github.com/wickerline/wickerline/internal/backoffice/suspension"
	"github.com/wickerline/wickerline/internal/node/connlimit"
	"github.com/wickerline/wickerline/money"
)

const (
	// maxViewAge is importer.Config.MaxViewAge, and the time without a refresh after which the gateway is not ready.
	maxViewAge      = 10 * time.Second
	refreshInterval = 2 * time.Second
	// New payments wait while the last refresh is older than throttleAge. Otherwise an overload would leave the index too
	// little CPU to follow the chain, until the gateway is not ready.
	throttleAge = 2*refreshInterval + time.Second
	// retryInterval follows a task that has failed.
	retryInterval      = 250 * time.Millisecond
	failureLogInterval = 10 * time.Second

	maxConnections = 20_000
	maxHeaderBytes = 16 << 10
	headerTimeout  = 5 * time.Second
	// transferTimeout bounds the reading of a request, and the writing of its response.
	transferTimeout = 15 * time.Second
	// idleTimeout exceeds the 60 s of common load balancers, so that they close an idle connection first.
	idleTimeout = 90 * time.Second
	// drainTimeout is the time that a stop leaves requests to get their outcomes.
	drainTimeout = 10 * time.Second
)

// Config configures a Gateway.
type Config struct {
	// Importer has a client with a payment key. The gateway sets MaxViewAge and IsService.
	Importer importer.Config
	// Options apply to every request. The gateway sets Currencies, KeyRole, IsAtomic, IsHeld and
	// RejectsLatePayments.
	Options importer.Options
	// Key, unless nil, is the payment key. The gateway is not ready while it cannot sign.
	Key crypto.Signer
	// FindAgents, unless nil, replaces Options.FindAgents, so that a request bounds the read.
	FindAgents func(ctx context.Context) (paymentfile.AgentMap, error)
	// FindKeyRole returns the role of the payment key in the firm's present record.
	FindKeyRole func(ctx context.Context, firm chain.Member) (chain.KeyRole, error)
	Tokens      Tokens
	// LowBalances holds, by account, the available balance below which deploy/gateway-alerts.yml alerts.
	LowBalances map[string]float64
	Logger      *slog.Logger
}

// Gateway is the HTTP service of one firm.
type Gateway struct {
	config   Config
	client   *client.Client
	importer *importer.Importer
	// suspensions is refreshed with settings.
	suspensions suspension.Monitor
	// settings is nil until the first refresh has succeeded.
	settings  atomic.Pointer[settings]
	keys      *keyMonitor
	readiness *readinessMonitor
	// memory has one unit for each byte that the requests in progress are estimated to need.
	memory          *semaphore.Weighted
	statements      *semaphore.Weighted
	scrapes         *semaphore.Weighted
	connectionCount atomic.Int64
	connectionLimit int64
	metrics         metrics
	volumeLogLimit  rate.Sometimes
	// servingCtx is that of Serve. It ends when the stop begins.
	servingCtx context.Context
}

// settings are Config.Options with what the chain said at refreshedAt.
type settings struct {
	options     importer.Options
	refreshedAt time.Time
	// height is that of a block whose currencies options has.
	height uint64
	// replaced is closed by the next refresh.
	replaced chan struct{}
}

// New returns a Gateway. It opens nothing yet.
func New(config Config) *Gateway {
	config.Importer.MaxViewAge = maxViewAge
	config.Importer.IsService = true
	config.Options.RejectsLatePayments = true
	g := &Gateway{
		config: config, client: config.Importer.Client, importer: importer.New(config.Importer),
		memory: semaphore.NewWeighted(memoryBudgetBytes), statements: semaphore.NewWeighted(maxStatements),
		scrapes: semaphore.NewWeighted(maxScrapes), metrics: newMetrics(), suspensions: suspension.Monitor{Client: config.Importer.Client},
		volumeLogLimit: rate.Sometimes{Interval: failureLogInterval},
	}
	// The rest of the descriptors are for the index, the validators and the token.
	descriptorLimit := connlimit.GetBudget().DescriptorLimit
	g.connectionLimit = int64(min(maxConnections, descriptorLimit-min(descriptorLimit/4, 1024)))
	g.readiness = &readinessMonitor{config: &g.config, importer: g.importer, loggedAt: time.Now()}
	g.keys = newKeyMonitor(&g.config, g.importer)
	return g
}

// Serve answers requests on listener until ctx ends or the index cannot be written, and then finishes those in
// progress. It may be called once.
func (g *Gateway) Serve(ctx context.Context, listener net.Listener) error {
	defer g.importer.RetainIndex()()
	var beginStop context.CancelFunc
	g.servingCtx, beginStop = context.WithCancel(ctx)
	var workers sync.WaitGroup
	defer workers.Wait()
	workCtx, cancelWork := context.WithCancel(context.WithoutCancel(ctx))
	defer cancelWork()
	refreshSettings := recordFailures(&g.readiness.refreshFailure, g.refreshSettings)
	workers.Go(func() { _ = g.repeatTask(workCtx, "refresh", refreshSettings) })
	workers.Go(func() {
		_ = g.repeatTask(workCtx, "readiness", func(context.Context) error {
			_, err := g.getOptions()
			g.readiness.logState(err)
			return nil
		})
	})
	workers.Go(func() { _ = g.repeatTask(workCtx, "sign", g.keys.probeSigning) })
	indexErrors := make(chan error, 1)
	followChain := recordFailures(&g.readiness.indexFailure, g.importer.FollowChain)
	workers.Go(func() { indexErrors <- g.repeatTask(workCtx, "index", followChain) })
	workers.Go(func() { _ = g.repeatTask(workCtx, "release", g.releaseHolds) })

	server := &http.Server{
		Handler: g.buildHandler(), BaseContext: func(net.Listener) context.Context { return workCtx },
		ConnState: g.limitConnections, MaxHeaderBytes: maxHeaderBytes, ReadHeaderTimeout: headerTimeout,
		ReadTimeout: transferTimeout, WriteTimeout: maxWait + receiptTimeout + 2*transferTimeout, IdleTimeout: idleTimeout,
		ErrorLog: slog.NewLogLogger(g.config.Logger.Handler(), slog.LevelDebug),
	}
	serveErrors := make(chan error, 1)
	go func() { serveErrors <- server.Serve(listener) }()
	var serveErr error
	select {
	case serveErr = <-serveErrors:
	case err := <-indexErrors:
		serveErr = fmt.Errorf("write the index; start the gateway again once its disk works: %w", err)
	case <-ctx.Done():
	}
	beginStop()
	defer time.AfterFunc(drainTimeout, cancelWork).Stop() // The remaining requests then report unknown outcomes.
	shutdownCtx, cancelShutdown := context.WithTimeout(context.WithoutCancel(ctx), drainTimeout+transferTimeout)
	defer cancelShutdown()
	if err := server.Shutdown(shutdownCtx); err != nil {
		return errors.Join(serveErr, fmt.Errorf("finish the requests in progress: %w", err), server.Close())
	}
	return serveErr
}

func (g *Gateway) limitConnections(connection net.Conn, state http.ConnState) {
	if state == http.StateClosed {
		g.connectionCount.Add(-1)
	} else if state == http.StateNew && g.connectionCount.Add(1) > g.connectionLimit {
		_ = connection.Close()
	}
}

// repeatTask calls runTask until ctx ends, or returns its error if no retry can end that. It logs a failure at most
// once in failureLogInterval.
func (g *Gateway) repeatTask(ctx context.Context, taskName string, runTask func(context.Context) error) error {
	failureLog := rate.Sometimes{Interval: failureLogInterval}
	for ctx.Err() == nil {
		interval := refreshInterval
		if err := runTask(ctx); errors.Is(err, history.ErrCommitFailed) {
			return err
		} else if err != nil && ctx.Err() == nil {
			failureLog.Do(func() { g.config.Logger.Warn("task failed, and is retried", "task", taskName, "error", err) })
			interval = retryInterval
		}
		select {
		case <-time.After(interval):
		case <-ctx.Done():
		}
	}
	return nil
}

// refreshSettings also renews the importer's view, so that no request waits for a read barrier.
func (g *Gateway) refreshSettings(ctx context.Context) (err error) {
	refreshedAt := time.Now()
	height := g.client.GetVerifiedHeight()
	if err := g.importer.RefreshView(ctx); err != nil {
		return err
	}
	if err := g.suspensions.Refresh(ctx); err != nil {
		return err
	}
	keys, err := g.keys.refreshKeys(ctx, g.client.GetVerifiedHeight())
	if err != nil {
		return err
	}
	options := g.config.Options
	options.KeyRole = keys.role
	if g.settings.Load() == nil { // The first payment then needs no handshake and no read.
		if err := errors.Join(g.client.WaitUntilReady(ctx), g.importer.PreloadAccounts(ctx)); err != nil {
			return err
		}
	}
	options.Currencies = make(money.Currencies)
	for _, currency := range g.config.Importer.Verifier.GetLatestEpoch().Currencies {
		options.Currencies[currency.Code] = currency
	}
	latest := &settings{options: options, refreshedAt: refreshedAt, height: height, replaced: make(chan struct{})}
	if previous := g.settings.Swap(latest); previous != nil {
		close(previous.replaced)
	} else {
		g.readiness.logState(g.keys.getError())
	}
	return nil
}

// startWait returns a context that ends after wait, with ctx, or when the stop begins.
func (g *Gateway) startWait(ctx context.Context, wait time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithTimeout(ctx, wait)
	stop := context.AfterFunc(g.servingCtx, cancel)
	return ctx, func() {
		stop()
		cancel()
	}
}

// waitForRefresh returns at once unless the last refresh is older than throttleAge, and at the latest after wait.
func (g *Gateway) waitForRefresh(ctx context.Context, wait time.Duration) {
	if latest := g.settings.Load(); latest != nil && time.Since(latest.refreshedAt) > throttleAge {
		ctx, cancel := g.startWait(ctx, wait)
		defer cancel()
		select {
		case <-latest.replaced:
		case <-ctx.Done():
		}
	}
}

// getOptions returns the options of an import, or an error if the gateway is not ready.
func (g *Gateway) getOptions() (importer.Options, error) {
	latest := g.settings.Load()
	if latest == nil {
		return importer.Options{}, fmt.Errorf("the gateway's index has not reached the latest block yet: %s",
			g.readiness.describeDelay())
	}
	if age := time.Since(latest.refreshedAt); age > maxViewAge {
		return importer.Options{}, fmt.Errorf("the gateway has not read the latest block for %v: %s",
			age.Round(time.Second), g.readiness.describeDelay())
	}
	return latest.options, g.keys.getError()
}

// prepareReading completes options for an XML body in charset, whose reading ends with ctx or at a limit.
func (g *Gateway) prepareReading(ctx context.Context, options *importer.Options, charset string) {
	options.Charset = charset
	options.CheckProgress = func(progress paymentfile.Progress) error {
		if progress.ProblemCount > maxReportedProblems {
			return &paymentfile.Problem{Line: progress.Line, Message: "the reading ends after too many problems"}
		}
		return cmp.Or(checkPaymentCount(progress.PaymentCount), ctx.Err())
	}
	if g.config.FindAgents != nil {
		options.FindAgents = func() (paymentfile.AgentMap, error) { return g.config.FindAgents(ctx) }
	}
}

func (g *Gateway) getIncarnation() chain.Incarnation {
	return g.config.Importer.Verifier.GetIncarnation()
}
