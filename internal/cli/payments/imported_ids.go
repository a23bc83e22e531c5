package payments

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/identity"
	"github.com/wickerline/wickerline/internal/cli/connection"
)

// An import consumes a TxId beside a UETR only as a blinded key, and a UETR only in lower case. The ledger matches
// those
// against the alias of a chosen ID. The commands search for what it cannot match: link keys, and keys that it has
// forgotten. They also name the imported payment before anything is signed. See
// journal/decisions/protocol-5/chosen-ids-and-keys.md.

// referenceUse is an operation that has a chosen ID as its own, or as a reference behind another identifier.
type referenceUse struct {
	// operationID is the ID of the operation or leg.
	operationID string
	position    client.Position
	isLiteral   bool
	isPaid      bool
}

func compareUses(a, b referenceUse) int {
	return cmp.Or(cmp.Compare(a.position.Height, b.position.Height), cmp.Compare(a.position.Index, b.position.Index))
}

// referenceError means that the ledger's answer for id would omit use.
type referenceError struct {
	id  string
	use referenceUse
}

func (e *referenceError) Error() string {
	return fmt.Sprintf("id %q is a reference of operation %q (block %d), which may have paid; import that payment's "+
		"file again for its result, and give another payment a new ID", e.id, e.use.operationID, e.use.position.Height)
}

// checkReferenceUses fails if the first of the uses of id, or a paid one, has id only as a reference. Any later one
// merely binds its identifiers to the first.
func checkReferenceUses(id string, uses []referenceUse) error {
	slices.SortStableFunc(uses, compareUses)
	for index, use := range uses {
		if !use.isLiteral && (index == 0 || use.isPaid) {
			return &referenceError{id, use}
		}
	}
	return nil
}

// referenceSearch finds the uses of the signer's chosen IDs as references.
type referenceSearch struct {
	session *connection.Session
	scheme  identity.Scheme
	// blindingErr is why scheme cannot derive blinded keys, or nil.
	blindingErr error
	// hasKeys means that the ledger has idempotency keys.
	hasKeys bool
}

// newReferenceSearch reads the signer's declaration, if the protocol has one.
func newReferenceSearch(ctx context.Context, session *connection.Session) (*referenceSearch, error) {
	s := &referenceSearch{session: session, scheme: identity.Scheme{Firm: session.Profile.Signer}}
	if !session.Verifier.GetActiveProtocol().HasPaymentIdentity {
		return s, nil
	}
	var err error
	s.scheme.Declaration, _, err = session.GetDeclaration(ctx, s.scheme.Firm)
	if errors.Is(err, client.ErrProtocolTooOld) { // The activation is only announced.
		return s, nil
	} else if err != nil {
		return nil, err
	}
	s.hasKeys = true
	s.blindingErr = s.scheme.UseKeyring(session.Keyring)
	return s, nil
}

// isLedgerComplete reports whether every reference so far was consumed as a key of the present declaration.
func (s *referenceSearch) isLedgerComplete() bool {
	return s.session.Genesis.Parameters.GetProtocol().HasPaymentIdentity && s.scheme.Declaration.TimeMs == 0
}

// deriveKeys returns the keys under which an import would consume or link the reference id.
func (s *referenceSearch) deriveKeys(id string) (keys []string) {
	if chain.IsDerivedKey(id) || chain.IsLinkKey(id) || !s.hasKeys {
		return nil
	}
	lookupKey := s.scheme.DeriveLookupKey(id)
	if uetr, isUETR := identity.NormalizeIdentifier(id); isUETR && uetr != id {
		keys = append(keys, uetr)
	} else if !isUETR && s.blindingErr == nil {
		keys = append(keys, s.scheme.BlindKey(lookupKey))
	}
	if s.blindingErr == nil {
		keys = append(keys, s.scheme.BlindKey(identity.ConvertToLinkKey(lookupKey)))
	}
	return keys
}

// fetchUses returns the uses of id that the ledger remembers.
func (s *referenceSearch) fetchUses(ctx context.Context, id string) (uses []referenceUse, err error) {
	identifiers := s.deriveKeys(id)
	if len(identifiers) == 0 {
		return nil, nil
	}
	identifiers = append(identifiers, id)
	positions, err := s.session.FindConsumedIDs(ctx, s.scheme.Firm, identifiers)
	for index, position := range positions {
		use := referenceUse{operationID: identifiers[index], position: position, isLiteral: identifiers[index] == id}
		if position.Height == 0 {
			continue
		}
		if !use.isLiteral {
			receipt, err := s.session.GetOperationStatus(ctx,
				client.LookupKey{Signer: s.scheme.Firm, ID: use.operationID})
			if errors.Is(err, client.ErrPruned) {
				continue // The index has it.
			} else if err != nil {
				return nil, fmt.Errorf("read the operation that has the reference %q: %s", id, err.Error())
			}
			operation, _ := receipt.FindOperation(s.scheme.Firm, use.operationID)
			use.operationID = operation.ID
			use.isLiteral = operation.HasIdentifier(id)
			use.isPaid = receipt.Result.Outcome.IsSuccess() && !receipt.Result.IsRepeat()
		}
		uses = append(uses, use)
	}
	return uses, err
}

// findIndexedUses returns the uses of id in the firm's index.
func (s *referenceSearch) findIndexedUses(search *idSearch, id string) (uses []referenceUse, err error) {
	if err := search.openIndex(); err != nil {
		return nil, err
	}
	declaration := s.scheme.Declaration
	isTransactionIDUnique := declaration.Rules&(chain.TxIDIsUniquePerDate|chain.TxIDMayRepeat) == 0
	lookupKey := s.scheme.DeriveLookupKey(id)
	for _, key := range s.scheme.ListIndexKeys(lookupKey) {
		indexed, err := search.session.Index.FindUses(key)
		if err != nil {
			return nil, err
		}
		for _, use := range indexed {
			isVoid := chain.IsLinkKey(use.ID) && use.TimeMs <= declaration.TimeMs
			isIdentifier := isTransactionIDUnique ||
				slices.Contains(s.scheme.RecoverLookupKeys(use.ID, use.Keys), lookupKey)
			if isIdentifier && !isVoid {
				uses = append(uses, referenceUse{
					operationID: use.ID, position: client.Position{Height: use.Cursor.Height, Index: use.Cursor.Index},
					isLiteral: use.ID == id || slices.Contains(use.Keys[:], id), isPaid: use.Result.IsApplied(),
				})
			}
		}
	}
	return uses, nil
}

// listKeylessIDs returns the signer's chosen IDs in submitter's operation that no importer has checked.
func listKeylessIDs(signer, submitter string, operation *client.Operation) (ids []string) {
	if operation.CheckedThroughMs != 0 {
		return nil
	}
	for _, payment := range append(operation.ListLegs(), *operation) {
		owner := submitter
		if operation.Kind == client.KindGroup {
			owner = payment.GetPayer()
		}
		isPayment := slices.Contains(
			[]client.Kind{client.KindTransfer, client.KindHold, client.KindReturn, client.KindCancel}, payment.Kind)
		if isPayment && !payment.HasKeys() && len(client.ListChosenIDs(signer, owner, &payment)) > 0 {
			ids = append(ids, payment.ID)
		}
	}
	return ids
}

// checkReferences returns a *referenceError if an import has used one of the signer's chosen IDs in submitter's
// operations as a reference. hasHorizon means that the ledger may have forgotten keys. If the ledger lacks earlier
// references, it returns a block time through which no ID is used, or else 0.
func (o *SubmitOptions) checkReferences(
	search *idSearch, submitter string, hasHorizon bool, operations []client.Operation,
) (unusedThroughMs int64, err error) {
	session := search.session.Session
	var ids []string
	for index := range operations {
		ids = append(ids, listKeylessIDs(session.Profile.Signer, submitter, &operations[index])...)
	}
	if len(ids) == 0 || o.preparedPath != "" { // "prepared submit" checks.
		return 0, nil
	}
	references, err := o.startReferenceSearch(search.getContext(), session)
	if references == nil {
		return 0, err
	}
	lacksReferences := references.hasKeys && !references.isLedgerComplete()
	if lacksReferences {
		latest, err := session.GetCommit(search.getContext(), 0)
		if err != nil {
			return 0, err
		}
		unusedThroughMs = latest.Header.TimeMs
	}
	isPayment := func(operation client.Operation) bool { return operation.Kind != client.KindCancel }
	for _, id := range ids {
		uses, err := references.fetchUses(search.getContext(), id)
		if err == nil && (hasHorizon || lacksReferences) {
			var indexed []referenceUse
			indexed, err = references.findIndexedUses(search, id)
			uses = append(uses, indexed...)
		}
		if err != nil {
			return 0, fmt.Errorf("search the firm's index for id %q: %w", id, err)
		} else if err := checkReferenceUses(id, uses); err != nil {
			return 0, err
		}
		// The ledger answers a retry from its record, and a cancel of a forgotten failure is true.
		if slices.ContainsFunc(uses, func(use referenceUse) bool { return use.isPaid }) ||
			len(uses) > 0 && slices.ContainsFunc(operations, isPayment) {
			unusedThroughMs = 0
		}
	}
	return unusedThroughMs, nil
}

// startReferenceSearch returns nil and no error for --sign-only on a machine that reaches no validator.
func (o *SubmitOptions) startReferenceSearch(
	ctx context.Context, session *connection.Session,
) (*referenceSearch, error) {
	if !o.isSignOnly {
		return newReferenceSearch(ctx, session)
	}
	ctx, cancel := context.WithTimeout(ctx, OptionalStateTimeout)
	defer cancel()
	references, _ := newReferenceSearch(ctx, session)
	return references, nil
}

// checkStatusReference returns a *referenceError if the ledger remembers a use of key's ID as a reference.
func checkStatusReference(ctx context.Context, session *connection.Session, key client.LookupKey) error {
	if _, isGenerated := chain.ParseGeneratedID(key.ID); isGenerated || key.Signer != session.Profile.Signer {
		return nil
	}
	ctx, cancel := context.WithTimeout(connection.AllowRecentState(ctx), OptionalStateTimeout)
	defer cancel()
	references, err := newReferenceSearch(ctx, session)
	if err != nil {
		return err
	}
	uses, err := references.fetchUses(ctx, key.ID)
	return cmp.Or(err, checkReferenceUses(key.ID, uses))
}
