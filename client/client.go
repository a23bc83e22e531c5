package client

import (
	"cmp"
	"context"
	"crypto"
	"errors"
	"fmt"
	"net"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/sdk/submission"
)

// Config configures a Client. A zero limit or duration selects its default.
type Config struct {
	// Verifier is the root of trust. Share one among the clients of a process.
	Verifier *Verifier
	// Signer is the firm or issuer, and Key one of its payment keys. Key signs batches and is the TLS
	// credential. Without them the client can only read, and only on loopback.
	Signer string
	Key    *PrivateKey
	// KeySigner replaces Key for an Ed25519 key that is held elsewhere, such as in an HSM. It signs each batch
	// and each TLS handshake, possibly at the same time.
	KeySigner crypto.Signer
	// EncryptionKeys holds the firm's encryption key if it is not Key, and the keys that were used for that before
	// a rotation. Without the current one, an operation with a memo or details fails with ErrNoEncryptionKey.
	EncryptionKeys []*PrivateKey
	// PublicMemos sends Operation.Memo as plaintext, which every member can read, and refuses Details.Elements.
	PublicMemos bool
	// IDHistory finds the earlier use of an ID that GenerateID did not return for the operation's creation time. Once
	// the chain forgets IDs, such an operation fails without it with ErrNoIDHistory. SubmitAsync may call it.
	// It is not asked about an operation whose CheckedThroughMs the caller has set.
	IDHistory IDHistory
	// AcceptsIncompleteHistory sends such operations without an IDHistory. Set it only if every retry and cancel has
	// the original's creation time.
	AcceptsIncompleteHistory bool
	// Endpoints lists validators in order of preference, each as HOST:PORT. A loopback host is reached
	// in plaintext and any other by mutual TLS; the prefix https:// forces TLS.
	Endpoints []string
	// ObserverKeys are the keys of the observers among Endpoints. Any other server must hold a consensus key.
	ObserverKeys []PublicKey
	// DisableFallback limits the client to Endpoints. By default it also uses the API addresses that firms have
	// published, nearest first. Set it to ask one particular validator, or where a firewall admits only Endpoints.
	DisableFallback bool
	// CacheFile, if not empty, keeps the verified epochs and published addresses for the next process.
	CacheFile string
	// MaxBlockAge is the age of a validator's latest block beyond which streams leave it, and the reads for a
	// submission need a read barrier. Default 10 s.
	MaxBlockAge time.Duration
	// OnRetry, if not nil, receives the causes each time that a stream or a slow read has tried its endpoints in vain.
	OnRetry func(error)
	// OnBatchSigned, if not nil, receives the ID of each batch before it is sent. After a failover a client can repeat
	// its own operation, so only the batch at a receipt's position shows which client executed it. From protocol 5 on,
	// no two clients sign the same batch. It must not block or call the client.
	OnBatchSigned func(batchID Hash)

	// Timeout bounds a submission or a read, with all its retries. Default 60 s.
	Timeout time.Duration
	// MaxPending bounds the operations without a result. Default 200,000.
	MaxPending int
	// MaxBatchOperations bounds the operations under one signature. Default 2,048, the protocol's limit.
	MaxBatchOperations int
	// MinBatchGap is the shortest interval between batches that are not full. Default 5 ms.
	MinBatchGap time.Duration
	// BatchLifetime is the time from signing a batch to its deadline. Default 30 s.
	BatchLifetime time.Duration
	// DialContext opens TCP connections. Default: net.Dialer.
	DialContext func(ctx context.Context, network, address string) (net.Conn, error)
}

func (c *Config) applyDefaults() error {
	defaults := submission.GetDefaultConfig()
	c.Timeout = cmp.Or(c.Timeout, defaults.Timeout)
	c.MaxPending = cmp.Or(c.MaxPending, defaults.MaxPending)
	c.MaxBatchOperations = cmp.Or(c.MaxBatchOperations, defaults.MaxBatchOperations)
	c.MinBatchGap = cmp.Or(c.MinBatchGap, defaults.MinBatchGap)
	c.BatchLifetime = cmp.Or(c.BatchLifetime, defaults.BatchLifetime)
	c.MaxBlockAge = cmp.Or(c.MaxBlockAge, defaultMaxBlockAge)
	if c.DialContext == nil {
		c.DialContext = (&net.Dialer{Timeout: connectTimeout}).DialContext
	}
	switch {
	case c.Verifier == nil:
		return errors.New("client configuration has no Verifier")
	case len(c.Endpoints) == 0:
		return errors.New("client configuration has no endpoints")
	case c.Timeout < 0 || c.MaxPending < 0 || c.MinBatchGap < 0 || c.BatchLifetime < 0 || c.MaxBlockAge < 0:
		return errors.New(
			"client configuration has a negative Timeout, MaxPending, MinBatchGap, BatchLifetime or MaxBlockAge",
		)
	case c.MaxBatchOperations < 0 || c.MaxBatchOperations > chain.MaxBatchOperations:
		return fmt.Errorf("MaxBatchOperations %d must be from 1 to %d", c.MaxBatchOperations, chain.MaxBatchOperations)
	case c.Key != nil && c.KeySigner != nil:
		return errors.New("client configuration has both Key and KeySigner")
	case c.Key != nil || c.KeySigner != nil:
		return chain.ValidateName("signer", c.Signer)
	}
	return nil
}

// Client submits operations and reads the chain. It is safe for concurrent use.
type Client struct {
	config    Config
	ctx       context.Context // Cancelled by Close.
	cancel    context.CancelFunc
	key       *paymentKey // nil if the client can only read.
	endpoints *endpointSet
	directory *directory
	cache     *cacheFile
	freshness freshnessCheck
	submitter *submitter
	responses responseChecker
	protocol  protocolTracker
	aliases   aliasDeriver

	keyring                         *Keyring
	encryptor                       encryptor
	keyQueue, unknownRecipientQueue keyQueue
	resolver                        receiptResolver
	// lookups bounds the concurrent calls of GetOperationStatus and GetPaymentState.
	lookups *semaphore.Weighted
}

// New returns a client. It connects on first use; WaitUntilReady connects in advance.
func New(config Config) (*Client, error) {
	if err := config.applyDefaults(); err != nil {
		return nil, err
	}
	c := &Client{config: config, lookups: semaphore.NewWeighted(maxConcurrentLookups)}
	c.resolver = newReceiptResolver(c)
	c.protocol.client = c
	c.aliases.client = c
	c.responses.aliases = &c.aliases
	c.responses.verifier, c.responses.timeout = config.Verifier, config.Timeout
	c.responses.hasCacheFile = config.CacheFile != ""
	c.responses.confirmCommit = func(ctx context.Context, commit Commit) error { return confirmEndedEpoch(ctx, c, commit) }
	c.freshness.turn, c.freshness.slots = semaphore.NewWeighted(1), semaphore.NewWeighted(maxConcurrentChecks)
	var err error
	if c.key, err = newPaymentKey(config); err != nil {
		return nil, err
	}
	if c.endpoints, err = newEndpointSet(c); err != nil {
		return nil, err
	}
	if c.keyring, err = config.BuildKeyring(); err != nil {
		return nil, err
	}
	c.encryptor.client, c.keyQueue.client, c.unknownRecipientQueue.client = c, c, c
	c.ctx, c.cancel = context.WithCancel(context.Background())
	c.submitter, c.directory, c.cache = newSubmitter(c), newDirectory(c), &cacheFile{client: c}
	c.cache.load()
	return c, nil
}

// Close ends every outstanding submission with a *PendingError and closes the connections.
func (c *Client) Close() {
	c.submitter.close()
	c.cancel()
	if c.GetVerifiedHeight() > 0 {
		c.cache.save()
	}
}

// GetVerifiedHeight returns the highest height whose commit the client has verified. No later read
// is answered from a lower height.
func (c *Client) GetVerifiedHeight() uint64 { return c.responses.height.Load() }

// AdvanceHeight raises the verified height, for example to the value saved by an earlier process.
func (c *Client) AdvanceHeight(height uint64) { c.responses.advanceHeight(height) }

// SubmitAsync queues operation and returns at once. Unless it returns an error, it calls onResult
// exactly once, with a verified receipt for exactly this operation or with an error; see the package
// documentation. onResult may run on any goroutine, beside others. It may call SubmitAsync, and must not block.
//
// Memo and Details are encrypted for the two parties, and the receipt has them in that form; see GetKeyring.
func (c *Client) SubmitAsync(operation Operation, onResult func(*Receipt, error)) error {
	return c.SubmitAsyncWithDeadline(time.Time{}, operation, onResult)
}

// SubmitAsyncWithDeadline is SubmitAsync for a caller that waits only until deadline, unless that is zero. It has the
// effect of the deadline of Submit's context, but onResult may come later.
func (c *Client) SubmitAsyncWithDeadline(deadline time.Time, operation Operation, onResult func(*Receipt, error)) error {
	return SubmitAsyncUntil(c, 0, deadline, operation, onResult)
}

// SubmitAsyncUntil is Client.SubmitAsyncWithDeadline in batches that no block after lastBlockTimeMs executes, unless
// that is 0. It binds no other submission of the operation.
func SubmitAsyncUntil(
	c *Client, lastBlockTimeMs int64, deadline time.Time, operation Operation, onResult func(*Receipt, error),
) error {
	return c.encryptAndEnqueue(operation,
		caller{receivedAt: time.Now(), deadline: deadline, onResult: onResult, lastBlockTimeMs: lastBlockTimeMs})
}

// WaitForCapacity blocks while SubmitAsync would return ErrQueueFull.
func (c *Client) WaitForCapacity(ctx context.Context) error {
	for _, queue := range []*keyQueue{&c.keyQueue, &c.unknownRecipientQueue} {
		if err := queue.waitForCapacity(ctx); err != nil {
			return err
		}
	}
	select {
	case <-c.submitter.getCapacitySignal():
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Submit is the blocking form of SubmitAsync. If ctx ends first, it returns a *PendingError, and the
// submission continues until Config.Timeout; or ErrQueueFull, if the operation was not yet queued. A retry after
// ctx's deadline or Config.Timeout shares the batch of the earlier call, and may get its receipt. A member at its
// volume sends only what can get a receipt before both; see VolumeError.
func (c *Client) Submit(ctx context.Context, operation Operation) (*Receipt, error) {
	var receipt *Receipt
	done := make(chan error, 1)
	waiter := caller{receivedAt: time.Now(), onResult: func(result *Receipt, err error) {
		receipt = result
		done <- err
	}}
	waiter.deadline, _ = ctx.Deadline()
	queueCtx, cancel := context.WithDeadline(ctx, waiter.receivedAt.Add(c.config.Timeout))
	defer cancel()
	err := c.encryptAndEnqueue(operation, waiter)
	for errors.Is(err, ErrQueueFull) && c.WaitForCapacity(queueCtx) == nil {
		err = c.encryptAndEnqueue(operation, waiter)
	}
	if err != nil {
		return nil, err
	}
	select {
	case err := <-done:
		return receipt, err
	case <-ctx.Done():
		return nil, c.newPendingError(&operation, errors.Join(ctx.Err(), c.submitter.getLastFailure()))
	}
}

// WaitUntilReady waits until a validator is ready, and then opens the submission streams, so that the
// first operation does not pay for a handshake.
func (c *Client) WaitUntilReady(ctx context.Context) error {
	for failureCount := 1; c.ctx.Err() == nil; failureCount++ {
		_, err := c.GetCommit(ctx, 0)
		if err == nil {
			c.submitter.connect()
			c.encryptor.prefetchDirectory(ctx)
			return nil
		}
		if !waitForDelay(ctx, computeRetryDelay(failureCount)) {
			return fmt.Errorf("no validator is ready: %w", err)
		}
	}
	return ErrClosed
}

func (c *Client) newPendingError(operation *Operation, cause error) *PendingError {
	return &PendingError{Key: LookupKey{c.config.Signer, operation.ID, operation.CreatedAtMs}, Cause: cause}
}
