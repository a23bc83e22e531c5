// Package identity defines what tells one payment from another: its kind, identifiers, accounts, amount, details and
// original. Files, the import journal, the index and blocks are all compared through it.
//
// What cannot be read or compared is unknown. It never makes two payments the same, and never makes them different.
package identity

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/backoffice/iso20022"
)

const (
	// regenerationWindowMs is the longest time between two exports of one payment that has an EndToEndId, and neither a
	// UETR nor a settlement date. After it, the same ID and content may be the next payment of a daily series.
	regenerationWindowMs = 12 * 3600 * 1000
	// ReexportWindowMs is the time within which the same TxId and content under another UETR may be another export of
	// one payment. It exceeds a weekend with two holidays, and is below the period of a weekly series.
	ReexportWindowMs = 6 * 24 * 3600 * 1000
	// maxContentOffsetMs bounds the offset in Identity.PublicAtMs. The date has then started in no zone up to UTC+13.
	maxContentOffsetMs = 3600 * 1000
	// maxBackdatingMs bounds that offset for a payment that is not forward-dated. It is subtracted, since the ledger
	// refuses a future time.
	maxBackdatingMs = 60 * 1000
)

// Relation is what two payments that share an identifier are to each other.
type Relation uint8

// The relations, in ascending order of similarity.
const (
	Different Relation = iota
	// Unclear means that the earlier payment may or may not be the later one.
	Unclear
	Same
)

// Digest is a 64-bit FNV-1a hash. It compares a firm's own payments, so it need not resist forgery. 0 means absent.
// Import journals store digests, so their computation is part of that format.
type Digest uint64

const emptyDigest Digest = 14695981039346656037

// HashTexts returns the digest of a list of texts.
func HashTexts(texts ...string) Digest { return emptyDigest.addTexts(texts...) }

func (d Digest) addTexts(texts ...string) Digest {
	const prime = 1099511628211
	for _, text := range texts {
		for index := range len(text) {
			d = (d ^ Digest(text[index])) * prime
		}
		d = (d ^ 0xff) * prime // No UTF-8 text has this byte.
	}
	return d
}

// isTransmissionElement reports whether an element may change when a system exports or forwards a payment again.
func isTransmissionElement(name string) bool {
	switch name {
	case "MsgId", "InstrId", "TxId", "UETR", "ClrSysRef", "IntrBkSttlmDt", "AccptncDtTm", "InstgAgt", "InstdAgt",
		"SttlmTmReq", "AddtlDtTm", "PmtSgntr":
		return true
	}
	return false
}

func (d Digest) addElements(elements []chain.Element) Digest {
	for index := range elements {
		if element := &elements[index]; !isTransmissionElement(element.Name) {
			d = d.addTexts(element.Name, strings.TrimSpace(element.Text)).addElements(element.Children).addTexts("")
		}
	}
	return d
}

// Identity is what is known about one payment.
type Identity struct {
	ID string
	// CreatedAtMs is the operation's creation time, and WrittenAtMs the time that its file states.
	CreatedAtMs, WrittenAtMs int64
	// PublicAtMs is the creation time under which a payment that has elements is sent without them, or 0.
	PublicAtMs int64
	// HasPrecondition is what an import journal has recorded. It has no part in a comparison.
	HasPrecondition bool
	Digests

	// kind covers the kind of operation and its original. It is 0 if unknown.
	kind Digest
	// originalAtMs is the creation time of the original, which tells the uses of its ID apart. It is 0 if unknown.
	originalAtMs int64
	// message covers the MsgId of a partial return without RtrId, which has no other identifier. It is 0 if unknown.
	message Digest
	// isTimeUpperBound means that CreatedAtMs is the time of the block that executed the payment.
	isTimeUpperBound bool
	isUnreadable     bool
	// hasEndToEndID means that the payment has an EndToEndId that is no placeholder.
	hasEndToEndID bool
}

// Digests is the part of an Identity that an import journal stores.
type Digests struct {
	// Amount covers the amount and the currency.
	Amount Digest
	// Summary covers what release 0.1.0 recorded besides the amount: the accounts and the memo.
	Summary Digest
	// Content covers all elements but those of transmission. Customers covers the EndToEndId or, without one, the
	// parties. Both are 0 for a payment without elements.
	Content, Customers Digest
	UETR, Date         Digest
}

// hashKind gives a transfer and a hold the same digest, since they are two ways to make one payment.
func hashKind(kind chain.Kind, originalPayer, originalID string) Digest {
	if kind == chain.KindHold {
		kind = chain.KindTransfer
	}
	return HashTexts(kind.String(), originalPayer, originalID)
}

// IdentifyOperation returns the identity of an operation or leg. details is nil unless it has readable private ones.
func IdentifyOperation(operation *chain.Operation, details *chain.Details) Identity {
	original := operation.GetOriginal()
	i := computeIdentity(operation.ID, operation.CreatedAtMs, operation.GetTerms(),
		cmp.Or(details, &chain.Details{Memo: operation.Memo}))
	i.kind = hashKind(operation.Kind, original.GetPayer(), original.ID)
	i.originalAtMs = original.CreatedAtMs
	i.isUnreadable = details == nil && operation.EncryptedDetails != ""
	if operation.Kind == chain.KindReturn && operation.Amount < original.Amount && IsDerivedReturnID(operation.ID) {
		if messageID := details.GetText("MsgId"); messageID != "" {
			i.message = HashTexts(messageID)
		}
	}
	return i
}

// IsIdentifiedByMessage reports whether only its MsgId tells i from another partial return. No journal stores that.
func (i *Identity) IsIdentifiedByMessage() bool { return i.message != 0 }

// SetWrittenTime takes the time that the payment's file states. Files with one such time, or for one later date, have
// the same creation time, so without details the payments of two customers could be one operation. An offset that
// follows from the content tells them apart, on every machine.
func (i *Identity) SetWrittenTime(writtenAtMs int64) {
	i.WrittenAtMs = writtenAtMs
	content := i.Content ^ i.message
	switch {
	case i.Content == 0:
	case writtenAtMs < i.CreatedAtMs:
		i.PublicAtMs = i.CreatedAtMs + 1 + int64(content%maxContentOffsetMs)
	case i.isPayment() || i.IsIdentifiedByMessage():
		i.PublicAtMs = i.CreatedAtMs - 1 - int64(content%maxBackdatingMs)
	}
}

// SelectPublicTime returns the creation time under which the payment is sent without details. That is PublicAtMs,
// unless a UETR identifies the payment, or backdating would leave it less than maxBackdatingMs above horizonMs.
func (i *Identity) SelectPublicTime(horizonMs int64) int64 {
	if i.UETR != 0 || i.PublicAtMs == 0 || i.PublicAtMs < min(i.CreatedAtMs, horizonMs+maxBackdatingMs) {
		return i.CreatedAtMs
	}
	return i.PublicAtMs
}

// IdentifyEntry returns the identity of the payment that a debit entry books or holds.
func IdentifyEntry(entry *chain.Entry) Identity {
	i := computeIdentity(entry.ID, entry.TimeMs, GetEntryTerms(entry),
		cmp.Or(entry.Details, &chain.Details{Memo: entry.Memo}))
	i.kind = hashKind(entry.Kind, entry.OriginalSigner, entry.OriginalID)
	i.isTimeUpperBound = true
	i.isUnreadable = entry.HasUnreadableDetails && entry.Details == nil
	return i
}

// GetEntryTerms returns the terms of the transfer, hold or return behind an entry.
func GetEntryTerms(entry *chain.Entry) chain.Terms {
	amount := entry.Amount + entry.HeldAmount
	if entry.Cursor.Side == chain.SideDebit {
		return chain.Terms{Debit: entry.Account, Credit: entry.Counterparty, Currency: entry.Currency, Amount: -amount}
	}
	return chain.Terms{Debit: entry.Counterparty, Credit: entry.Account, Currency: entry.Currency, Amount: amount}
}

var customerPaths = []string{
	"Dbtr/Nm", "DbtrAcct/Id/IBAN", "DbtrAcct/Id/Othr/Id", "Cdtr/Nm", "CdtrAcct/Id/IBAN", "CdtrAcct/Id/Othr/Id",
	"OrgnlUETR", "OrgnlTxId",
}

func computeIdentity(id string, createdAtMs int64, terms chain.Terms, details *chain.Details) Identity {
	i := Identity{ID: id, CreatedAtMs: createdAtMs, WrittenAtMs: createdAtMs}
	i.Amount = HashTexts(string(binary.BigEndian.AppendUint64(make([]byte, 0, 8), uint64(terms.Amount))),
		terms.Currency)
	i.Summary = HashTexts(terms.Debit, terms.Credit, details.Memo)
	for _, candidate := range []string{ParseCopyMemo(details.Memo), details.GetText("PmtId/UETR"), id} {
		if uetr, isUETR := NormalizeIdentifier(candidate); isUETR {
			i.UETR = HashTexts(uetr)
		}
	}
	if len(details.Elements) == 0 {
		return i
	}
	if date := details.GetText("IntrBkSttlmDt"); date != "" {
		i.Date = HashTexts(date)
	}
	i.Content = emptyDigest.addElements(details.Elements)
	i.Customers = emptyDigest
	if reference := details.GetText("PmtId/EndToEndId"); reference != "" && !iso20022.IsPlaceholder(reference) {
		i.Customers = i.Customers.addTexts(reference)
		i.hasEndToEndID = true
		return i
	}
	for _, path := range customerPaths {
		i.Customers = i.Customers.addTexts(strings.ToLower(details.GetText(path)))
	}
	return i
}

// NormalizeIdentifier puts a version 4 UUID in lower case. Unlike any other identifier, it is never reused.
func NormalizeIdentifier(identifier string) (normalized string, isUETR bool) {
	if len(identifier) == chain.MaxIDLength {
		if lower := strings.ToLower(identifier); iso20022.IsUETR(lower) {
			return lower, true
		}
	}
	return identifier, false
}

// CopyMemoPrefix precedes the UETR in the public memo of a copy, which has no details and the ID of a paid payment.
const CopyMemoPrefix = "wickerline copy with UETR "

// ParseCopyMemo returns the UETR in the memo of a copy, or "" for any other memo.
func ParseCopyMemo(memo string) (uetr string) {
	if text, isCopy := strings.CutPrefix(memo, CopyMemoPrefix); isCopy && iso20022.IsUETR(text) {
		return text
	}
	return ""
}

// DeriveReferences returns the UETR or the TxId that stands for the ID of a payment in ISO 20022. Any other ID of 36
// characters, such as a version 7 UUID, fits a TxId without its hyphens; if it has none, both results are empty.
func DeriveReferences(id string) (uetr, transactionID string) {
	if normalized, isUETR := NormalizeIdentifier(id); isUETR {
		return normalized, ""
	}
	if len(id) > iso20022.MaxReferenceLength {
		id = strings.ReplaceAll(id, "-", "")
	}
	if len(id) > iso20022.MaxReferenceLength {
		return "", ""
	}
	return "", id
}

// ListIdentifiers returns id and, where they differ from it, the texts at paths in details, which may be nil.
func ListIdentifiers(id string, details *chain.Details, paths ...string) []string {
	identifiers := []string{id}
	for _, path := range paths {
		text := details.GetText(path)
		if text != "" && !iso20022.IsPlaceholder(text) && !slices.Contains(identifiers, text) {
			identifiers = append(identifiers, text)
		}
	}
	return identifiers
}

const (
	derivedIDPrefix = "return-"
	derivedIDBytes  = 14
)

// DeriveReturnID returns the ID of a return without RtrId, which is also the second identifier of every other return
// of that amount and original.
func DeriveReturnID(originalPayer, originalID string, amount int64) string {
	digest := sha256.Sum256(fmt.Appendf(nil, "%s\x00%s\x00%d", originalPayer, originalID, amount))
	return fmt.Sprintf("%s%x", derivedIDPrefix, digest[:derivedIDBytes])
}

// IsDerivedReturnID reports whether id has the form of DeriveReturnID.
func IsDerivedReturnID(id string) bool {
	return len(id) == len(derivedIDPrefix)+2*derivedIDBytes && strings.HasPrefix(id, derivedIDPrefix)
}

// SharesUETR reports whether both payments have the same UETR.
func (i *Identity) SharesUETR(other *Identity) bool { return i.UETR != 0 && i.UETR == other.UETR }

// IsRetryOf reports whether i has the new identifier under which a firm pays again after earlier has failed: another
// UETR, or an RtrId where earlier had none.
func (i *Identity) IsRetryOf(earlier *Identity) bool {
	return areDifferent(i.UETR, earlier.UETR) || IsDerivedReturnID(earlier.ID) && i.ID != earlier.ID
}

// IsComparableWith reports whether both payments have readable elements, or neither has any.
func (i *Identity) IsComparableWith(earlier *Identity) bool {
	return !earlier.isUnreadable && (i.Content == 0) == (earlier.Content == 0)
}

// areDifferent reports whether both digests are known and unequal.
func areDifferent(a, b Digest) bool { return a != 0 && b != 0 && a != b }

// isWithinWindow reports whether less than windowMs may separate the creation times of the two payments.
func (i *Identity) isWithinWindow(earlier *Identity, windowMs int64) bool {
	isNear := func(timeMs int64) bool {
		return timeMs < earlier.CreatedAtMs+windowMs &&
			(earlier.isTimeUpperBound || timeMs > earlier.CreatedAtMs-windowMs)
	}
	return isNear(i.CreatedAtMs) || isNear(i.WrittenAtMs) || i.PublicAtMs != 0 && isNear(i.PublicAtMs)
}

// hasTimeOf reports whether the times of two payments with equal content, and no common UETR, show that they are one.
// Without an EndToEndId, only the creation time tells a payment from another with a reused ID.
func (i *Identity) hasTimeOf(earlier *Identity) bool {
	switch {
	case areDifferent(i.Date, earlier.Date):
		return false
	case i.isPayment() && !i.hasEndToEndID:
		return i.isWithinWindow(earlier, 1)
	}
	return i.Date != 0 && earlier.Date != 0 || i.isWithinWindow(earlier, regenerationWindowMs)
}

// hasOtherOriginalThan reports whether the originals are two uses of one ID: they have two creation times, or earlier
// executed before the original of i could.
func (i *Identity) hasOtherOriginalThan(earlier *Identity) bool {
	if earlier.originalAtMs != 0 {
		return i.originalAtMs != 0 && i.originalAtMs != earlier.originalAtMs
	}
	return earlier.isTimeUpperBound && earlier.CreatedAtMs+chain.MaxCreationLeadMs < i.originalAtMs
}

// CompareWith returns the relation of i to an earlier payment with which it shares an identifier, or may share one.
func (i *Identity) CompareWith(earlier *Identity) Relation {
	if i.Amount != earlier.Amount || areDifferent(i.kind, earlier.kind) || i.hasOtherOriginalThan(earlier) {
		return Different
	}
	mayBeEqual := earlier.isUnreadable || i.Summary == earlier.Summary && !areDifferent(i.Content, earlier.Content)
	if areDifferent(i.UETR, earlier.UETR) { // Some systems draw a new UETR for each export.
		if mayBeEqual && (i.Date != 0 && i.Date == earlier.Date || i.isWithinWindow(earlier, ReexportWindowMs)) {
			return Unclear
		}
		return Different
	}
	// The next payment of a series has a UETR, and another remittance text or account than one that had no UETR.
	if i.UETR != 0 && earlier.UETR == 0 && i.isPayment() && i.Content != 0 && !earlier.isUnreadable &&
		i.Summary != earlier.Summary && (i.Date == 0 || i.Date != earlier.Date) &&
		!i.isWithinWindow(earlier, ReexportWindowMs) {
		return Different
	}
	// Where only one side has elements, a UETR or the exact time of the file shows that both come from that file. The
	// creation time of a forward-dated payment shows that only with its offset, since all files for its date have it.
	// So does that of a return that only its MsgId identifies.
	hasWrittenTime := i.WrittenAtMs == earlier.CreatedAtMs && !i.IsIdentifiedByMessage()
	isProven := i.IsComparableWith(earlier) || !earlier.isUnreadable &&
		(i.SharesUETR(earlier) || hasWrittenTime || i.PublicAtMs == earlier.CreatedAtMs)
	switch {
	case mayBeEqual && isProven && (i.SharesUETR(earlier) || i.hasTimeOf(earlier)) &&
		!areDifferent(i.message, earlier.message) && !i.IsRetryOf(earlier):
		return Same
	case !i.SharesUETR(earlier) && areDifferent(i.Customers, earlier.Customers) &&
		(i.isPayment() || earlier.kind == 0):
		return Different
	}
	return Unclear
}

// isPayment reports whether i is a transfer or hold. The Customers of a return cover only how it names its original.
func (i *Identity) isPayment() bool { return i.kind == hashKind(chain.KindTransfer, "", "") }
