package monitor

import (
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"time"

	"github.com/wickerline/wickerline/internal/node/connlimit"
)

const (
	// requestTimeout bounds the reading of a request, its body included.
	requestTimeout = 10 * time.Second
	// responseTimeout exceeds the default length of a CPU profile. A snapshot export renews its own deadline.
	responseTimeout = time.Minute
	idleTimeout     = 2 * time.Minute
	// remoteScrapesPerSecond bounds the CPU that other hosts can use: a scrape takes a few milliseconds.
	remoteScrapesPerSecond = 10
)

// NewServer returns the admin listener's server, which holds at most maxConnections.
func (m *Monitor) NewServer(maxConnections int, log *slog.Logger) *http.Server {
	return &http.Server{
		Handler: m, ConnState: connlimit.NewPool(maxConnections).TrackHTTPConnections(),
		ReadTimeout: requestTimeout, WriteTimeout: responseTimeout, IdleTimeout: idleTimeout, MaxHeaderBytes: 16 << 10,
		ErrorLog: slog.NewLogLogger(log.Handler(), slog.LevelWarn),
	}
}

// ServeHTTP serves the health checks and the metrics to any caller, and the other paths only to this machine.
func (m *Monitor) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	isLocal := isFromThisMachine(request) && hasLocalHostHeader(request)
	switch path := request.URL.Path; {
	case isLocal || path == livenessPath || path == readinessPath:
	case path != metricsPath:
		http.Error(w, "only /healthz, /readyz and /metrics are served to other hosts or under a host name; "+
			"request this path on the validator's machine, at localhost or an IP address", http.StatusForbidden)
		return
	case !m.remoteScrapes.Allow():
		http.Error(w, "too many scrapes from other hosts", http.StatusTooManyRequests)
		return
	}
	w.Header().Set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	m.mux.ServeHTTP(w, request)
}

// requireTrustedCaller guards a handler that changes the validator's behaviour, or uses its processors for long.
func requireTrustedCaller(next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, request *http.Request) {
		caller, _ := netip.ParseAddrPort(request.RemoteAddr)
		server, isTCP := request.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr)
		if !isTCP || !isTrustedCaller(net.TCPAddrFromAddrPort(caller), server) {
			http.Error(w, "only root and the validator's user may request this path; use sudo", http.StatusForbidden)
			return
		}
		next(w, request)
	}
}

// isFromThisMachine reports whether the caller's address is loopback, or the one that it connected to.
func isFromThisMachine(request *http.Request) bool {
	remote, _ := netip.ParseAddrPort(request.RemoteAddr)
	local, isTCP := request.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr)
	return remote.Addr().IsLoopback() || isTCP && local.AddrPort().Addr().Unmap() == remote.Addr()
}

// hasLocalHostHeader is false for a web page that has pointed a name of its own at this machine.
func hasLocalHostHeader(request *http.Request) bool {
	host := (&url.URL{Host: request.Host}).Hostname()
	return host == "" || host == "localhost" || net.ParseIP(host) != nil
}
