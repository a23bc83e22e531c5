package statements

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/backoffice/iso20022/iso20022test"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

const creditTransfer = `<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"><FIToFICstmrCdtTrf>
<GrpHdr><MsgId>MSG-7</MsgId><CreDtTm>NOW</CreDtTm><NbOfTxs>1</NbOfTxs>
  <SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>
<CdtTrfTxInf>
  <PmtId><EndToEndId>ORDER-4711</EndToEndId><TxId>TX-1</TxId><UETR>0b9f2d4e-1c3a-4e5f-8a7b-6c5d4e3f2a1b</UETR></PmtId>
  <IntrBkSttlmAmt Ccy="EUR">1234.50</IntrBkSttlmAmt><ChrgBr>SLEV</ChrgBr>
  <Dbtr><Nm>Müller &amp; Söhne</Nm></Dbtr>
  <DbtrAcct><Id><IBAN>DE89370400440532013000</IBAN></Id></DbtrAcct>
  <DbtrAgt><FinInstnId><BICFI>PAYRDEFF</BICFI></FinInstnId></DbtrAgt>
  <CdtrAgt><FinInstnId><BICFI>PAYEFRPP</BICFI></FinInstnId></CdtrAgt>
  <Cdtr><Nm>Atelier Lefèvre</Nm><PstlAdr><Ctry>FR</Ctry><AdrLine>3 rue Haute</AdrLine></PstlAdr></Cdtr>
  <CdtrAcct><Id><IBAN>FR7630006000011234567890189</IBAN></Id></CdtrAcct>
  <RmtInf><Ustrd>Thank you</Ustrd><Strd><RfrdDocInf><Nb>INV-7001</Nb></RfrdDocInf>
    <CdtrRefInf><Ref>RF18539007547034</Ref></CdtrRefInf></Strd></RmtInf>
</CdtTrfTxInf></FIToFICstmrCdtTrf></Document>`

// requireValues checks the values at paths such as "entries.0.amount" in a JSON document.
func requireValues(t *testing.T, document []byte, expected map[string]any) {
	for path, expectedValue := range expected {
		var value any
		require.NoError(t, json.Unmarshal(document, &value))
		for step := range strings.SplitSeq(path, ".") {
			if index, err := strconv.Atoi(step); err == nil {
				value = value.([]any)[index]
			} else {
				require.IsType(t, map[string]any{}, value, path)
				value = value.(map[string]any)[step]
			}
		}
		require.EqualValues(t, expectedValue, value, path)
	}
}

func TestThirdPartyParsersReadThePartiesAndReferencesOfAnImport(t *testing.T) {
	if _, err := os.Stat("node_modules"); err != nil {
		t.Skip("run `npm ci` in test/e2e/statements first")
	}
	network, directory := devnettest.Start(t, devnet.Options{}), t.TempDir()
	runAs := func(firmIndex int, arguments ...string) string {
		output, err := devnettest.RunCommand(t,
			append(arguments, "--profile", network.Members[firmIndex].GetProfilePath())...)
		require.NoError(t, err)
		return output
	}
	writeFile := func(name, content string) string {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
		return filepath.Join(directory, name)
	}
	agents := writeFile("agents.csv", "agent,currency,account\nPAYRDEFF,EUR,firm-000/EUR\nPAYEFRPP,EUR,firm-001/EUR\n")
	runAs(0, "import", writeFile("in.xml", strings.Replace(creditTransfer, "NOW", time.Now().Format(time.RFC3339), 1)),
		"--agents", agents)
	readStatement := func(version string) []byte {
		path := filepath.Join(directory, version+".xml")
		runAs(1, "statement", "firm-001/EUR", "--output", path, "--camt-version", version)
		document, err := os.ReadFile(path)
		require.NoError(t, err)
		iso20022test.CheckSchema(t, "camt.053.001."+version, document)
		parsed, err := exec.CommandContext(t.Context(), "node", "read_statement.js", path).CombinedOutput()
		require.NoError(t, err, string(parsed))
		return parsed
	}

	// camt-parser follows version 08, and reads only the creditor of the two parties.
	const camtDetails, isoDetails = "camtParser.transactions.0.details.0.", "iso20022.entries.0.transactions.0."
	inBothVersions := map[string]any{
		"camtParser.account.name": "firm-001/EUR", "camtParser.account.owner.name": "firm-001",
		"iso20022.account.accountNumber": "firm-001/EUR", "iso20022.entries.0.amount": 123450,
		camtDetails + "references.endToEndId": "ORDER-4711",
		camtDetails +
			"relatedParties.creditorAccount.iban": "FR7630006000011234567890189",
		camtDetails + "remittanceInformation.structured.creditorReferenceInformation.reference": "RF18539007547034",
		isoDetails + "messageId":             "MSG-7",
		isoDetails + "remittanceInformation": "Thank you",
		isoDetails + "debtor.account.iban":   "DE89370400440532013000",
		isoDetails + "creditor.account.iban": "FR7630006000011234567890189",
	}
	version8 := readStatement("08")
	requireValues(t, version8, inBothVersions)
	requireValues(t, version8, map[string]any{
		camtDetails + "relatedParties.creditor.name":                        "Atelier Lefèvre",
		camtDetails + "relatedParties.creditor.postalAddress.addressLine.0": "3 rue Haute",
	})
	// iso20022.js looks for names and BICs where version 02 has them.
	version2 := readStatement("02")
	requireValues(t, version2, inBothVersions)
	requireValues(t, version2, map[string]any{
		isoDetails + "debtor.name": "Müller & Söhne", isoDetails + "creditor.name": "Atelier Lefèvre",
		isoDetails + "debtor.agent.bic": "PAYRDEFF",
	})

	require.Contains(t, runAs(1, "history", "firm-001/EUR", "--json"), "INV-7001")
	seenByThirdFirm := runAs(2, "history", "firm-001/EUR", "--firm", "firm-001", "--json")
	requireValues(t, []byte(seenByThirdFirm), map[string]any{
		"entries.0.amount": "1234.50", "entries.0.details_unreadable": true,
	})
	require.NotRegexp(t, "Thank you|INV-7001|ORDER-4711|Atelier", seenByThirdFirm)
}
