package pairs

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/identity"
	"github.com/wickerline/wickerline/internal/cli/exit"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

// The states of an answer. Any that is not final, a refusal included, is stateUnknown.
const (
	stateSettled = "settled"
	stateFailed  = "failed"
	stateUnknown = "unknown"
)

// answer is what an interface says about a payment. text is its output.
type answer struct{ state, text string }

// attempt is one submission of the payment of a pair. Sending it again is an unchanged retry.
type attempt struct {
	side
	number    int
	reference string
	createdAt time.Time
	// outcome selects a hold, a cancel or a withdrawal in place of the transfer.
	outcome string
	// otherUETR and otherTransactionID stand beside the reference, and generatedID is the ID beside a key.
	otherUETR, otherTransactionID, generatedID string
	// hasEmptyHistory gives an SDK an ID history that knows no use.
	hasEmptyHistory bool
	followsHold     bool
	// directory holds its files.
	directory string
}

func (a *attempt) formatTime() string { return a.createdAt.UTC().Format("2006-01-02T15:04:05.000Z") }

// runCommand returns the standard output of the firm's program, and an error that includes its standard error.
func (f *firm) runCommand(arguments ...string) (string, error) {
	return devnettest.RunProgram(f.t, f.program,
		append(arguments, "--profile", f.network.Members[0].GetProfilePath())...)
}

func (f *firm) requireCommand(arguments ...string) {
	_, err := f.runCommand(arguments...)
	require.NoError(f.t, err)
}

func getExitCode(err error) int {
	if failure, hasExited := errors.AsType[*exec.ExitError](err); hasExited {
		return failure.ExitCode()
	}
	return 0
}

var outcomePattern = regexp.MustCompile(`"outcome": *"(\w+)"`)

// runOperation runs a command that sends or looks up one operation. Only the statuses 0 and 4 are final.
func (f *firm) runOperation(arguments ...string) answer {
	output, err := f.runCommand(append(arguments, "--json")...)
	result := answer{stateUnknown, fmt.Sprint(output, err)}
	match := outcomePattern.FindStringSubmatch(output)
	if match == nil || err != nil && getExitCode(err) != exit.NotSettled {
		return result
	}
	if arguments[0] == "status" && err == nil { // A script books the payment on that exit status alone.
		match[1] = "settled"
	}
	switch match[1] {
	case "settled":
		result.state = stateSettled
	case "rejected", "cancelled", "conflict", "released", "hold_rejected":
		result.state = stateFailed
	}
	return result
}

func (a *attempt) listPaymentArguments(command string) []string {
	return []string{
		command, formatDebitAccount(a.number), creditAccount, amountText, "EUR", "--id", a.reference, "--created-at",
		a.formatTime(),
	}
}

func (f *firm) runTransfer(a *attempt) answer {
	switch a.outcome {
	case outcomeCancelled:
		return f.runOperation("cancel", a.reference, "--created-at", a.formatTime())
	case outcomeHeld:
		return f.runOperation(a.listPaymentArguments("hold")...)
	}
	return f.runOperation(a.listPaymentArguments("transfer")...)
}

func (f *firm) runGroup(a *attempt) answer {
	legPath := filepath.Join(a.directory, "leg.json")
	if _, err := os.Stat(legPath); err != nil {
		if _, err := f.runCommand(append(a.listPaymentArguments("transfer"), "--prepare", legPath)...); err != nil {
			return answer{stateUnknown, err.Error()}
		}
	}
	return f.runOperation("group", legPath, "--id", a.generatedID)
}

func (f *firm) importFile(a *attempt, text string) answer {
	path, preparedPath := filepath.Join(a.directory, "payments"), filepath.Join(a.directory, "prepared.json")
	assert.NoError(f.t, os.WriteFile(path, []byte(text), 0o600))
	arguments := []string{"import", path, "--agents", f.agentsPath, "--time-zone", "UTC", "--json"}
	switch _, err := os.Stat(preparedPath); {
	case a.outcome == outcomeHeld:
		arguments = append(arguments, "--hold")
	case a.outcome == outcomeWithdrawn && err != nil:
		_, prepareErr := f.runCommand(append(arguments, "--prepare", preparedPath)...)
		if _, err := f.runCommand("prepared", "withdraw", preparedPath); cmp.Or(prepareErr, err) != nil {
			return answer{stateUnknown, fmt.Sprint(prepareErr, err)}
		}
		return answer{stateFailed, "withdrawn"}
	}
	output, err := f.runCommand(arguments...)
	result := answer{stateUnknown, fmt.Sprint(output, err)}
	if err == nil && strings.Contains(output, `"settled"`) {
		result.state = stateSettled
	} else if getExitCode(err) == exit.NotSettled {
		result.state = stateFailed
	}
	return result
}

func (f *firm) importCSV(a *attempt) answer {
	return f.importFile(a, fmt.Sprintf("id,created_at,debit_account,credit_account,amount,currency\n%s,%s,%s,%s,%s,EUR\n",
		a.reference, a.formatTime(), formatDebitAccount(a.number), creditAccount, amountText))
}

const pacs008Format = `<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"><FIToFICstmrCdtTrf>
<GrpHdr><MsgId>message</MsgId><CreDtTm>%s</CreDtTm><NbOfTxs>1</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf>
</GrpHdr><CdtTrfTxInf><PmtId><EndToEndId>%s</EndToEndId>%s</PmtId><IntrBkSttlmAmt Ccy="EUR">%s</IntrBkSttlmAmt>
<IntrBkSttlmDt>%s</IntrBkSttlmDt><ChrgBr>SLEV</ChrgBr><Dbtr><Nm>Debtor</Nm></Dbtr>
<DbtrAgt><FinInstnId><BICFI>%s</BICFI></FinInstnId></DbtrAgt>
<CdtrAgt><FinInstnId><BICFI>%s</BICFI></FinInstnId></CdtrAgt>
<Cdtr><Nm>Creditor</Nm></Cdtr></CdtTrfTxInf></FIToFICstmrCdtTrf></Document>`

func (f *firm) formatMessage(a *attempt, transactionID, uetr string) string {
	references := "<TxId>" + transactionID + "</TxId>"
	if uetr != "" {
		references += "<UETR>" + uetr + "</UETR>"
	}
	return f.formatTransaction(a, fmt.Sprint("order-", a.number), references)
}

func (f *firm) formatTransaction(a *attempt, endToEndID, otherReferences string) string {
	return fmt.Sprintf(pacs008Format, a.formatTime(), endToEndID, otherReferences, amountText, f.settlementDate,
		formatDebtorBIC(a.number), creditorBIC)
}

func (f *firm) importEndToEndID(a *attempt) answer {
	return f.importFile(a, f.formatTransaction(a, a.reference, ""))
}

// importUnrelatedPayment pays from fundingAccount with a TxId, and with the reference of a as the EndToEndId.
func (f *firm) importUnrelatedPayment(a attempt) answer {
	a.number = fundingNumber
	return f.importFile(&a, f.formatTransaction(&a, a.reference, "<TxId>"+a.otherTransactionID+"</TxId>"))
}

func (f *firm) formatBothReferences(a *attempt) string {
	if a.role == roleUETR {
		return f.formatMessage(a, a.otherTransactionID, a.reference)
	}
	return f.formatMessage(a, a.reference, a.otherUETR)
}

func (f *firm) importTransactionID(a *attempt) answer {
	return f.importFile(a, f.formatMessage(a, a.reference, ""))
}

func (f *firm) importBothReferences(a *attempt) answer {
	return f.importFile(a, f.formatBothReferences(a))
}

var statusPattern = regexp.MustCompile(`"status": *"(settled|failed|held|unknown)"`)

// readStatuses returns the state that all payments in a JSON text have, or else stateUnknown.
func readStatuses(text string) answer {
	matches := statusPattern.FindAllStringSubmatch(text, -1)
	for _, match := range matches {
		if match[1] != matches[0][1] || match[1] == "held" {
			return answer{stateUnknown, text}
		}
	}
	if len(matches) == 0 {
		return answer{stateUnknown, text}
	}
	return answer{matches[0][1], text}
}

func (f *firm) callGateway(method, path, mediaType, body string) answer {
	request, err := http.NewRequestWithContext(f.t.Context(), method, f.gateway.GetURL()+path, strings.NewReader(body))
	if !assert.NoError(f.t, err) {
		return answer{state: stateUnknown}
	}
	request.Header.Set("Authorization", "Bearer "+f.gateway.Token)
	request.Header.Set("Content-Type", mediaType)
	request.Header.Set("Accept", "application/json")
	response, err := http.DefaultClient.Do(request)
	if !assert.NoError(f.t, err) {
		return answer{state: stateUnknown}
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	assert.NoError(f.t, err)
	return readStatuses(string(text))
}

// formatQuery does not let the gateway wait for the end of a hold, which nobody answers.
func (a *attempt) formatQuery() string {
	if a.followsHold {
		return "?receipts=false&wait=1s"
	}
	return "?receipts=false&wait=60s"
}

func (f *firm) putJSON(a *attempt) answer {
	return f.callGateway(http.MethodPut, "/v1/payments/"+url.PathEscape(a.reference)+a.formatQuery(), "application/json",
		fmt.Sprintf(`{"created_at": %q, "debit_account": %q, "credit_account": %q, "amount": %q, "currency": "EUR"}`,
			a.formatTime(), formatDebitAccount(a.number), creditAccount, amountText))
}

func (f *firm) postXML(a *attempt) answer {
	return f.callGateway(http.MethodPost, "/v1/messages"+a.formatQuery(), "application/xml", f.formatBothReferences(a))
}

// buildOperation returns the operation of an SDK, without its key.
func (a *attempt) buildOperation() client.Operation {
	operation := client.NewTransfer(formatDebitAccount(a.number), creditAccount, amount, "EUR")
	if a.outcome == outcomeCancelled {
		operation = client.Operation{Kind: client.KindCancel}
	}
	operation.ID, operation.CreatedAtMs = a.reference, a.createdAt.UnixMilli()
	if a.role == roleKey {
		operation.ID = a.generatedID
	}
	return operation
}

// convertOutcome takes the outcome in a receipt. A conflict or a duplicate only names another operation.
func convertOutcome(outcome string, err error) answer {
	state := map[string]string{"settled": stateSettled, "rejected": stateFailed, "cancelled": stateFailed}[outcome]
	return answer{cmp.Or(state, stateUnknown), fmt.Sprint(outcome, " ", err)}
}

func (f *firm) submitWithGo(a *attempt) answer {
	config := f.network.GetClientConfig(0)
	config.AcceptsIncompleteHistory = false
	if a.hasEmptyHistory {
		config.IDHistory = func(client.LookupKey) (int64, error) { return 0, nil }
	}
	for _, path := range f.profile.EncryptionKeyFiles {
		key, err := client.ReadKey(path)
		assert.NoError(f.t, err)
		config.EncryptionKeys = append(config.EncryptionKeys, key)
	}
	payer, err := client.New(config)
	if !assert.NoError(f.t, err) {
		return convertOutcome("", err)
	}
	defer payer.Close()
	operation := a.buildOperation()
	if a.role == roleKey {
		operation.Keys[0], err = payer.DeriveReferenceKey(f.t.Context(), a.reference)
		assert.NoError(f.t, err)
	}
	receipt, err := payer.Submit(f.t.Context(), operation)
	if err != nil {
		return convertOutcome("", err)
	}
	return convertOutcome(receipt.Result.Outcome.String(), nil)
}

func (f *firm) submitWithTypeScript(a *attempt) answer {
	operation := a.buildOperation()
	request := map[string]any{
		"GenesisFile": f.profile.GenesisFile, "Signer": payerName, "KeyFile": f.profile.KeyFile,
		"EncryptionKeyFiles": f.profile.EncryptionKeyFiles, "Endpoints": f.profile.Endpoints,
		"HasEmptyHistory": a.hasEmptyHistory, "Kind": operation.Kind.String(), "ID": operation.ID,
		"CreatedAtMs": operation.CreatedAtMs, "Debit": operation.Debit, "Credit": operation.Credit, "Amount": amount,
	}
	if a.role == roleKey {
		request["Reference"] = a.reference
	}
	encoded, err := json.Marshal(request)
	assert.NoError(f.t, err)
	output, err := devnettest.RunProgram(f.t, "node", "testdata/send.mjs", f.typeScriptModule, string(encoded))
	return convertOutcome(strings.TrimSpace(output), err)
}

const pacs028Format = `<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.028.001.03"><FIToFIPmtStsReq>
<GrpHdr><MsgId>request</MsgId><CreDtTm>%s</CreDtTm></GrpHdr><TxInf><%[2]s>%[3]s</%[2]s>
<OrgnlTxRef><IntrBkSttlmDt>%[4]s</IntrBkSttlmDt></OrgnlTxRef></TxInf></FIToFIPmtStsReq></Document>`

// requestStatus sends a pacs.028 with the UETR or the TxId that a statement shows for the reference of a.
func (f *firm) requestStatus(a *attempt) answer {
	name, text := "OrgnlUETR", ""
	if uetr, transactionID := identity.DeriveReferences(a.reference); uetr != "" {
		text = uetr
	} else {
		name, text = "OrgnlTxId", transactionID
	}
	result := f.callGateway(http.MethodPost, "/v1/status-requests", "application/xml",
		fmt.Sprintf(pacs028Format, a.formatTime(), name, text, f.settlementDate))
	assert.Contains(f.t, result.text, "<TxSts>")
	if strings.Contains(result.text, "<TxSts>ACSC<") {
		result.state = stateSettled
	} else if strings.Contains(result.text, "<TxSts>RJCT<") {
		result.state = stateFailed
	}
	return result
}

// askForState records the answer of each interface that looks up the reference of a. The cancel is last.
func (f *firm) askForState(a *attempt, recordAnswer func(name string, result answer)) {
	recordAnswer("status", f.runOperation("status", a.reference))
	output, err := f.runCommand("find", a.reference, "--json")
	recordAnswer("find", readStatuses(fmt.Sprint(output, err)))
	recordAnswer("gateway search", f.callGateway(http.MethodGet,
		"/v1/payments?receipts=false&reference="+url.QueryEscape(a.reference), "", ""))
	recordAnswer("pacs.028", f.requestStatus(a))
	recordAnswer("cancel", f.runOperation("cancel", a.reference, "--created-at", a.formatTime()))
}
