package importer

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/wickerline/wickerline/chain"
)

// paymentVariation is what decides the further forms of a modelPayment.
type paymentVariation struct {
	amount string
	// hasUpperCase means that CSV files have the UETR in upper case.
	hasUpperCase bool
	// hasHadUETR means that a form has had the UETR.
	hasHadUETR bool
	// isLinked means that a form with the UETR has had a final result, so that the UETR alone names the payment.
	isLinked bool
	// isReissued means that the firm has paid under new identifiers after a conflict of the TxId, and adds no UETR.
	isReissued bool
}

// TestModelWithVariations is TestModel with counters that restart, both cases of a UUID, changed TxIds, discarded and
// withdrawn prepared files, and changes of the ID retention. The firm pays again after every final failure, so the
// failed payment must never move money. For a long run, use several processes of at most 300 seeds.
func TestModelWithVariations(t *testing.T) {
	runModel(t, []uint64{118, 10301, 10468, 10507, 43006, 44152, 53634}, true, false)
}

// TestModelWithPublicMemos is TestModelWithVariations for a payer that sends no details.
func TestModelWithPublicMemos(t *testing.T) {
	runModel(t, []uint64{112, 129, 368, 1026, 1050, 1142, 3128, 3180, 41051, 42096, 52222}, true, true)
}

func (m *model) startVariations(version uint32) {
	m.hasVariations = true
	counterLength := drawElement(m, 3, 5, modelPaymentCount)
	for _, payment := range m.payments {
		payment.transactionID = fmt.Sprint("t", payment.number%counterLength)
		payment.amount = drawElement(m, "0.25", "0.25", "0.20")
		// Before protocol 4 the ledger relates such a row only to the forms without a TxId.
		payment.hasUpperCase = version >= chain.ProtocolV4 && m.drawChance(50)
	}
}

// varyForm takes the CSV ID and the XML identifiers of a form, and returns them with the amount.
func (m *model) varyForm(payment *modelPayment, id, identifiers string) (_, _, amount string) {
	uetr := "<UETR>" + payment.uetr + "</UETR>"
	switch {
	case payment.isReissued:
		identifiers = strings.Replace(identifiers, uetr, "", 1)
	case (payment.isLinked || payment.keepsUETR) && m.drawChance(40):
		id = payment.uetr
		identifiers = uetr + drawElement(m, "", fmt.Sprintf("<TxId>changed-%d</TxId>", payment.number))
	}
	payment.hasHadUETR = payment.hasHadUETR || strings.Contains(identifiers, uetr)
	if id == payment.uetr && payment.hasUpperCase {
		id = strings.ToUpper(id)
	}
	return id, identifiers, payment.amount
}

// noteFinalResult takes a result that the checker has accepted.
func (m *model) noteFinalResult(payment *modelPayment, name string, result *Result) {
	if !result.IsFinal() || result.Reason == ReasonPossibleDuplicate {
		return
	}
	hasUETR := strings.EqualFold(result.Operation.ID, payment.uetr)
	payment.isLinked = payment.isLinked || hasUETR && result.Operation.Details != nil
	if result.Outcome != "conflict" {
		return
	}
	// A UETR is a new ID for a payment whose TxId is in conflict.
	payment.isReissued = payment.isReissued || !payment.hasHadUETR && m.drawChance(50)
	if hasUETR || payment.isReissued {
		m.checker.failures[name] = true
		m.checker.checkChain()
	}
}

func (m *model) runVariationStep() {
	switch draw := m.random.IntN(100); {
	case draw < 10 && len(m.prepared) > 0:
		index := m.random.IntN(len(m.prepared))
		file := m.prepared[index]
		m.prepared = slices.Delete(m.prepared, index, index+1)
		if m.drawChance(50) {
			m.t.Log("discard prepared", file.operations[0].ID)
		} else {
			m.withdrawFile(file)
		}
	case draw >= 98:
		retention := drawElement(m, 2*day, 7*day, month)
		m.t.Log("set the retention to", retention)
		m.CommitBlock()
		m.setRetention(retention)
	case draw >= 95:
		m.t.Log("advance the time by 4 days")
		m.CommitBlock()
		m.advanceTime(4 * day)
	}
	m.finishStep()
}

// withdrawFile counts the payments of a withdrawn file as failed, if the ledger has compared them with other forms.
func (m *model) withdrawFile(file preparedFile) {
	m.CommitBlock()
	m.useClient(0, nil)
	isCancelled := m.withdrawPrepared(file.operations)
	m.t.Log("withdraw prepared", file.operations[0].ID, "cancelled:", isCancelled)
	for _, operation := range file.operations {
		for _, payment := range operation.ListPayments() {
			if isCancelled && operation.Precondition != "" {
				m.checker.failures[m.checker.getPaymentName(&payment)] = true
			}
		}
	}
}
