package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/chain/encryption"
	"github.com/wickerline/wickerline/internal/sdk/reference"
)

// DeriveReferenceKey returns the idempotency key that "wickerline import" gives to a TxId or to a CSV id. An operation
// that carries it in Keys never pays beside an imported payment with that reference. One whose ID is the reference
// needs no such key, since the client adds it as the ID's alias. Only the firm can derive it, so it needs the
// encryption key of the firm's declaration. A UETR needs no derivation: in lower case it is its own key. Store the key
// with the operation, since a later declaration may change it. Release 0.4.0 derived another key from a text with
// leading or trailing spaces, and the result is that key if the ledger or Config.IDHistory has a use of it. For the
// 32 digits of a random UUID it is that UUID if the ledger has a use only of the UUID.
func (c *Client) DeriveReferenceKey(ctx context.Context, text string) (string, error) {
	declaration, _, err := c.GetDeclaration(ctx, c.config.Signer)
	if err != nil {
		return "", err
	}
	blinder, err := c.keyring.NewBlinder(declaration.BlindingKey)
	if err != nil {
		return "", err
	}
	if chain.RemovePadding(text) != text {
		legacyKey := blinder.BlindKey(chain.DeriveKey(c.config.Signer, text))
		if isUsed, err := isKeyUsed(ctx, c, legacyKey); err != nil {
			return "", fmt.Errorf("search for a use of the reference %q: %w", text, err)
		} else if isUsed {
			return legacyKey, nil
		}
	}
	key := reference.DeriveKey(blinder, c.config.Signer, text)
	uuid := reference.ParseRandomUUID(text)
	if uuid == "" || uuid == key {
		return key, nil
	}
	positions, err := c.FindConsumedIDs(ctx, c.config.Signer, []string{uuid, key})
	if err != nil {
		return "", fmt.Errorf("search for a use of the reference %q: %w", text, err)
	} else if positions[0].Height != 0 && positions[1].Height == 0 {
		return uuid, nil
	}
	return key, nil
}

// isKeyUsed reports whether the IDHistory of c or the ledger has a use of the signer's key.
func isKeyUsed(ctx context.Context, c *Client, key string) (bool, error) {
	if c.config.IDHistory != nil {
		usedAtMs, err := c.config.IDHistory(LookupKey{Signer: c.config.Signer, ID: key})
		if err != nil || usedAtMs != 0 {
			return usedAtMs != 0, err
		}
	}
	positions, err := c.FindConsumedIDs(ctx, c.config.Signer, []string{key})
	return err == nil && positions[0].Height != 0, err
}

// blindingState is the result of one read of the firm's declaration. It is immutable.
type blindingState struct {
	requestedAt time.Time
	keyPrefix   uint32
	// blinder is nil if the keyring lacks the blinding key.
	blinder *encryption.Blinder
}

// aliasDeriver gives chosen IDs their chain.IDAlias. It keeps a declaration until the ledger refuses an alias as stale.
// See journal/decisions/protocol-5/chosen-ids-and-keys.md.
type aliasDeriver struct {
	client *Client
	state  atomic.Pointer[blindingState]
}

// isCheckedByCaller reports whether the caller has derived the keys of operation, and searched its history for them.
func isCheckedByCaller(operation *Operation) bool {
	hasKeys := func(payment Operation) bool { return payment.HasKeys() }
	return operation.CheckedThroughMs != 0 &&
		(operation.HasReferenceKey() || slices.ContainsFunc(operation.ListLegs(), hasKeys))
}

// lacksAlias reports whether operation gets an alias under protocol 5.
func (d *aliasDeriver) lacksAlias(operation *Operation) bool {
	isOtherPayers := operation.Debit != "" && operation.GetPayer() != d.client.config.Signer
	return operation.NeedsIDAlias() && operation.Alias.Key == "" && !isOtherPayers && !isCheckedByCaller(operation)
}

// needsDeclaration reports whether fetchDeclaration must precede addAlias for an operation of receivedAt.
func (d *aliasDeriver) needsDeclaration(operation *Operation, receivedAt time.Time) bool {
	if !d.lacksAlias(operation) || !d.client.protocol.usesBatchVersion2() {
		return false
	}
	state := d.state.Load()
	return state == nil || state.blinder == nil && receivedAt.Sub(state.requestedAt) > state.getRetryDelay()
}

// discardOldDeclaration makes the next alias use a recent declaration. The payer of a leg never sees its refusal.
func (d *aliasDeriver) discardOldDeclaration(now time.Time) {
	if state := d.state.Load(); state != nil && now.Sub(state.requestedAt) > keyRefreshAge {
		d.state.CompareAndSwap(state, nil)
	}
}

// getRetryDelay returns for how long a state without a blinder is used. The first block of protocol 5 adds a missing
// declaration.
func (s *blindingState) getRetryDelay() time.Duration {
	if s.keyPrefix == 0 {
		return 0
	}
	return keyRefreshAge
}

func (d *aliasDeriver) fetchDeclaration(ctx context.Context) error {
	c := d.client
	state := &blindingState{requestedAt: time.Now()}
	declaration, _, err := c.GetDeclaration(WithMaxStaleness(ctx, c.config.MaxBlockAge), c.config.Signer)
	if err != nil && !errors.Is(err, ErrProtocolTooOld) {
		return fmt.Errorf("read the blinding key of %s: %w", c.config.Signer, err)
	}
	state.keyPrefix = declaration.GetBlindingKeyPrefix()
	state.blinder, _ = c.keyring.NewBlinder(declaration.BlindingKey) // Without the secret no ID is blinded.
	d.state.Store(state)
	return nil
}

// addAlias sets the alias of operation if it lacks one and the client can derive it. It reports false if it needs
// fetchDeclaration first.
func (d *aliasDeriver) addAlias(operation *Operation, receivedAt time.Time) (isDone bool) {
	if !d.lacksAlias(operation) || !d.client.protocol.usesBatchVersion2() {
		return true
	}
	state := d.state.Load()
	if state == nil || d.needsDeclaration(operation, receivedAt) {
		return false
	}
	alias := chain.IDAlias{Key: reference.DeriveKey(state.blinder, d.client.config.Signer, operation.ID)}
	if chain.IsDerivedKey(alias.Key) {
		if state.blinder == nil {
			return true
		}
		alias.BlindingKeyPrefix = state.keyPrefix
	}
	hasAlias := func(payment Operation) bool { return payment.HasIdentifier(alias.Key) }
	if !hasAlias(*operation) && !slices.ContainsFunc(operation.ListLegs(), hasAlias) {
		operation.Alias = alias
	}
	return true
}

// resendIfStale returns the callback of an operation with a blinded alias. If the ledger refuses the alias as stale,
// the callback submits the operation again under the present blinding key.
func (d *aliasDeriver) resendIfStale(operation Operation, waiter caller) resultCallback {
	stalePrefix := operation.Alias.BlindingKeyPrefix
	return func(receipt *Receipt, err error) {
		refused, isRefused := errors.AsType[*RefusedCopyError](err)
		hasBlindedAlias := func(leg Operation) bool { return leg.Alias.BlindingKeyPrefix != 0 }
		// Only its payer can replace the alias of a leg, which may be the stale one.
		if !isRefused || refused.Receipt.Result.Reason != ReasonStaleAlias ||
			slices.ContainsFunc(operation.ListLegs(), hasBlindedAlias) {
			waiter.onResult(receipt, err)
			return
		}
		if state := d.state.Load(); state != nil && state.keyPrefix == stalePrefix {
			d.state.CompareAndSwap(state, nil)
		}
		operation.Alias = chain.IDAlias{}
		if d.client.encryptAndEnqueue(operation, waiter) != nil {
			waiter.onResult(receipt, err)
		}
	}
}

// checkDerivedAlias returns ErrPruned if receipt reports a failure for key's ID only as the blinded alias of its own.
// No receipt proves that its sender has set that alias, so another payment may have consumed the key.
func checkDerivedAlias(key LookupKey, receipt *Receipt, state *chain.PaymentState) error {
	if receipt.Operation.Alias.Key != key.ID || !chain.IsDerivedKey(key.ID) ||
		receipt.Result.Outcome == OutcomeDuplicate || !isUnpaid(receipt, state) {
		return nil
	}
	return fmt.Errorf("%w: id %q has not paid, but its receipt does not prove that it has consumed the key %s", ErrPruned,
		receipt.Operation.ID, key.ID)
}

// restoreAlias adds key's ID to receipt, which cannot show an alias, if the client derives it from the receipt's ID.
func (d *aliasDeriver) restoreAlias(protocol chain.Protocol, receipt *Receipt, key LookupKey) {
	_, isShown := receipt.FindConsumer(protocol, key.Signer, key.ID)
	if isShown || receipt.Signer != key.Signer || !receipt.Operation.NeedsIDAlias() {
		return
	}
	blinders, _ := d.client.keyring.ListBlinders() // After an error the receipt is refused.
	if slices.ContainsFunc(append(blinders, nil), func(blinder *encryption.Blinder) bool {
		return reference.IsKey(blinder, receipt.Signer, receipt.Operation.ID, key.ID)
	}) {
		receipt.Operation.Alias.Key = key.ID
	}
}
