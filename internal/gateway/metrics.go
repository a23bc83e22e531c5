package gateway

import (
	"context"
	"errors"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/money"
)

const (
	metricPrefix = "wickerline_gateway_"
	// maxMeteredAccounts bounds the accounts with a balance metric, besides those of Config.LowBalances.
	maxMeteredAccounts = 100
	// maxScrapes bounds the scrapes in progress, which reserve no memory.
	maxScrapes = 16
	// balanceTimeout is below the default timeout of a scrape.
	balanceTimeout = 3 * time.Second
)

// metrics holds the metrics that outlast a scrape.
type metrics struct {
	registry  *prometheus.Registry
	responses *prometheus.CounterVec
	durations *prometheus.HistogramVec
	results   *prometheus.CounterVec
}

func newMetrics() metrics {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	factory := promauto.With(registry)
	return metrics{
		registry: registry,
		responses: factory.NewCounterVec(prometheus.CounterOpts{
			Name: metricPrefix + "responses_total", Help: "Responses. The code of every success is 200.",
		}, []string{"operation", "code"}),
		durations: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: metricPrefix + "request_seconds", Help: "Time from a request to its response, with its wait.",
		}, []string{"operation"}),
		results: factory.NewCounterVec(prometheus.CounterOpts{
			Name: metricPrefix + "results_total", Help: "Results of payments and answers, repeats included.",
		}, []string{"status"}),
	}
}

func (m *metrics) recordResponse(operation string, statusCode int, duration time.Duration) {
	m.responses.WithLabelValues(operation, strconv.Itoa(statusCode)).Inc()
	m.durations.WithLabelValues(operation).Observe(duration.Seconds())
}

// getMetrics reads the gauges anew, so that a balance that cannot be read is absent and never outdated.
func (g *Gateway) getMetrics(c *call) error {
	ctx, cancel := context.WithTimeout(c.request.Context(), balanceTimeout)
	defer cancel()
	if err := g.scrapes.Acquire(ctx, 1); err != nil {
		return errors.New("the gateway has too many scrapes in progress")
	}
	defer g.scrapes.Release(1)
	gauges := prometheus.NewRegistry()
	addGauge := func(name, help string, labelNames ...string) *prometheus.GaugeVec {
		return promauto.With(gauges).NewGaugeVec(prometheus.GaugeOpts{Name: metricPrefix + name, Help: help}, labelNames)
	}
	isReady := addGauge("ready", "1 if /readyz succeeds.").WithLabelValues()
	balances := addGauge("available_balance", "Balance less outgoing holds, in units of the currency.", "account", "currency")
	thresholds := addGauge("low_balance", "The amount of --low-balance.", "account")
	for account, threshold := range g.config.LowBalances {
		thresholds.WithLabelValues(account).Set(threshold)
	}
	if options, err := g.getOptions(); err == nil {
		isReady.Set(1)
		_ = g.importer.UseLookups(ctx, 0, func(index *history.Index) error { // A ready gateway's index is open.
			state := index.GetState()
			addGauge("index_height", "Height of the last indexed block.").WithLabelValues().Set(float64(state.Height))
			addGauge("index_age_seconds", "Age of the last indexed block.").WithLabelValues().
				Set(time.Since(time.UnixMilli(state.TimeMs)).Seconds())
			return nil
		})
		accounts, err := g.readMeteredAccounts(client.WithMaxStaleness(ctx, maxViewAge))
		if err != nil {
			g.config.Logger.Warn("cannot read the balances for the metrics", "error", err)
		}
		for _, account := range accounts {
			if currency, isKnown := options.Currencies[account.Currency]; isKnown {
				available, _ := strconv.ParseFloat(money.FormatAmount(account.Balance-account.Held, currency), 64)
				balances.WithLabelValues(account.Name, account.Currency).Set(available)
			}
		}
	}
	promhttp.HandlerFor(prometheus.Gatherers{g.metrics.registry, gauges}, promhttp.HandlerOpts{}).
		ServeHTTP(c.writer, c.request)
	return nil
}

// readMeteredAccounts returns the accounts that it could read, also with an error.
func (g *Gateway) readMeteredAccounts(ctx context.Context) ([]client.Account, error) {
	accounts, _, err := g.client.ListAccounts(ctx, g.config.Importer.Signer+"/", "", maxMeteredAccounts)
	for name := range g.config.LowBalances {
		account, _, readErr := g.client.GetAccount(ctx, name)
		if err = errors.Join(err, readErr); readErr == nil {
			accounts = append(accounts, account)
		}
	}
	return accounts, err
}
