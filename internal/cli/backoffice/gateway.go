package backoffice

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"os"
	"runtime/debug"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/backoffice/importer"
	"github.com/wickerline/wickerline/internal/backoffice/iso20022"
	"github.com/wickerline/wickerline/internal/cli/commandline"
	"github.com/wickerline/wickerline/internal/cli/connection"
	"github.com/wickerline/wickerline/internal/cli/firmindex"
	"github.com/wickerline/wickerline/internal/cli/payments"
	"github.com/wickerline/wickerline/internal/crypto/credential"
	"github.com/wickerline/wickerline/internal/gateway"
)

const (
	maxThresholdDigits = 19
	// A request allocates much and keeps little, so the gateway collects rarely until it nears a gigabyte.
	gatewayGCPercent        = 400
	gatewayMemoryLimitBytes = 850 << 20
)

type gatewayOptions struct {
	importOptions
	listenAddress, tokensPath, certificatePath, tlsKeyPath string
	instantTimeout                                         time.Duration
	lowBalances                                            map[string]string
}

func newGatewayCommand() *cobra.Command {
	o := new(gatewayOptions)
	command := &cobra.Command{
		Use:   "gateway",
		Short: "Serve the firm's payments over HTTP, as JSON and ISO 20022",
		Long: `Serve the firm's payments to a payment hub that holds no key, until SIGINT or SIGTERM.

Every caller sends a bearer token of the token file, which the first start creates. A repeated request never pays
twice, on any instance. GET /openapi.yaml describes the interface.`,
		Example: `  wickerline gateway --profile client.toml --agents agents.csv
  wickerline gateway --listen :7380 --tls-cert gateway.crt --tls-key gateway.key`,
		Args: commandline.RequireArguments(0),
	}
	flags := command.Flags()
	flags.StringVar(&o.listenAddress, "listen", "127.0.0.1:7380",
		"`HOST:PORT` to serve; other than loopback it needs TLS")
	flags.StringVar(&o.tokensPath, "tokens", "", "token `FILE` (default FIRM.tokens beside the profile)")
	flags.StringVar(&o.certificatePath, "tls-cert", "", "PEM `FILE` with the server's certificate chain")
	flags.StringVar(&o.tlsKeyPath, "tls-key", "", "PEM `FILE` with that certificate's key")
	flags.StringVar(&o.indexPath, "index", "",
		"index `FILE` of this instance alone (default FIRM.gateway.index beside the profile)")
	flags.StringVar(&o.agentsPath, "agents", "", "CSV `FILE` that maps each BIC, member ID or LEI to an account "+
		"(default: the chain's directory)")
	flags.StringVar(&o.timeZone, "time-zone", "", "`ZONE` of settlement dates and times that name none")
	flags.DurationVar(&o.holdLifetime, "hold-for", 24*time.Hour, "time that the payee has to accept a hold")
	flags.DurationVar(&o.instantTimeout, "instant-timeout", 10*time.Second,
		"time from the AccptncDtTm of a pacs.008 with the local instrument INST to its deadline; 0 for none")
	flags.StringToStringVar(&o.lowBalances, "low-balance", nil,
		"`ACCOUNT=AMOUNT`, the available balance below which the alert rule fires; repeatable")
	flags.TimeVar(&o.acceptedUntil, importer.AcceptedUntilFlag, time.Time{}, []string{time.RFC3339},
		"pay although payments up to `TIME`, in RFC 3339, are missing from the index or unreadable")
	command.MarkFlagsRequiredTogether("tls-cert", "tls-key")
	o.IsAlwaysPrivate = true
	return o.Attach(command, o.runGateway)
}

func (o *gatewayOptions) runGateway(command *cobra.Command, session *connection.Session, _ []string) (err error) {
	firm := session.Profile.Signer
	if firm == "" || session.Key == nil {
		return payments.ErrNoPaymentKey
	}
	indexPath := cmp.Or(o.indexPath,
		firmindex.GetFirmFilePath(&o.Options, firm, ".gateway"+firmindex.Extension))
	config := gateway.Config{
		Importer: firmindex.BuildImporterConfig(command, &o.Options, session, indexPath, ""),
		FindKeyRole: func(ctx context.Context, member chain.Member) (chain.KeyRole, error) {
			return findMemberKeyRole(ctx, session, member)
		},
		Key:    session.Key,
		Logger: slog.New(slog.NewJSONHandler(command.ErrOrStderr(), nil)),
	}
	config.Importer.OnIndexProgress = nil
	if config.Options, err = o.buildOptions(session, nil, ""); err != nil {
		return err
	}
	if o.agentsPath == "" {
		config.FindAgents = (&AgentDirectory{Client: session.Client}).FindAgents
	}
	config.Options.InstantTimeout = o.instantTimeout
	if o.instantTimeout < 0 {
		return fmt.Errorf("--instant-timeout %v must not be negative", o.instantTimeout)
	}
	if config.LowBalances, err = parseLowBalances(o.lowBalances); err != nil {
		return err
	}
	listener, scheme, err := o.openListener()
	if err != nil {
		return err
	}
	defer listener.Close()
	tokensPath := cmp.Or(o.tokensPath, firmindex.GetFirmFilePath(&o.Options, firm, ".tokens"))
	if config.Tokens, err = gateway.LoadTokens(tokensPath); err != nil {
		return err
	}
	if os.Getenv("GOGC") == "" && os.Getenv("GOMEMLIMIT") == "" {
		debug.SetGCPercent(gatewayGCPercent)
		debug.SetMemoryLimit(gatewayMemoryLimitBytes)
	}
	config.Logger.Info("listening", "url", scheme+"://"+listener.Addr().String(), "tokens", tokensPath, "index",
		indexPath)
	return session.RunService(command, func() error { return gateway.New(config).Serve(command.Context(), listener) })
}

func parseLowBalances(texts map[string]string) (map[string]float64, error) {
	thresholds := make(map[string]float64)
	for account, text := range texts {
		if chain.ValidateAccount("account", account) != nil ||
			!iso20022.IsDecimal(text, maxThresholdDigits, maxThresholdDigits) {
			return nil, fmt.Errorf("--low-balance %s=%s must be an account and an amount, such as firm-000/EUR=50000",
				account, text)
		}
		thresholds[account], _ = strconv.ParseFloat(text, 64) // It is a decimal.
	}
	return thresholds, nil
}

// openListener refuses to receive tokens in plaintext from a network.
func (o *gatewayOptions) openListener() (listener net.Listener, scheme string, err error) {
	host, _, err := net.SplitHostPort(o.listenAddress)
	if err != nil {
		return nil, "", fmt.Errorf("--listen: %w", err)
	}
	if o.certificatePath == "" {
		if !credential.IsLoopbackHost(host) {
			return nil, "", fmt.Errorf("--listen %s is not a loopback address, so it needs --tls-cert and --tls-key",
				o.listenAddress)
		}
		listener, err = net.Listen("tcp", o.listenAddress)
		return listener, "http", err
	}
	certificate, err := tls.LoadX509KeyPair(o.certificatePath, o.tlsKeyPath)
	if err != nil {
		return nil, "", fmt.Errorf("--tls-cert and --tls-key: %w", err)
	}
	certificate = gateway.LimitHandshakes(certificate)
	listener, err = tls.Listen("tcp", o.listenAddress, &tls.Config{Certificates: []tls.Certificate{certificate}})
	return listener, "https", err
}
