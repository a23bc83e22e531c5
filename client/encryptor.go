package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/chain/encryption"
)

const (
	// After keyRefreshAge the members' encryption keys are read again in the background, and after
	// maxKeyAge they are not used. That bounds how long a payer encrypts for a replaced key.
	keyRefreshAge = 30 * time.Second
	maxKeyAge     = 2 * time.Minute
	// maxApprovalKeyAge is the age of the members' keys against which approvals are checked.
	maxApprovalKeyAge = 5 * time.Second
)

// ErrNoEncryptionKey means that an operation has a memo or details, and the client lacks its firm's encryption key.
// Under any other key the firm's second signer and its index could not read them. Nothing was sent, and an earlier
// submission of the same ID keeps its outcome.
var ErrNoEncryptionKey = errors.New("the client lacks the encryption key")

// memberKeys is a proven list of the members.
type memberKeys struct {
	members map[string]Member
	// keys holds the results of findKey, each of which costs a field inversion.
	keys sync.Map
}

// internMembers returns the previous list if members equals it. Its converted keys so outlast a refresh, and clients
// that share the Verifier hold one copy.
func (v *Verifier) internMembers(members map[string]Member) *memberKeys {
	if previous := v.memberKeys.Load(); previous != nil && reflect.DeepEqual(previous.members, members) {
		return previous
	}
	current := &memberKeys{members: members}
	v.memberKeys.Store(current)
	return current
}

// keyDirectory is the members' proven encryption keys at one time.
type keyDirectory struct {
	requestedAt time.Time
	// refreshLead, up to half of keyRefreshAge, spreads the reads of clients that have started together.
	refreshLead time.Duration
	*memberKeys
	protocol chain.Protocol
	// ownKeyError is not nil if the keyring lacks the key of the client's firm.
	ownKeyError error
}

// findKey returns the X25519 key of the member with name.
func (d *memberKeys) findKey(name string) (key encryption.PublicKey, found bool) {
	if stored, found := d.keys.Load(name); found {
		return stored.(encryption.PublicKey), true //nolint:forcetypeassert // Only this method stores keys.
	}
	member, isMember := d.members[name]
	if !isMember {
		return key, false
	}
	key, err := encryption.ConvertPublicKey(member.EncryptionKey)
	if err == nil {
		d.keys.Store(strings.Clone(name), key)
	}
	return key, err == nil
}

// encryptor encrypts the details of the client's operations for the current keys of their recipients.
type encryptor struct {
	client       *Client
	directory    atomic.Pointer[keyDirectory]
	fetches      singleflight.Group
	isRefreshing atomic.Bool
}

// getRecipient returns the other party of signer's operation.
func getRecipient(signer string, operation *Operation) string {
	terms := operation.GetTerms()
	for _, account := range []string{terms.Credit, terms.Debit} {
		if owner := chain.GetAccountFirm(account); owner != "" && owner != signer {
			return owner
		}
	}
	return signer
}

// getDirectory returns nil unless the keys are recent enough for an operation of receivedAt.
func (e *encryptor) getDirectory(receivedAt time.Time) *keyDirectory {
	if directory := e.directory.Load(); directory != nil && receivedAt.Sub(directory.requestedAt) <= maxKeyAge {
		return directory
	}
	return nil
}

// fetchDirectory reads the keys. Concurrent calls share one read, which Config.Timeout bounds.
func (e *encryptor) fetchDirectory(ctx context.Context) error {
	result := e.fetches.DoChan("", func() (any, error) {
		directory := &keyDirectory{requestedAt: time.Now(), refreshLead: rand.N(keyRefreshAge / 2)}
		members, err := e.client.ListMembers(WithMaxStaleness(e.client.ctx, e.client.config.MaxBlockAge))
		if err != nil {
			return nil, fmt.Errorf("read the members' encryption keys: %w", err)
		}
		directory.memberKeys = e.client.config.Verifier.internMembers(members)
		directory.protocol = e.client.config.Verifier.getProtocol(e.client.GetVerifiedHeight())
		signer := e.client.config.Signer
		if ownKey, _ := directory.findKey(signer); !slices.Contains(e.client.keyring.ListPublicKeys(), ownKey) {
			directory.ownKeyError = newMissingKeyError(signer, members)
		}
		e.directory.Store(directory)
		return nil, nil
	})
	select {
	case fetch := <-result:
		return fetch.Err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// prefetchDirectory saves the first operation a read. If it fails, that operation repeats it.
func (e *encryptor) prefetchDirectory(ctx context.Context) {
	if e.client.key != nil && !e.client.config.PublicMemos && e.directory.Load() == nil {
		_ = e.fetchDirectory(ctx)
	}
}

func (e *encryptor) startRefresh() {
	if e.isRefreshing.CompareAndSwap(false, true) {
		go func() {
			defer e.isRefreshing.Store(false)
			if e.fetchDirectory(e.client.ctx) != nil { // The keys in use stay valid until maxKeyAge.
				waitForDelay(e.client.ctx, time.Second)
			}
		}()
	}
}

// tryPrepare checks and encrypts a valid operation, which the caller passed in at receivedAt. It uses no network, and
// reports false if it needs fetchPrerequisites first.
func (e *encryptor) tryPrepare(operation *Operation, receivedAt time.Time) (isDone bool, err error) {
	if e.client.config.Verifier.published.hasUnprovenMemo(operation) {
		return false, nil
	}
	if operation.Approvals != "" {
		directory := e.getDirectory(receivedAt)
		if directory == nil || receivedAt.Sub(directory.requestedAt) > maxApprovalKeyAge {
			return false, nil
		}
		if err := checkApprovalKeys(directory.members, operation); err != nil {
			if directory.requestedAt.Before(receivedAt) {
				return false, nil //nolint:nilerr // The keys may have changed since.
			}
			return true, err
		}
	}
	return e.tryEncrypt(operation, receivedAt)
}

// fetchPrerequisites makes the read for which tryPrepare has reported false.
func (e *encryptor) fetchPrerequisites(ctx context.Context, operation *Operation) error {
	if e.client.config.Verifier.published.hasUnprovenMemo(operation) {
		return e.proveOriginal(ctx, operation)
	}
	return e.fetchDirectory(ctx)
}

func (e *encryptor) tryEncrypt(operation *Operation, receivedAt time.Time) (isDone bool, err error) {
	config := &e.client.config
	if config.PublicMemos {
		return true, publishMemo(operation)
	}
	if operation.Memo == "" && operation.Details == nil {
		return true, nil
	}
	directory := e.getDirectory(receivedAt)
	if directory == nil {
		return false, nil
	}
	if receivedAt.Sub(directory.requestedAt) > keyRefreshAge-directory.refreshLead {
		e.startRefresh()
	}
	ownKey, _ := directory.findKey(config.Signer)
	peerKey, isMember := directory.findKey(getRecipient(config.Signer, operation))
	switch {
	case (directory.ownKeyError != nil || !isMember) && directory.requestedAt.Before(receivedAt):
		return false, nil // The firm may have replaced its key since, or the recipient may have joined.
	case directory.ownKeyError != nil:
		return true, directory.ownKeyError
	case !isMember:
		peerKey = ownKey // The ledger rejects the operation, and nobody else can read it.
	}
	if directory.protocol.HasPaddedDetails {
		return true, e.client.keyring.EncryptPadded(config.Signer, operation, ownKey, peerKey)
	}
	return true, e.client.keyring.Encrypt(config.Signer, operation, ownKey, peerKey)
}

func newMissingKeyError(signer string, members map[string]chain.Member) error {
	member, isMember := members[signer]
	if !isMember {
		return fmt.Errorf("%w of %s, which is not a member", ErrNoEncryptionKey, signer)
	}
	return fmt.Errorf("%w of %s (%s), which a memo or details need: add its file with --encryption-key, "+
		"encryption_key_files in the profile or Config.EncryptionKeys, and use the same ID again; if that is a "+
		"payment key that this system must not hold, publish a separate one with set_encryption_key",
		ErrNoEncryptionKey, signer, member.EncryptionKey)
}

// publishMemo keeps the memo of Details. It refuses elements, which are never public and must not be lost.
func publishMemo(operation *Operation) error {
	if operation.Details == nil {
		return nil
	}
	if len(operation.Details.Elements) > 0 {
		return fmt.Errorf("operation %q has Details.Elements, which are always private; remove them or PublicMemos",
			operation.ID)
	}
	if operation.Memo == "" {
		operation.Memo = operation.Details.Memo
	}
	operation.Details = nil
	return operation.Validate()
}

// EncryptDetails returns operation as the client would sign it: with Memo and Details encrypted for the
// client's firm and the other party, and with the alias of a chosen ID. Submit does that by itself. Call it for a leg
// of a group, and before an approval.
func (c *Client) EncryptDetails(ctx context.Context, operation Operation) (Operation, error) {
	ctx, cancel := context.WithTimeout(ctx, c.config.Timeout)
	defer cancel()
	err := c.config.validateOperation(&operation)
	receivedAt := time.Now()
	if c.aliases.lacksAlias(&operation) {
		c.aliases.discardOldDeclaration(receivedAt)
	}
	for err == nil && !c.aliases.addAlias(&operation, receivedAt) {
		err = c.aliases.fetchDeclaration(ctx)
	}
	for ; err == nil; err = c.encryptor.fetchPrerequisites(ctx, &operation) {
		if isDone, err := c.encryptor.tryPrepare(&operation, receivedAt); isDone {
			return operation, err
		}
	}
	return Operation{}, err
}

// validateOperation also refuses plaintext that the client would publish, or could not encrypt without
// invalidating an approval.
func (c *Config) validateOperation(operation *Operation) error {
	if err := operation.Validate(); err != nil {
		return err
	}
	if err := checkIDTimes(operation); err != nil || c.PublicMemos {
		return err
	}
	if operation.Approvals != "" && (operation.Memo != "" || operation.Details != nil) {
		return fmt.Errorf("operation %q was approved with a plaintext memo; call EncryptDetails before Approve",
			operation.ID)
	}
	// Another payer's choice of a public memo must not keep a party from stopping the group.
	_, withdrawn := operation.GetWithdrawnGroup()
	for _, leg := range withdrawn.ListLegs() {
		if leg.Memo != "" && leg.GetPayer() == c.Signer {
			return fmt.Errorf("a withdraw would publish the plaintext memo of the firm's own leg %q; allow that with "+
				"Config.PublicMemos", leg.ID)
		}
	}
	for _, leg := range operation.ListLegs() {
		if leg.Memo != "" {
			return fmt.Errorf("leg %q has a plaintext memo; its payer %s must pass it to EncryptDetails", leg.ID,
				leg.GetPayer())
		}
	}
	return nil
}
