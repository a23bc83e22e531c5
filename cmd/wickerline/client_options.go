package main

import (
	"cmp"
	"context"
	"crypto"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/crypto/credential"
	"github.com/wickerline/wickerline/internal/crypto/pkcs11"
	"github.com/wickerline/wickerline/money"
)

const (
	profileVariable    = "WICKERLINE_PROFILE"
	defaultProfilePath = "client.toml"
	// retryNoticeInterval spaces the messages of a command that waits for a validator.
	retryNoticeInterval = 30 * time.Second
)

// clientOptions holds the flags that every client command shares.
type clientOptions struct {
	// isAlwaysPrivate means that the command has no --public-memo, and ignores public_memos in the profile.
	isAlwaysPrivate bool
	profilePath     string
	overrides       client.Profile
	timeout         time.Duration
	minHeight       uint64
	isJSON          bool
	onRetry         func(error)
	// isIndexShared means that the command has the lock of the firm's index only while it updates it.
	isIndexShared bool
}

const defaultClientTimeout = 30 * time.Second

func (o *clientOptions) addOfflineFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&o.profilePath, "profile", "",
		"client profile `FILE` (default $"+profileVariable+", else ./"+defaultProfilePath+")")
	flags.StringVar(&o.overrides.GenesisFile, "genesis", "", "genesis `FILE`, in place of the profile's")
	flags.StringArrayVar(&o.overrides.EncryptionKeyFiles, "encryption-key", nil,
		"`FILE` of the firm's encryption key, besides the profile's; repeat it for retired keys")
	flags.BoolVar(&o.isJSON, "json", false, "print JSON")
}

func (o *clientOptions) addFlags(command *cobra.Command) {
	o.addOfflineFlags(command)
	flags := command.Flags()
	flags.StringSliceVar(&o.overrides.Endpoints, "endpoint", nil,
		"validator API `HOST:PORT`, in place of the profile's and the published ones; repeat it for failover")
	flags.StringVar(&o.overrides.Signer, "signer", "", "`NAME` of the firm or issuer, in place of the profile's")
	flags.StringVar(&o.overrides.KeyFile, "key", "", "payment key `FILE` or PKCS#11 URI, in place of the profile's")
	if !o.isAlwaysPrivate {
		flags.BoolVar(&o.overrides.PublicMemos, "public-memo", false,
			"send memos as plaintext that every member can read, and no other details")
	}
	flags.DurationVar(&o.timeout, "timeout", defaultClientTimeout, "time limit, with all retries")
	flags.Uint64Var(&o.minHeight, "min-height", 0, "accept no answer from below this `HEIGHT`")
}

// readProfile returns the profile with the flags applied. With --genesis, the default file is optional.
func (o *clientOptions) readProfile() (client.Profile, error) {
	path := cmp.Or(o.profilePath, os.Getenv(profileVariable))
	profile, err := client.ReadProfile(cmp.Or(path, defaultProfilePath))
	if path == "" && errors.Is(err, fs.ErrNotExist) {
		if err = nil; o.overrides.GenesisFile == "" {
			err = fmt.Errorf("no client profile: pass --profile FILE or --genesis FILE, set $%s, or create ./%s with "+
				"\"wickerline profile create\"", profileVariable, defaultProfilePath)
		}
	}
	profile.GenesisFile = cmp.Or(o.overrides.GenesisFile, profile.GenesisFile)
	profile.Signer, profile.KeyFile = cmp.Or(o.overrides.Signer, profile.Signer), cmp.Or(o.overrides.KeyFile,
		profile.KeyFile)
	profile.EncryptionKeyFiles = append(profile.EncryptionKeyFiles, o.overrides.EncryptionKeyFiles...)
	profile.PublicMemos = (profile.PublicMemos || o.overrides.PublicMemos) && !o.isAlwaysPrivate
	if len(o.overrides.Endpoints) > 0 {
		profile.Endpoints, profile.DisableFallback = o.overrides.Endpoints, true
		err = cmp.Or(err, o.overrides.ValidateEndpoints())
	}
	return profile, err
}

// clientSession is a client command's view of the chain. Client is nil for an offline command.
type clientSession struct {
	*client.Client
	profile  client.Profile
	genesis  *client.Genesis
	verifier *client.Verifier
	key      crypto.Signer // nil without a payment key.
	// keyring is nil, and reads no details, until connect or loadKeyring.
	keyring       *client.Keyring
	signedBatches *batchLog // nil until connect.
	deadline      commandDeadline
}

// getLatestProtocol returns the rules of the latest verified epoch. It uses no network.
func (s *clientSession) getLatestProtocol() chain.Protocol {
	return s.verifier.GetLatestEpoch().Parameters.GetProtocol()
}

// openOffline reads the profile and the genesis file.
func (o *clientOptions) openOffline() (session *clientSession, err error) {
	session = new(clientSession)
	if session.profile, err = o.readProfile(); err != nil {
		return nil, err
	}
	if session.profile.GenesisFile == "" {
		return nil, errors.New("no genesis file: pass --genesis FILE or set genesis_file in the profile")
	}
	if session.genesis, err = client.ReadGenesis(session.profile.GenesisFile); err != nil {
		return nil, err
	}
	if session.verifier, err = client.NewVerifier(session.genesis); err != nil {
		return nil, err
	}
	session.verifier.LoadCache(session.profile.GetCacheFile(session.verifier.GetChainID()))
	return session, nil
}

// connect is openOffline with a client, which the caller closes.
func (o *clientOptions) connect() (*clientSession, error) {
	session, err := o.openOffline()
	if err != nil {
		return nil, err
	}
	profile := session.profile
	config, err := profile.BuildConfigWithVerifier(session.verifier)
	if err != nil {
		return nil, err
	}
	if len(profile.Endpoints) == 0 {
		return nil, errors.New("no validator to ask: pass --endpoint HOST:PORT or set endpoints in the profile")
	}
	if o.timeout <= 0 {
		return nil, fmt.Errorf("--timeout %s must be positive", o.timeout)
	}
	session.key, config.Timeout, config.OnRetry = config.KeySigner, o.timeout, o.onRetry
	config.AcceptsIncompleteHistory = true // Each command checks its IDs against the firm's index.
	session.signedBatches = new(batchLog)
	config.OnBatchSigned = session.signedBatches.addBatch
	if config.Key != nil {
		session.key = credential.ConvertKey(config.Key)
	}
	if session.Client, err = client.New(config); err != nil {
		return nil, err
	}
	session.keyring = session.GetKeyring()
	session.AdvanceHeight(o.minHeight)
	return session, nil
}

// reportRetries makes the next connection say on standard error why it waits.
func (o *clientOptions) reportRetries(command *cobra.Command) {
	notices := rate.Sometimes{Interval: retryNoticeInterval}
	o.onRetry = func(cause error) {
		notices.Do(func() { command.PrintErrf("no validator can answer; still trying:\n%v\n", cause) })
	}
}

// loadKeyring reads the profile's keys for an offline command.
func (s *clientSession) loadKeyring() error {
	profile := s.profile
	if pkcs11.IsURI(profile.KeyFile) {
		profile.KeyFile = "" // It decrypts nothing.
	}
	config, err := profile.BuildConfigWithVerifier(s.verifier)
	if err == nil {
		s.keyring, err = config.BuildKeyring()
	}
	return err
}

// attach adds the flags to command and makes it call run with a connected session.
func (o *clientOptions) attach(
	command *cobra.Command, run func(command *cobra.Command, session *clientSession, arguments []string) error,
) *cobra.Command {
	o.addFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		defer cancelOnFatalSignals(command)()
		o.reportRetries(command)
		session, err := o.connect()
		if err != nil {
			return err
		}
		defer session.Close()
		defer func() { session.deadline.stopTimer(command) }()
		return run(command, session, arguments)
	}
	return command
}

// allowRecentState returns the context of a read that prepares a submission and decides no outcome. It skips the read
// barrier, so that the submission is sent in a short stall too.
func allowRecentState(ctx context.Context) context.Context {
	const maxStaleness = 10 * time.Second
	return client.WithMaxStaleness(ctx, maxStaleness)
}

// findCurrency returns a currency of the verified epochs. It contacts a validator only if they lack code.
func (s *clientSession) findCurrency(ctx context.Context, code string) (client.Currency, error) {
	hasCode := func(currency client.Currency) bool { return currency.Code == code }
	epoch := s.verifier.GetLatestEpoch()
	if !slices.ContainsFunc(epoch.Currencies, hasCode) && s.Client != nil {
		var err error
		if epoch, err = s.FetchLatestEpoch(allowRecentState(ctx)); err != nil {
			return client.Currency{}, fmt.Errorf("currency %.16q is not in the genesis file: %w", code, err)
		}
	}
	if index := slices.IndexFunc(epoch.Currencies, hasCode); index >= 0 {
		return epoch.Currencies[index], nil
	}
	var codes []string
	for _, currency := range epoch.Currencies {
		codes = append(codes, currency.Code)
	}
	slices.Sort(codes)
	return client.Currency{}, fmt.Errorf("currency %.16q is unknown; the chain has %v", code, codes)
}

// parseAmount returns the minor units of a decimal amount in the currency with code.
func (s *clientSession) parseAmount(ctx context.Context, text, code string) (int64, error) {
	currency, err := s.findCurrency(ctx, code)
	if err != nil {
		return 0, err
	}
	return money.ParseAmount(text, currency)
}
