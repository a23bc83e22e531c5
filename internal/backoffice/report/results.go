package report

import (
	"cmp"
	"crypto/rand"
	"encoding/csv"
	"io"
	"slices"
	"strconv"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/internal/backoffice/importer"
	"github.com/wickerline/wickerline/money"
)

// ResultWriter writes the results of an import. The output is complete after Finish.
type ResultWriter interface {
	WriteResult(result *importer.Result) error
	Finish() error
}

type csvResults struct {
	writer     *csv.Writer
	currencies money.Currencies
}

// NewCSVResults returns a writer of one CSV row per result.
func NewCSVResults(output io.Writer, currencies money.Currencies) ResultWriter {
	w := &csvResults{csv.NewWriter(output), currencies}
	// A write error recurs in Finish.
	_ = w.writer.Write([]string{
		"line", "id", "outcome", "reason", "height", "index", "repeat", "debit_account", "credit_account", "amount",
		"currency", "reason_code", "reason_text",
	})
	return w
}

func (w *csvResults) WriteResult(result *importer.Result) error {
	operation, height, index, repeat := &result.Operation, "", "", ""
	if result.Position.Height != 0 {
		height, index, repeat = strconv.FormatUint(result.Position.Height, 10), strconv.Itoa(result.Position.Index),
			strconv.FormatBool(result.IsRepeat)
	}
	return w.writer.Write([]string{
		strconv.Itoa(result.Line), escapeFormula(operation.ID), result.Outcome, result.Reason, height, index, repeat,
		escapeFormula(operation.Debit), escapeFormula(operation.Credit),
		money.FormatAmount(operation.Amount, w.currencies[operation.Currency]), operation.Currency,
		escapeText(result.ReasonCode), escapeMemo(result.ReasonText),
	})
}

func (w *csvResults) Finish() error {
	w.writer.Flush()
	return w.writer.Error()
}

const (
	pacs002Name                    = "pacs.002.001.10"
	pacs002Root                    = "FIToFIPmtStsRpt"
	maxAdditionalInformationLength = 105
)

// rejectionCodes maps reasons to ISO 20022 status reason codes. Any other is NARR, with its name as text.
var rejectionCodes = map[string]string{
	chain.ReasonInsufficientFunds.String():     "AM04",
	chain.ReasonUnknownDebitAccount.String():   "AC02",
	chain.ReasonUnknownCreditAccount.String():  "AC03",
	chain.ReasonCurrencyMismatch.String():      "AM03",
	chain.ReasonNotAuthorized.String():         "AG01",
	chain.ReasonKeyLimitExceeded.String():      "AM02",
	chain.ReasonReturnExceedsOriginal.String(): "AM09",
	chain.ReasonExpired.String():               "AB03",
	chain.ReasonPayerSuspended.String():        "AG10",
	chain.ReasonPayeeSuspended.String():        "AG11",
	chain.ReasonAccountNotPermitted.String():   "AG01",
}

type pacs002Results struct {
	xmlWriter
	incarnation chain.Incarnation
}

// NewPacs002Results returns a writer of a pacs.002.001.10 status report.
func NewPacs002Results(output io.Writer, incarnation chain.Incarnation) ResultWriter {
	w := startFile(output, smallBufferBytes)
	w.startDocument(pacs002Name, pacs002Root, rand.Text(), FormatTime(time.Now().UnixMilli()))
	return pacs002Results{w, incarnation}
}

// getTransactionStatus returns the ISO 20022 codes of the state of result.
func getTransactionStatus(result *importer.Status) (status, reasonCode string) {
	switch state := result.GetState(); {
	case state == importer.StateSettled:
		return "ACSC", ""
	case state != importer.StateFailed:
		return "PDNG", "NARR"
	case result.Outcome == importer.OutcomeCancelled:
		return "RJCT", cmp.Or(result.ReasonCode, "DS02")
	case result.Outcome == importer.OutcomeConflict:
		return "RJCT", "AM05"
	}
	return "RJCT", cmp.Or(result.ReasonCode, rejectionCodes[result.Reason], "NARR")
}

func (w pacs002Results) WriteResult(result *importer.Result) error {
	references := result.References
	var longID string
	w.writeMarkup("<TxInfAndSts>")
	if references.MessageID != "" {
		w.writeMarkup("<OrgnlGrpInf>")
		w.writeElement("OrgnlMsgId", references.MessageID)
		w.writeElement("OrgnlMsgNmId", references.MessageName)
		w.writeMarkup("</OrgnlGrpInf>")
		// A return without RtrId may have no other references than those of its original.
		references.InstructionID = cmp.Or(references.InstructionID, result.Operation.Details.GetText("OrgnlInstrId"))
		references.TransactionID = cmp.Or(references.TransactionID, result.Operation.Details.GetText("OrgnlTxId"))
	} else {
		references = deriveReferences(result.Operation.ID)
		if references.UETR == "" && references.TransactionID != result.Operation.ID {
			longID = "id " + result.Operation.ID
		}
	}
	w.writeElement("OrgnlInstrId", references.InstructionID)
	w.writeElement("OrgnlEndToEndId", references.EndToEndID)
	w.writeElement("OrgnlTxId", references.TransactionID)
	w.writeElement("OrgnlUETR", references.UETR)
	status, reasonCode := getTransactionStatus(&result.Status)
	w.writeElement("TxSts", status)
	if reasonCode != "" {
		w.writeMarkup("<StsRsnInf><Rsn>")
		w.writeElement("Cd", reasonCode)
		w.writeMarkup("</Rsn>")
		w.writeElement("AddtlInf", cmp.Or(result.Reason, result.Outcome))
		for piece := range slices.Chunk([]rune(result.ReasonText), maxAdditionalInformationLength) {
			w.writeElement("AddtlInf", string(piece))
		}
		w.writeMarkup("</StsRsnInf>")
	}
	if longID != "" {
		w.writeMarkup("<StsRsnInf>")
		w.writeElement("AddtlInf", longID)
		w.writeMarkup("</StsRsnInf>")
	}
	w.writeElement("ClrSysRef", history.FormatPosition(result.Position, w.incarnation))
	_, err := w.WriteString("</TxInfAndSts>\n")
	return err
}

func (w pacs002Results) Finish() error { return w.finishDocument(pacs002Root) }
