package pairs

import (
	"fmt"
	"slices"
	"strings"

	"github.com/google/uuid"

	"github.com/wickerline/wickerline/client"
)

// spelling is one way to write a reference. Those of one family name the same payment.
type spelling struct {
	family, name string
	formatText   func(text string) string
}

func keepText(text string) string      { return text }
func padText(text string) string       { return text + "   " }
func removeHyphens(text string) string { return strings.ReplaceAll(text, "-", "") }

const (
	familyText      = "text"
	familyUETR      = "uuid4"
	familyUUID      = "uuid7"
	familyLong      = "long"
	familyGenerated = "generated"
	nameCompact     = "compact"
)

var spellings = []spelling{
	{familyText, "plain", keepText}, {familyText, "padded", padText}, {familyGenerated, "plain", keepText},
	{familyUETR, "lower", keepText}, {familyUETR, "upper", strings.ToUpper}, {familyUETR, nameCompact, removeHyphens},
	{familyUUID, "lower", keepText}, {familyUUID, "upper", strings.ToUpper}, {familyUUID, nameCompact, removeHyphens},
	{familyLong, "plain", keepText}, {familyLong, nameCompact, removeHyphens},
}

func generateReference(family string, number int, createdAtMs int64) string {
	switch family {
	case familyUETR:
		return uuid.NewString()
	case familyUUID:
		return uuid.Must(uuid.NewV7()).String()
	case familyLong:
		return fmt.Sprintf("order-2027-01-10-frankfurt-%09d", number)
	case familyGenerated:
		return client.GenerateID(createdAtMs)
	}
	return fmt.Sprint("inv-", number)
}

// The outcomes of the first attempt.
const (
	outcomeSettled   = "settled"
	outcomeHeld      = "held"
	outcomeReturned  = "returned"
	outcomeRejected  = "rejected"
	outcomeCancelled = "cancelled"
	outcomeWithdrawn = "withdrawn"
	// The payee accepts or rejects the hold.
	outcomeAccepted = "accepted"
	outcomeReleased = "released"
	// outcomeDuplicate is that of an attempt whose other identifier has paid.
	outcomeDuplicate = "duplicate"
	// outcomeLost is that of an attempt that reached nobody.
	outcomeLost = "lost"
)

// The roles that an interface gives to the reference.
const (
	roleID = iota
	roleKey
	roleTransactionID
	roleUETR
	// roleEndToEndID is that of an EndToEndId without another reference.
	roleEndToEndID
)

// paymentInterface is one way to send a payment.
type paymentInterface struct {
	name string
	role int
	// isSDK means that it searches no index, and isImport that it sends what an import would.
	isSDK, isImport bool
	// outcomes has those that it can reach as the first, besides settled and rejected.
	outcomes []string
	send     func(*firm, *attempt) answer
}

var interfaces = []*paymentInterface{
	{name: "csv", isImport: true, send: (*firm).importCSV,
		outcomes: []string{outcomeHeld, outcomeWithdrawn, outcomeLost, outcomeAccepted, outcomeReleased}},
	{name: "pacs008-txid", role: roleTransactionID, isImport: true, outcomes: []string{outcomeHeld, outcomeWithdrawn},
		send: (*firm).importTransactionID},
	{name: "pacs008-uetr", role: roleUETR, isImport: true, outcomes: []string{outcomeDuplicate, outcomeWithdrawn},
		send: (*firm).importBothReferences},
	{name: "pacs008-both", role: roleTransactionID, isImport: true, outcomes: []string{outcomeDuplicate, outcomeWithdrawn},
		send: (*firm).importBothReferences},
	{name: "pacs008-end-to-end", role: roleEndToEndID, isImport: true, outcomes: []string{outcomeHeld, outcomeWithdrawn},
		send: (*firm).importEndToEndID},
	{name: "gateway-json", isImport: true, outcomes: []string{outcomeReturned}, send: (*firm).putJSON},
	{name: "gateway-xml", role: roleTransactionID, isImport: true, outcomes: []string{outcomeDuplicate},
		send: (*firm).postXML},
	{name: "transfer", send: (*firm).runTransfer,
		outcomes: []string{outcomeHeld, outcomeCancelled, outcomeReturned, outcomeAccepted, outcomeReleased}},
	{name: "leg", send: (*firm).runGroup},
	{name: "go-id", isSDK: true, outcomes: []string{outcomeCancelled}, send: (*firm).submitWithGo},
	{name: "go-key", role: roleKey, isSDK: true, send: (*firm).submitWithGo},
	{name: "typescript-id", isSDK: true, outcomes: []string{outcomeCancelled}, send: (*firm).submitWithTypeScript},
	{name: "typescript-key", role: roleKey, isSDK: true, send: (*firm).submitWithTypeScript},
}

// acceptsSpelling reports whether the format of the interface has room for s.
func (i *paymentInterface) acceptsSpelling(s spelling) bool {
	switch i.role {
	case roleUETR:
		return s.family == familyUETR && s.name == "lower"
	case roleTransactionID:
		return s.family == familyText || s.family == familyGenerated || s.name == nameCompact
	case roleEndToEndID:
		return s.family == familyText || s.name == nameCompact
	case roleKey:
		return s.family != familyGenerated && s.family != familyLong // The key of a long ID meets no other spelling.
	}
	return true
}

// side is the first or the second attempt of a pair.
type side struct {
	*paymentInterface
	spelling spelling
}

type pair struct {
	first, second side
	outcome       string
}

func (p pair) String() string {
	return fmt.Sprintf("%s %s %s %s > %s %s", p.first.spelling.family, p.first.name, p.first.spelling.name, p.outcome,
		p.second.name, p.second.spelling.name)
}

// listPairs returns the whole table for one scenario.
func listPairs() (pairs []pair) {
	var sides []side
	for _, i := range interfaces {
		for _, s := range spellings {
			if i.acceptsSpelling(s) {
				sides = append(sides, side{i, s})
			}
		}
	}
	for _, first := range sides {
		for _, second := range sides {
			if first.spelling.family != second.spelling.family {
				continue
			}
			for _, outcome := range slices.Concat([]string{outcomeSettled, outcomeRejected}, first.outcomes) {
				pairs = append(pairs, pair{first, second, outcome})
			}
		}
	}
	return pairs
}

// hidesDigits reports whether the ledger sees the 32 digits of a UUID only as a blinded key.
func (s side) hidesDigits() bool {
	return s.spelling.name == nameCompact && (s.role == roleKey || s.role == roleEndToEndID)
}

// hasNoCommonIdentifier reports whether the ledger knows the two spellings as unrelated identifiers. A TestKnownIssue
// has such a pair.
func (p pair) hasNoCommonIdentifier() bool {
	consumesDigits := func(s side) bool {
		return s.spelling.name == nameCompact || s.isImport && s.spelling.family == familyUUID
	}
	return p.first.hidesDigits() && !consumesDigits(p.second) || p.second.hidesDigits() && !consumesDigits(p.first)
}

// isMatchedOnlyByASearch reports whether the ledger cannot relate the attempts, and the second interface searches
// nothing else.
func (p pair) isMatchedOnlyByASearch() bool {
	isGeneratedIDLinked := hasGeneratedID(p) && p.outcome == outcomeDuplicate // A link cannot have such a key.
	return p.second.isSDK && p.outcome != outcomeLost &&
		(p.first.hidesDigits() && p.hasNoCommonIdentifier() || isGeneratedIDLinked)
}
