package cli

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/backoffice/iso20022/iso20022test"
	"github.com/wickerline/wickerline/internal/cli/exit"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

// creditTransferFormat is a transaction of one cent. It takes a number and a UETR.
const creditTransferFormat = `<CdtTrfTxInf><PmtId><EndToEndId>order-%[1]d</EndToEndId><TxId>tx-%[1]d</TxId>` +
	`<UETR>%[2]s</UETR></PmtId><IntrBkSttlmAmt Ccy="EUR">0.01</IntrBkSttlmAmt><ChrgBr>SLEV</ChrgBr>
<Dbtr><Nm>Debtor %[1]d</Nm></Dbtr><DbtrAcct><Id><IBAN>DE00%018[1]d</IBAN></Id></DbtrAcct>
<DbtrAgt><FinInstnId><BICFI>PAYRDEFF</BICFI></FinInstnId></DbtrAgt>
<CdtrAgt><FinInstnId><BICFI>PAYEFRPP</BICFI></FinInstnId></CdtrAgt>
<Cdtr><Nm>Creditor %[1]d</Nm></Cdtr><CdtrAcct><Id><IBAN>FR00%023[1]d</IBAN></Id></CdtrAcct>
<RmtInf><Ustrd>Invoice %[1]d</Ustrd></RmtInf></CdtTrfTxInf>
`

// writeCreditTransfers writes a pacs.008 file of payments from firm-000 to firm-001, and its agent file.
func writeCreditTransfers(t testing.TB, transactionCount int) (path, agentsPath string) {
	path = filepath.Join(t.TempDir(), "payments.xml")
	agentsPath = path + ".agents"
	file, err := os.Create(path)
	require.NoError(t, err)
	writer := bufio.NewWriter(file)
	fmt.Fprintf(writer, `<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"><FIToFICstmrCdtTrf><GrpHdr>`+
		"<MsgId>m</MsgId><CreDtTm>%s</CreDtTm><NbOfTxs>%d</NbOfTxs></GrpHdr>\n", time.Now().Format(time.RFC3339),
		transactionCount)
	for number := range transactionCount {
		fmt.Fprintf(writer, creditTransferFormat, number, uuid.NewString())
	}
	fmt.Fprintln(writer, "</FIToFICstmrCdtTrf></Document>")
	agents := "agent,currency,account\nPAYRDEFF,EUR,firm-000/EUR\nPAYEFRPP,EUR,firm-001/EUR\n"
	require.NoError(t, errors.Join(writer.Flush(), file.Close(), os.WriteFile(agentsPath, []byte(agents), 0o600)))
	return path, agentsPath
}

func TestPayeeScreensAPreparedFileOfHoldsByFile(t *testing.T) {
	t.Parallel()
	const transactionCount = 1200 // More than a group can have.
	network := devnettest.Start(t, devnet.Options{})
	payer := network.Members[0].GetProfilePath()
	payee := network.Members[1].GetProfilePath()
	path, agentsPath := writeCreditTransfers(t, transactionCount)
	readFile := func(path string) string {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		return string(data)
	}
	requireCommand(t, "import", path, "--agents", agentsPath, "--hold", "--prepare", path+".json", "--profile", payer)
	requireCommand(t, "prepared", "approve", path+".json", "--profile", payer)
	requireCommand(t, "prepared", "submit", path+".json", "--profile", payer)
	requireCommand(t, "hold", "firm-000/EUR", "firm-001/EUR", "0.01", "EUR", "--memo", "=1", "--detail",
		"Dbtr/Planet=Mars", "--detail", "CdtTrfTxInf/InstrId=hold-1-1", "--profile", payer)
	require.Contains(t, requireCommand(t, "holds", "--profile", payee), ",order-7,Debtor 7,Creditor 7")
	require.Equal(t, transactionCount+1,
		strings.Count(requireCommand(t, "holds", "--outgoing", "--profile", payer), "\nhold-"))

	requireCommand(t, "holds", "--output", path+".holds.xml", "--profile", payee)
	holds := readFile(path + ".holds.xml")
	iso20022test.CheckSchema(t, "pacs.008.001.08", []byte(holds))
	require.Contains(t, holds, "<Planet>Mars</Planet>")
	answers := `<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.002.001.10"><FIToFIPmtStsRpt><GrpHdr>` +
		"<MsgId>a</MsgId><CreDtTm>2027-01-06T09:30:00Z</CreDtTm></GrpHdr>"
	references := regexp.MustCompile(`<InstrId>(.*?)</InstrId>(?:<EndToEndId>(.*?)</EndToEndId>)?`)
	for _, match := range references.FindAllStringSubmatch(holds, -1) {
		status := "<TxSts>ACCP</TxSts>"
		if match[2] == "order-7" {
			status = "<TxSts>RJCT</TxSts><StsRsnInf><Rsn><Cd>AC04</Cd></Rsn><AddtlInf>Closed</AddtlInf></StsRsnInf>"
		}
		answers += "<TxInfAndSts><OrgnlInstrId>" + match[1] + "</OrgnlInstrId>" + status + "</TxInfAndSts>\n"
	}
	require.NoError(t, os.WriteFile(path+".answers", []byte(answers+"</FIToFIPmtStsRpt></Document>"), 0o600))
	for range 2 {
		requireCommand(t, "import", path+".answers", "--profile", payee)
	}
	require.NotContains(t, requireCommand(t, "holds", "--profile", payee), "\nhold-")
	require.Equal(t, transactionCount, getPaidCents(t, devnettest.NewClient(t, network, 0)))

	_, exitCode := runClientCommand(t, payer, "import", path, "--agents", agentsPath, "--results", path+".results.xml")
	require.Equal(t, exit.NotSettled, exitCode)
	results := readFile(path + ".results.xml")
	iso20022test.CheckSchema(t, "pacs.002.001.10", []byte(results))
	require.Equal(t, transactionCount-1, strings.Count(results, "ACSC"))
	require.Regexp(t, "order-7<.*RJCT.*<Cd>AC04</Cd>.*<AddtlInf>Closed<", results)
}
