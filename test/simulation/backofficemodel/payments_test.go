package backofficemodel

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/wickerline/wickerline/chain"
)

const (
	payerFirm    = "firm-000"
	payerAccount = payerFirm + "/account-0"
	payeeAccount = "firm-001/account-0"
	agentsFile   = "agent,currency,account\nPAYRDEFF,EUR," + payerAccount + "\nPAYEFRPP,EUR," + payeeAccount
	uetrSuffix   = "-1c3a-4e5f-8a7b-6c5d4e3f2a1b"
	// unfundedAmount exceeds every balance, and no sum of other amounts does, so their order never matters.
	unfundedAmount = 900_000_000
)

type format uint8

const (
	formatPacs008 format = iota
	formatCSV
	formatPacs004
)

// payment is one form of a payment. id is the id of a CSV row or the RtrId of a return.
type payment struct {
	id, uetr, transactionID, endToEndID, date string
	amount                                    int64
	memo                                      string
}

func (p payment) String() string {
	fields := fmt.Sprint(p.id, " ", p.uetr, " ", p.transactionID, " ", p.endToEndID, " ", p.date, " ", p.amount, " ", p.memo)
	return "{" + strings.Join(strings.Fields(strings.ReplaceAll(fields, uetrSuffix, "")), " ") + "}"
}

// listIdentifiers returns what rules declare unique in p. It shares no code with the product.
func (p payment) listIdentifiers(rules chain.IdentifierRules) (identifiers []string) {
	add := func(text string, isDeclared bool) {
		if isDeclared {
			identifiers = append(identifiers, text)
		}
	}
	add(p.id, p.id != "")
	add(p.uetr, p.uetr != "")
	add(p.transactionID, p.transactionID != "" && rules&(chain.TxIDMayRepeat|chain.TxIDIsUniquePerDate) == 0)
	add(p.transactionID+" on "+p.date, p.transactionID != "" && p.date != "" && rules&chain.TxIDIsUniquePerDate != 0)
	add("end-to-end "+p.endToEndID, p.endToEndID != "" && rules&chain.EndToEndIDIsUnique != 0)
	return identifiers
}

// file is a payment file, whose bytes follow from its fields.
type file struct {
	format           format
	createdAt        time.Time
	payments         []payment
	isHeld, isAtomic bool
}

func (f file) String() string {
	return fmt.Sprintf("%s of %s, held %v, atomic %v: %+v", []string{"pacs.008", "CSV", "pacs.004"}[f.format],
		f.createdAt.UTC().Format(time.DateTime), f.isHeld, f.isAtomic, f.payments)
}

func formatElement(name, text string) string {
	if text == "" {
		return ""
	}
	return "<" + name + ">" + text + "</" + name + ">"
}

func formatAgent(name, bic string) string {
	return formatElement(name, formatElement("FinInstnId", formatElement("BICFI", bic)))
}

func (f file) formatText() string {
	var body strings.Builder
	createdAt := f.createdAt.UTC().Format(time.RFC3339)
	for _, p := range f.payments {
		amount := fmt.Sprintf("%d.%02d", p.amount/100, p.amount%100)
		switch f.format {
		case formatCSV:
			fmt.Fprintf(&body, "%s,%s,%s,%s,%s,EUR,%s\n", p.id, createdAt, payerAccount, payeeAccount, amount, p.memo)
		case formatPacs004: // The memo is the ID of the returned payment.
			body.WriteString(formatElement("TxInf", formatElement("RtrId", p.id)+formatElement("OrgnlTxId", p.memo)+
				`<RtrdIntrBkSttlmAmt Ccy="EUR">`+amount+"</RtrdIntrBkSttlmAmt>"))
		case formatPacs008:
			references := formatElement("EndToEndId", cmp.Or(p.endToEndID, "NOTPROVIDED")) +
				formatElement("TxId", p.transactionID) + formatElement("UETR", p.uetr)
			body.WriteString(formatElement("CdtTrfTxInf", formatElement("PmtId", references)+
				`<IntrBkSttlmAmt Ccy="EUR">`+amount+"</IntrBkSttlmAmt>"+formatElement("IntrBkSttlmDt", p.date)+
				formatAgent("DbtrAgt", "PAYRDEFF")+formatAgent("CdtrAgt", "PAYEFRPP")+
				formatElement("RmtInf", formatElement("Ustrd", p.memo))))
		}
	}
	if f.format == formatCSV {
		return "id,created_at,debit_account,credit_account,amount,currency,memo\n" + body.String()
	}
	header := formatElement("GrpHdr", formatElement("MsgId", "m")+formatElement("CreDtTm", createdAt)+
		formatElement("NbOfTxs", fmt.Sprint(len(f.payments))))
	return formatElement(map[format]string{formatPacs008: "FIToFICstmrCdtTrf", formatPacs004: "PmtRtr"}[f.format],
		header+body.String())
}

// generator draws files, most of whose payments vary an earlier one.
type generator struct {
	*rand.Rand
	nameCount int
	forms     []payment
	// receivedID is the ID of a payment that the firm can return, or "".
	receivedID string
	// firstDrawnMs has the time before which each reference was unused.
	firstDrawnMs map[string]int64
}

func newGenerator(seed uint64) generator {
	return generator{Rand: rand.New(rand.NewPCG(seed, 0)), firstDrawnMs: map[string]int64{}}
}

func (g *generator) drawChance(percent int) bool { return g.IntN(100) < percent }

func (g *generator) drawName(prefix string) string {
	g.nameCount++
	return fmt.Sprint(prefix, g.nameCount)
}

func (g *generator) drawUETR() string {
	g.nameCount++
	uetr := fmt.Sprintf("%08x%s", 0xab000000+g.nameCount, uetrSuffix)
	g.firstDrawnMs[uetr] = time.Now().UnixMilli()
	return uetr
}

// drawEarlierForm prefers recent forms, so that a history has chains of variations.
func (g *generator) drawEarlierForm() payment {
	if g.drawChance(60) {
		return g.forms[max(len(g.forms)-1-g.IntN(3), 0)]
	}
	return g.forms[g.IntN(len(g.forms))]
}

// drawNewPayment returns a payment with every reference, none of which has been used.
func (g *generator) drawNewPayment() payment {
	fresh := payment{
		uetr: g.drawUETR(), transactionID: g.drawName("TX-"), endToEndID: g.drawName("E2E-"),
		date: time.Now().UTC().Format(time.DateOnly), amount: 1 + g.Int64N(3), memo: g.drawName("Invoice "),
	}
	g.firstDrawnMs[fresh.transactionID] = time.Now().UnixMilli()
	if g.drawChance(15) {
		fresh.amount = unfundedAmount
	}
	return fresh
}

// drawReference returns a TxId or a UETR that a file has, or that a later one may have.
func (g *generator) drawReference() string {
	form := g.drawNewPayment()
	if len(g.forms) > 0 && g.drawChance(70) {
		earlier := g.drawEarlierForm()
		form.uetr = cmp.Or(earlier.uetr, form.uetr)
		form.transactionID = cmp.Or(earlier.transactionID, earlier.id, form.transactionID)
	} else {
		g.forms = append(g.forms, form)
	}
	return []string{form.transactionID, form.transactionID, form.transactionID, strings.ToUpper(form.uetr)}[g.IntN(4)]
}

// drawForm returns a file that has whole with some of its references.
func (g *generator) drawForm(whole payment, createdAt time.Time) file {
	f := file{createdAt: createdAt, isHeld: g.drawChance(10)}
	f.isAtomic = !f.isHeld && g.drawChance(10)
	switch g.IntN(8) {
	case 0, 1:
		whole.uetr = ""
	case 2, 3:
		whole.transactionID = ""
	case 4:
		whole.uetr = g.drawUETR()
	case 5:
		f.format = formatCSV
		whole = payment{id: []string{whole.uetr, whole.transactionID}[g.IntN(2)], amount: whole.amount, memo: whole.memo}
	}
	f.payments = []payment{whole}
	g.forms = append(g.forms, whole)
	return f
}

func (g *generator) drawPayment(kind format) payment {
	fresh := g.drawNewPayment()
	base, other := fresh, fresh
	if len(g.forms) > 0 && g.drawChance(75) {
		base = g.drawEarlierForm()
		other = g.drawEarlierForm()
	}
	for _, form := range []*payment{&base, &other} { // An ID can come back as a TxId or a UETR.
		if len(form.id) == len(fresh.uetr) {
			form.uetr = form.id
		} else if form.id != "" {
			form.transactionID = form.id
		}
	}
	vary := func(kept, mixed, renewed string) string {
		return []string{kept, kept, kept, kept, kept, mixed, renewed, renewed, "", ""}[g.IntN(10)]
	}
	p := payment{
		uetr:          vary(base.uetr, other.uetr, fresh.uetr),
		transactionID: vary(base.transactionID, other.transactionID, fresh.transactionID),
		endToEndID:    vary(base.endToEndID, other.endToEndID, fresh.endToEndID),
		date:          vary(base.date, base.date, fresh.date), amount: base.amount, memo: base.memo,
	}
	if g.drawChance(60) {
		p.date = cmp.Or(p.date, fresh.date)
	}
	if g.drawChance(25) {
		p.amount = fresh.amount
	}
	if g.drawChance(15) {
		p.memo = fresh.memo
	}
	switch {
	case kind == formatPacs004:
		p = payment{id: cmp.Or(p.transactionID, fresh.transactionID), amount: 1 + g.Int64N(3), memo: g.receivedID}
	case kind == formatCSV && p.uetr != "" && g.drawChance(30):
		p = payment{id: p.uetr, amount: p.amount, memo: p.memo}
	case kind == formatCSV:
		p = payment{id: cmp.Or(p.transactionID, fresh.transactionID), amount: p.amount, memo: p.memo}
	case p.uetr == "" && p.transactionID == "" && g.drawChance(70):
		p.uetr = cmp.Or(base.uetr, fresh.uetr)
	}
	g.forms = append(g.forms, p)
	return p
}

func (g *generator) drawFile() file {
	f := file{createdAt: time.Now().Add(-time.Second).Truncate(time.Second)}
	switch draw := g.IntN(100); {
	case draw < 20:
		f.format = formatCSV
	case draw < 30 && g.receivedID != "":
		f.format = formatPacs004
	}
	paymentCount := 1
	if g.drawChance(20) {
		paymentCount += 1 + g.IntN(2)
	}
	for range paymentCount {
		f.payments = append(f.payments, g.drawPayment(f.format))
	}
	f.isHeld = f.format != formatPacs004 && g.drawChance(15)
	f.isAtomic = f.format != formatPacs004 && !f.isHeld && g.drawChance(12)
	return f
}
