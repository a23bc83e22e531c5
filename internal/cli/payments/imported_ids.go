package payments

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/internal/backoffice/identity"
	"github.com/wickerline/wickerline/internal/backoffice/importer"
	"github.com/wickerline/wickerline/internal/cli/connection"
	"github.com/wickerline/wickerline/internal/cli/display"
)

// An import consumes a TxId beside a UETR only as a blinded key, and a UETR only in lower case. The ledger matches
// those against the alias of a chosen ID. The commands search for what it cannot match: other spellings, links, dated
// TxIds, and keys that it has forgotten. They also name the imported payment before anything is signed. See
// journal/decisions/protocol-5/chosen-ids-and-keys.md.

// referenceUse is an operation that has a chosen ID as its own, or as a reference behind another identifier.
type referenceUse struct {
	// operationID is the ID of the operation or leg.
	operationID string
	position    client.Position
	isLiteral   bool
	// isPaid means that it has taken effect, also if it is no payment.
	isPaid bool
	kind   client.Kind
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
// merely binds its identifiers to the first. If id itself has paid, the ledger's answer is complete.
func checkReferenceUses(id string, uses []referenceUse) error {
	if slices.ContainsFunc(uses, func(use referenceUse) bool {
		return use.isLiteral && use.isPaid && client.IsHarmfulToRepeat(use.kind)
	}) {
		return nil
	}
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
	// needsIndex means that the ledger alone cannot show every use.
	needsIndex bool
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
	s.needsIndex = !s.isLedgerComplete()
	return s, nil
}

// isLedgerComplete reports whether every reference so far was consumed as a key of the present declaration.
func (s *referenceSearch) isLedgerComplete() bool {
	return s.session.Genesis.Parameters.GetProtocol().HasPaymentIdentity && s.scheme.Declaration.TimeMs == 0
}

// listLedgerIdentifiers returns id, and the other identifiers under which the ledger may know it as a reference.
func (s *referenceSearch) listLedgerIdentifiers(id string) []string {
	identifiers := []string{id}
	if chain.IsDerivedKey(id) || chain.IsLinkKey(id) {
		return identifiers
	}
	spellings := identity.ListSpellings(id)
	identifiers = append(identifiers, spellings...)
	for _, spelling := range spellings {
		lookupKey := s.scheme.DeriveLookupKey(spelling)
		identifiers = append(identifiers, s.scheme.ListIndexKeys(lookupKey)[1:]...)
		if s.blindingErr == nil {
			identifiers = append(identifiers, s.scheme.BlindKey(identity.ConvertToLinkKey(lookupKey)))
		}
	}
	if idTimeMs, isGenerated := chain.ParseGeneratedID(id); isGenerated {
		for _, lookupKey := range s.scheme.ListDatedKeys(id, "", idTimeMs) {
			identifiers = append(identifiers, s.scheme.ListIndexKeys(lookupKey)...)
		}
	} else { // Release 0.4.0 gave a padded ID no key of its plain form.
		for padded := chain.RemovePadding(id) + " "; len(padded) <= chain.MaxIDLength; padded += " " {
			identifiers = append(identifiers, padded)
		}
	}
	slices.Sort(identifiers)
	return slices.Compact(identifiers)
}

func isGeneratedID(id string) bool {
	_, isGenerated := chain.ParseGeneratedID(id)
	return isGenerated
}

// fetchUses returns, for each of ids, the uses that the ledger remembers.
func (s *referenceSearch) fetchUses(ctx context.Context, ids ...string) (map[string][]referenceUse, error) {
	if !s.hasKeys {
		return nil, nil
	}
	var identifiers, owners []string
	for _, id := range ids {
		for _, identifier := range s.listLedgerIdentifiers(id) {
			identifiers = append(identifiers, identifier)
			owners = append(owners, id)
		}
	}
	positions, isConfirmed, err := client.FindConfirmedIDs(ctx, s.session.Client, s.scheme.Firm, identifiers)
	s.needsIndex = s.needsIndex || err == nil && !isConfirmed // The index has only verified blocks.
	uses := make(map[string][]referenceUse)
	for index, position := range positions {
		if position.Height == 0 {
			continue
		}
		id, identifier := owners[index], identifiers[index]
		use := referenceUse{operationID: identifier, position: position, isLiteral: identifier == id}
		receipt, err := client.FetchConsumerReceipt(ctx, s.session.Client,
			client.LookupKey{Signer: s.scheme.Firm, ID: identifier})
		switch {
		case err == nil:
			operation, _ := receipt.FindOperation(s.scheme.Firm, identifier)
			use.operationID, use.kind = operation.ID, operation.Kind
			isLink := chain.IsLinkKey(operation.ID) && operation.IsLinkingCancel()
			use.isLiteral = (operation.ID == id || operation.Keys.Contains(id)) && !isLink
			use.isPaid = receipt.Result.Outcome.IsSuccess() && !receipt.Result.IsRepeat()
		case use.isLiteral: // The ledger answers for id itself.
		case errors.Is(err, client.ErrPruned):
			s.needsIndex = true
			continue
		default:
			return nil, fmt.Errorf("read the operation that has the reference %q: %s", id, err.Error())
		}
		uses[id] = append(uses[id], use)
	}
	return uses, err
}

// findIndexedUses returns the uses of the ID of payment in the firm's index.
func (s *referenceSearch) findIndexedUses(
	search *idSearch, payment *client.Operation,
) (uses []referenceUse, err error) {
	if err := search.openIndex(); err != nil {
		return nil, err
	}
	index, id := search.session.Index, payment.ID
	addUse := func(use *history.Use) {
		uses = append(uses, referenceUse{
			operationID: use.ID, position: client.Position{Height: use.Cursor.Height, Index: use.Cursor.Index},
			isLiteral: (use.ID == id || use.Keys.Contains(id)) && !use.IsLink(), isPaid: use.Result.IsApplied(),
			kind: use.Kind,
		})
	}
	lookupKeys := slices.Concat(s.scheme.ListLookupKeys(id), s.scheme.ListFoldedKeys(id),
		s.scheme.ListDatedKeys(id, "", payment.CreatedAtMs))
	endToEndKey := s.scheme.DeriveEndToEndKeyOfID(id)
	if endToEndKey != "" {
		lookupKeys = append(lookupKeys, endToEndKey)
	}
	for _, lookupKey := range lookupKeys {
		indexed, err := index.FindSchemeUses(s.scheme, lookupKey)
		if err != nil {
			return nil, err
		}
		for _, use := range indexed {
			isIdentifier := s.scheme.Declaration.Rules&chain.TxIDMayRepeat == 0 ||
				slices.Contains(s.scheme.RecoverLookupKeys(use.ID, use.Keys), lookupKey) ||
				slices.Contains(identity.ListStoredFoldedKeys(use.ID), lookupKey)
			if isVoid, err := index.IsVoidLink(s.scheme, use); err != nil {
				return nil, err
			} else if isIdentifier && !isVoid && (lookupKey != endToEndKey || use.IsNamedByEndToEndID(s.scheme, lookupKey)) {
				addUse(use)
			}
		}
	}
	hidden, err := index.FindHiddenUses(identity.References{ID: id}, payment, s.scheme.Declaration.TimeMs)
	for _, use := range hidden.Uses {
		addUse(use)
	}
	return uses, err
}

// checkIndexHasNoGap fails if an index with state lacks blocks or results that could stop payment.
func checkIndexHasNoGap(state history.State, isCurrent bool, payment *client.Operation) error {
	if !isCurrent || !state.StartsAtGenesis {
		return fmt.Errorf("the firm's index lacks blocks, so id %q may be a reference of an imported payment; pass --%s "+
			"if the ID is new", payment.ID, importer.IncompleteHistoryFlag)
	}
	if _, isUETR := identity.NormalizeIdentifier(payment.ID); state.UnlinkedUntilMs != 0 && !isUETR {
		return fmt.Errorf("cannot tell whether id %q was paid under a UETR, since an earlier release sent payments until %s "+
			"whose TxIds no block shows; copy its import journal %s.imports beside the profile, or pass --%s if the ID is "+
			"new", payment.ID, display.FormatTimeMs(state.UnlinkedUntilMs), state.Firm, importer.IncompleteHistoryFlag)
	}
	if untilMs := state.UnrestoredUntilMs; untilMs != 0 && payment.Kind != client.KindCancel {
		return fmt.Errorf("cannot tell whether id %q was rejected or cancelled before %s, since an earlier release did "+
			"not index that, and those blocks are pruned; build a new index from an archive validator, or pass --%s if "+
			"the ID is new", payment.ID, display.FormatTimeMs(untilMs), importer.IncompleteHistoryFlag)
	}
	return nil
}

// checkIndexIsComplete fails if the index may lack a use of the ID of payment, of which it shows none.
func (s *referenceSearch) checkIndexIsComplete(search *idSearch, payment *client.Operation) error {
	if search.acceptsIncompleteHistory {
		return nil
	}
	index := search.session.Index
	if err := checkIndexHasNoGap(index.GetState(), search.isIndexCurrent, payment); err != nil {
		return err
	}
	// A UUID needs no alias, so a machine that never holds the firm's encryption key may send one.
	if _, isUUID := chain.NormalizeUUID(payment.ID); isUUID && s.blindingErr != nil {
		return nil //nolint:nilerr // blindingErr only says that the key is missing.
	}
	earlier, err := index.FindUndecipherableUse(payment.GetTerms(), s.scheme.Declaration.TimeMs)
	if earlier != nil {
		return fmt.Errorf("cannot tell whether id %q is a reference of payment %q in block %d, which has details that no "+
			"configured key decrypts; add the key with --encryption-key, or pass --%s if the ID is new", payment.ID,
			earlier.ID, earlier.Cursor.Height, importer.IncompleteHistoryFlag)
	} else if err != nil {
		return err
	}
	blinded, err := history.FindBlindedUse(&index.Lookups, payment.GetTerms(), s.scheme.MissingSecretUntilMs)
	if blinded != nil {
		return errors.New(importer.DescribeBlindedUse(payment.ID, blinded) + "pass --" + importer.IncompleteHistoryFlag)
	}
	return err
}

// listUncheckedPayments returns the signer's payments and cancels in submitter's operation that no importer has
// checked, and whose IDs an import may have used as references. That includes a generated ID that was stored.
func (o *SubmitOptions) listUncheckedPayments(
	signer, submitter string, operation *client.Operation,
) (payments []client.Operation) {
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
		isStored := owner == signer && isGeneratedID(payment.ID) && (o.id != "" || operation.Kind == client.KindGroup)
		if isPayment && !payment.HasKeys() && (isStored || len(client.ListChosenIDs(signer, owner, &payment)) > 0) {
			payments = append(payments, payment)
		}
	}
	return payments
}

// checkReferences returns a *referenceError if an import has used one of the signer's IDs in submitter's operations as
// a reference, and another error if the search is incomplete. hasHorizon means that the ledger may have forgotten keys.
// If the ledger lacks earlier references, it returns a block time through which no ID is used, or else 0.
func (o *SubmitOptions) checkReferences(
	search *idSearch, submitter string, hasHorizon bool, operations []client.Operation,
) (unusedThroughMs int64, err error) {
	session := search.session.Session
	var payments []client.Operation
	for index := range operations {
		payments = append(payments, o.listUncheckedPayments(session.Profile.Signer, submitter, &operations[index])...)
	}
	if len(payments) == 0 || o.preparedPath != "" { // "prepared submit" checks.
		return 0, nil
	}
	references, err := o.startReferenceSearch(search.getContext(), session)
	if references == nil {
		return 0, err
	}
	if err := importer.FindMissingSecret(search.getContext(), session.Client, &references.scheme); err != nil {
		return 0, err
	}
	if references.needsIndex {
		latest, err := session.GetCommit(search.getContext(), 0)
		if err != nil {
			return 0, err
		}
		unusedThroughMs = latest.Header.TimeMs
	}
	ids := make([]string, len(payments))
	for index := range payments {
		ids[index] = payments[index].ID
	}
	// Validators that are cut off agree on a stale denial, so this read needs the barrier.
	ledgerUses, err := references.fetchUses(search.session.Command.Context(), ids...)
	if err != nil {
		return 0, fmt.Errorf("search the ledger for earlier uses: %w", err)
	}
	// The ledger can be asked only for common spellings, and its denials have no proof.
	requiresIndex := hasHorizon || references.needsIndex
	hasChosenID := slices.ContainsFunc(ids, func(id string) bool { return !isGeneratedID(id) })
	hasIndex := requiresIndex || references.hasKeys && hasChosenID && search.tryOpenIndex()
	for index, id := range ids {
		uses := ledgerUses[id]
		// The ledger remembers a key for as long as a generated ID from before it can execute.
		searchesIndex := hasIndex && !isGeneratedID(id)
		if searchesIndex {
			indexed, err := references.findIndexedUses(search, &payments[index])
			if err != nil {
				return 0, fmt.Errorf("search the firm's index for id %q: %w", id, err)
			}
			uses = append(uses, indexed...)
		}
		err := checkReferenceUses(id, uses)
		if requiresIndex && searchesIndex && len(uses) == 0 {
			err = references.checkIndexIsComplete(search, &payments[index])
		}
		if err != nil {
			return 0, err
		}
		// The ledger answers a retry from its record, and a cancel of a forgotten failure is true.
		if slices.ContainsFunc(uses, func(use referenceUse) bool { return use.isPaid }) ||
			len(uses) > 0 && payments[index].Kind != client.KindCancel {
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
	if key.Signer != session.Profile.Signer {
		return nil
	}
	ctx, cancel := context.WithTimeout(connection.AllowRecentState(ctx), OptionalStateTimeout)
	defer cancel()
	references, err := newReferenceSearch(ctx, session)
	if err != nil {
		return err
	}
	uses, err := references.fetchUses(ctx, key.ID)
	return cmp.Or(err, checkReferenceUses(key.ID, uses[key.ID]))
}
