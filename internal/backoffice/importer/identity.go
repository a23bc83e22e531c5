package importer

import (
	"encoding/binary"
	"strings"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/iso20022"
	"github.com/wickerline/wickerline/internal/backoffice/paymentfile"
)

// regenerationWindowMs is the longest time between two exports of one payment that has neither a UETR nor a settlement
// date. After it, the same ID and content may be the next payment of a daily series.
const regenerationWindowMs = 12 * 3600 * 1000

// relation is what two payments that share an identifier are to each other.
type relation uint8

const (
	relationDifferent relation = iota
	// relationUnclear means that neither "paid" nor "rejected" is certain to be true of the later payment.
	relationUnclear
	relationSame
)

// digest is a 64-bit FNV-1a hash. It compares a firm's own payments, so it need not resist forgery. 0 means absent.
type digest uint64

const emptyDigest digest = 14695981039346656037

func (d digest) addTexts(texts ...string) digest {
	const prime = 1099511628211
	for _, text := range texts {
		for index := range len(text) {
			d = (d ^ digest(text[index])) * prime
		}
		d = (d ^ 0xff) * prime // No UTF-8 text has this byte.
	}
	return d
}

// transmissionElements may change when a system exports or forwards the same payment again.
var transmissionElements = map[string]bool{
	"MsgId": true, "InstrId": true, "TxId": true, "UETR": true, "ClrSysRef": true, "IntrBkSttlmDt": true,
	"AccptncDtTm": true, "InstgAgt": true, "InstdAgt": true, "SttlmTmReq": true, "AddtlDtTm": true,
	"PmtSgntr": true,
}

func (d digest) addElements(elements []chain.Element) digest {
	for index := range elements {
		if element := &elements[index]; !transmissionElements[element.Name] {
			d = d.addTexts(element.Name, strings.TrimSpace(element.Text)).addElements(element.Children).addTexts("")
		}
	}
	return d
}

// identity is what tells one payment from another, wherever it is found: in a file, the journal, the index or a block.
type identity struct {
	id                       string
	createdAtMs, writtenAtMs int64
	amount                   digest // With the currency.
	// summary covers what release 0.1.0 recorded besides the amount: the accounts and the memo.
	summary digest
	// content covers all details but transmissionElements. customers covers the EndToEndId or, without one, the
	// parties.
	content, customers digest
	uetr, date         digest
}

func computeIdentity(id string, createdAtMs int64, terms chain.Terms, details *chain.Details) identity {
	amountBytes := binary.BigEndian.AppendUint64(make([]byte, 0, 8), uint64(terms.Amount))
	i := identity{
		id: id, createdAtMs: createdAtMs, writtenAtMs: createdAtMs,
		amount: emptyDigest.addTexts(string(amountBytes), terms.Currency),
	}
	if details == nil {
		details = new(chain.Details)
	}
	i.summary = emptyDigest.addTexts(terms.Debit, terms.Credit, details.Memo)
	for _, candidate := range []string{details.GetText("PmtId/UETR"), id} {
		if uetr, isUETR := normalizeIdentifier(candidate); isUETR {
			i.uetr = emptyDigest.addTexts(uetr)
		}
	}
	if len(details.Elements) == 0 {
		return i
	}
	if date := details.GetText("IntrBkSttlmDt"); date != "" {
		i.date = emptyDigest.addTexts(date)
	}
	i.content, i.customers = emptyDigest.addElements(details.Elements), emptyDigest
	if reference := details.GetText("PmtId/EndToEndId"); reference != "" && !iso20022.IsPlaceholder(reference) {
		i.customers = i.customers.addTexts(reference)
		return i
	}
	for _, path := range customerPaths {
		i.customers = i.customers.addTexts(strings.ToLower(details.GetText(path)))
	}
	return i
}

var customerPaths = []string{
	"Dbtr/Nm", "DbtrAcct/Id/IBAN", "DbtrAcct/Id/Othr/Id", "Cdtr/Nm", "CdtrAcct/Id/IBAN", "CdtrAcct/Id/Othr/Id",
	"OrgnlUETR", "OrgnlTxId",
}

// normalizeIdentifier puts a version 4 UUID in lower case. Unlike any other identifier, it is never reused.
func normalizeIdentifier(identifier string) (normalized string, isUETR bool) {
	if len(identifier) == chain.MaxIDLength {
		if lower := strings.ToLower(identifier); iso20022.IsUETR(lower) {
			return lower, true
		}
	}
	return identifier, false
}

func identifyPayment(payment *paymentfile.Payment) identity {
	operation, details := &payment.Operation, chain.Details{Memo: payment.Operation.Memo}
	if operation.Details != nil {
		details.Elements = operation.Details.Elements
	}
	i := computeIdentity(operation.ID, operation.CreatedAtMs, operation.GetTerms(), &details)
	i.writtenAtMs = payment.WrittenAtMs
	return i
}

// identifyEntry takes the block's time for the creation time, which an entry lacks. The ledger remembers the ID for as
// long as that time is within the retention period.
func identifyEntry(entry *client.Entry) identity {
	terms := chain.Terms{
		Debit: entry.Account, Credit: entry.Counterparty, Currency: entry.Currency,
		Amount: -entry.Amount - entry.HeldAmount,
	}
	details := entry.Details
	if details == nil {
		details = &chain.Details{Memo: entry.Memo}
	}
	return computeIdentity(entry.ID, entry.TimeMs, terms, details)
}

func (i *identity) sharesUETR(other *identity) bool { return i.uetr != 0 && i.uetr == other.uetr }

// hasSameContent compares as much as both identities know.
func (i *identity) hasSameContent(other *identity) bool {
	return i.amount == other.amount && i.summary == other.summary &&
		(i.content == other.content || i.content == 0 || other.content == 0)
}

// compareWith returns the relation of i to an earlier payment with which it shares an identifier.
func (i *identity) compareWith(earlier *identity) relation {
	isNear := func(timeMs int64) bool {
		return max(timeMs-earlier.createdAtMs, earlier.createdAtMs-timeMs) < regenerationWindowMs
	}
	hasSameDay := isNear(i.createdAtMs) || isNear(i.writtenAtMs)
	if i.date != 0 && earlier.date != 0 {
		hasSameDay = i.date == earlier.date
	}
	hasSameContent := i.hasSameContent(earlier)
	switch {
	case i.amount != earlier.amount:
		return relationDifferent
	case i.sharesUETR(earlier):
		hasSameDay = true
	case i.uetr != 0 && earlier.uetr != 0:
		// Two UETRs say that there are two payments, but some systems draw a new one for each export.
		if hasSameContent && hasSameDay {
			return relationUnclear
		}
		return relationDifferent
	case i.customers != 0 && earlier.customers != 0 && i.customers != earlier.customers:
		return relationDifferent
	}
	if hasSameContent && hasSameDay {
		return relationSame
	}
	return relationUnclear
}
