// Package connection opens the client session of a command from its profile and flags.
package connection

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
	"github.com/wickerline/wickerline/internal/cli/exit"
	"github.com/wickerline/wickerline/internal/crypto/credential"
	"github.com/wickerline/wickerline/internal/crypto/pkcs11"
	"github.com/wickerline/wickerline/money"
)

const (
	ProfileVariable    = "WICKERLINE_PROFILE"
	DefaultProfilePath = "client.toml"
	// retryNoticeInterval spaces the messages of a command that waits for a validator.
	retryNoticeInterval = 30 * time.Second
)

// Options holds the flags that every client command shares.
type Options struct {
	// IsAlwaysPrivate means that the command has no --public-memo, and ignores public_memos in the profile.
	IsAlwaysPrivate bool
	ProfilePath     string
	overrides       client.Profile
	Timeout         time.Duration
	MinHeight       uint64
	IsJSON          bool
	onRetry         func(error)
	// IsIndexShared means that the command has the lock of the firm's index only while it updates it.
	IsIndexShared bool
}

const DefaultClientTimeout = 30 * time.Second

func (o *Options) AddOfflineFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&o.ProfilePath, "profile", "",
		"client profile `FILE` (default $"+ProfileVariable+", else ./"+DefaultProfilePath+")")
	flags.StringVar(&o.overrides.GenesisFile, "genesis", "", "genesis `FILE`, in place of the profile's")
	flags.StringArrayVar(&o.overrides.EncryptionKeyFiles, "encryption-key", nil,
		"`FILE` of the firm's encryption key, besides the profile's; repeat it for retired keys")
	flags.BoolVar(&o.IsJSON, "json", false, "print JSON")
}

func (o *Options) AddFlags(command *cobra.Command) {
	o.AddOfflineFlags(command)
	flags := command.Flags()
	flags.StringSliceVar(&o.overrides.Endpoints, "endpoint", nil,
		"validator API `HOST:PORT`, in place of the profile's and the published ones; repeat it for failover")
	flags.StringVar(&o.overrides.Signer, "signer", "", "`NAME` of the firm or issuer, in place of the profile's")
	flags.StringVar(&o.overrides.KeyFile, "key", "", "payment key `FILE` or PKCS#11 URI, in place of the profile's")
	if !o.IsAlwaysPrivate {
		flags.BoolVar(&o.overrides.PublicMemos, "public-memo", false,
			"send memos as plaintext that every member can read, and no other details")
	}
	flags.DurationVar(&o.Timeout, "timeout", DefaultClientTimeout, "time limit, with all retries")
	flags.Uint64Var(&o.MinHeight, "min-height", 0, "accept no answer from below this `HEIGHT`")
}

// ReadProfile returns the profile with the flags applied. With --genesis, the default file is optional.
func (o *Options) ReadProfile() (client.Profile, error) {
	path := cmp.Or(o.ProfilePath, os.Getenv(ProfileVariable))
	profile, err := client.ReadProfile(cmp.Or(path, DefaultProfilePath))
	if path == "" && errors.Is(err, fs.ErrNotExist) {
		if err = nil; o.overrides.GenesisFile == "" {
			err = fmt.Errorf("no client profile: pass --profile FILE or --genesis FILE, set $%s, or create ./%s with "+
				"\"wickerline profile create\"", ProfileVariable, DefaultProfilePath)
		}
	}
	profile.GenesisFile = cmp.Or(o.overrides.GenesisFile, profile.GenesisFile)
	profile.Signer, profile.KeyFile = cmp.Or(o.overrides.Signer, profile.Signer), cmp.Or(o.overrides.KeyFile,
		profile.KeyFile)
	profile.EncryptionKeyFiles = append(profile.EncryptionKeyFiles, o.overrides.EncryptionKeyFiles...)
	profile.PublicMemos = (profile.PublicMemos || o.overrides.PublicMemos) && !o.IsAlwaysPrivate
	if len(o.overrides.Endpoints) > 0 {
		profile.Endpoints, profile.DisableFallback = o.overrides.Endpoints, true
		err = cmp.Or(err, o.overrides.ValidateEndpoints())
	}
	return profile, err
}

// Session is a client command's view of the chain. Client is nil for an offline command.
type Session struct {
	*client.Client
	Profile  client.Profile
	Genesis  *client.Genesis
	Verifier *client.Verifier
	Key      crypto.Signer // nil without a payment key.
	// Keyring is nil, and reads no details, until Connect or LoadKeyring.
	Keyring       *client.Keyring
	SignedBatches *batchLog // nil until Connect.
	Deadline      commandDeadline
}

// GetLatestProtocol returns the rules of the latest verified epoch. It uses no network.
func (s *Session) GetLatestProtocol() chain.Protocol {
	return s.Verifier.GetLatestEpoch().Parameters.GetProtocol()
}

// OpenOffline reads the profile and the genesis file.
func (o *Options) OpenOffline() (session *Session, err error) {
	session = new(Session)
	if session.Profile, err = o.ReadProfile(); err != nil {
		return nil, err
	}
	if session.Profile.GenesisFile == "" {
		return nil, errors.New("no genesis file: pass --genesis FILE or set genesis_file in the profile")
	}
	if session.Genesis, err = client.ReadGenesis(session.Profile.GenesisFile); err != nil {
		return nil, err
	}
	if session.Verifier, err = client.NewVerifier(session.Genesis); err != nil {
		return nil, err
	}
	session.Verifier.LoadCache(session.Profile.GetCacheFile(session.Verifier.GetChainID()))
	return session, nil
}

// Connect is OpenOffline with a client, which the caller closes.
func (o *Options) Connect() (*Session, error) {
	session, err := o.OpenOffline()
	if err != nil {
		return nil, err
	}
	profile := session.Profile
	config, err := profile.BuildConfigWithVerifier(session.Verifier)
	if err != nil {
		return nil, err
	}
	if len(profile.Endpoints) == 0 {
		return nil, errors.New("no validator to ask: pass --endpoint HOST:PORT or set endpoints in the profile")
	}
	if o.Timeout <= 0 {
		return nil, fmt.Errorf("--timeout %s must be positive", o.Timeout)
	}
	if config.KeySigner != nil {
		config.KeySigner = newWatchedSigner(config.KeySigner)
	}
	session.Key, config.Timeout, config.OnRetry = config.KeySigner, o.Timeout, o.onRetry
	config.AcceptsIncompleteHistory = true // Each command checks its IDs against the firm's index.
	session.SignedBatches = new(batchLog)
	config.OnBatchSigned = session.SignedBatches.addBatch
	if config.Key != nil {
		session.Key = credential.ConvertKey(config.Key)
	}
	if session.Client, err = client.New(config); err != nil {
		return nil, err
	}
	session.Keyring = session.GetKeyring()
	session.AdvanceHeight(o.MinHeight)
	return session, nil
}

// ReportRetries makes the next connection say on standard error why it waits.
func (o *Options) ReportRetries(command *cobra.Command) {
	notices := rate.Sometimes{Interval: retryNoticeInterval}
	o.onRetry = func(cause error) {
		notices.Do(func() { command.PrintErrf("no validator can answer; still trying:\n%v\n", cause) })
	}
}

// LoadKeyring reads the profile's keys for an offline command.
func (s *Session) LoadKeyring() error {
	profile := s.Profile
	if pkcs11.IsURI(profile.KeyFile) {
		profile.KeyFile = "" // It decrypts nothing.
	}
	config, err := profile.BuildConfigWithVerifier(s.Verifier)
	if err == nil {
		s.Keyring, err = config.BuildKeyring()
	}
	return err
}

// Attach adds the flags to command and makes it call run with a connected session.
func (o *Options) Attach(
	command *cobra.Command, run func(command *cobra.Command, session *Session, arguments []string) error,
) *cobra.Command {
	o.AddFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		defer exit.CancelOnFatalSignals(command)()
		o.ReportRetries(command)
		session, err := o.Connect()
		if err != nil {
			return err
		}
		defer session.Close()
		defer func() { session.Deadline.StopTimer(command) }()
		return run(command, session, arguments)
	}
	return command
}

// AllowRecentState returns the context of a read that prepares a submission and decides no outcome. It skips the read
// barrier, so that the submission is sent in a short stall too.
func AllowRecentState(ctx context.Context) context.Context {
	const maxStaleness = 10 * time.Second
	return client.WithMaxStaleness(ctx, maxStaleness)
}

// FindCurrency returns a currency of the verified epochs. It contacts a validator only if they lack code.
func (s *Session) FindCurrency(ctx context.Context, code string) (client.Currency, error) {
	hasCode := func(currency client.Currency) bool { return currency.Code == code }
	epoch := s.Verifier.GetLatestEpoch()
	if !slices.ContainsFunc(epoch.Currencies, hasCode) && s.Client != nil {
		var err error
		if epoch, err = s.FetchLatestEpoch(AllowRecentState(ctx)); err != nil {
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

// ParseAmount returns the minor units of a decimal amount in the currency with code.
func (s *Session) ParseAmount(ctx context.Context, text, code string) (int64, error) {
	currency, err := s.FindCurrency(ctx, code)
	if err != nil {
		return 0, err
	}
	return money.ParseAmount(text, currency)
}
