package compatibility

import (
	"fmt"
	"os"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

// returnFormat is a pacs.004 message for one cent. It takes the creation time, the RtrId and a reference element.
const returnFormat = `<PmtRtr><GrpHdr><MsgId>%[2]s</MsgId><CreDtTm>%[1]s</CreDtTm><NbOfTxs>1</NbOfTxs></GrpHdr>
<TxInf><RtrId>%[2]s</RtrId>%[3]s<RtrdIntrBkSttlmAmt Ccy="EUR">0.01</RtrdIntrBkSttlmAmt>
<InstgAgt><FinInstnId><BICFI>PAYEFRPP</BICFI></FinInstnId></InstgAgt>
<InstdAgt><FinInstnId><BICFI>PAYRDEFF</BICFI></FinInstnId></InstdAgt></TxInf></PmtRtr>
`

// The previous program writes the indexes and import journals, in their default locations.
func TestImportsOfProtocolV2AreNotPaidAgainAfterTheUpgrade(t *testing.T) {
	t.Parallel()
	u := startUpgrade(t, "0.2.0")
	payee := u.Members[2]
	now := time.Now().Format(time.RFC3339)
	writeFile := func(name, content string) (path string) {
		require.NoError(t, os.WriteFile(u.getPath(name), []byte(content), 0o600))
		return u.getPath(name)
	}
	agentsPath := writeFile("agents.csv", agentsText)
	payment := fmt.Sprintf(paymentFormat, now)
	paymentPath := writeFile("payment.xml", payment)
	uetrElement := regexp.MustCompile("<UETR>.*</UETR>")
	copyPath := writeFile("copy.xml", uetrElement.ReplaceAllString(payment, ""))
	holdsPath := writeFile("holds.csv", "id,created_at,debit_account,credit_account,amount,currency\n"+
		"first,"+now+",firm-000/EUR,firm-002/EUR,1,EUR\nsecond,"+now+",firm-000/EUR,firm-002/EUR,2,EUR\n")
	writeReturn := func(id, reference string) (path string) {
		return writeFile(id+".xml", fmt.Sprintf(returnFormat, now, id, reference))
	}
	// importFile returns the output whatever the exit status, which is 3 while a hold is open.
	importFile := func(p program, member *devnet.Member, arguments ...string) string {
		output, err := devnettest.RunProgram(t, p.path,
			append([]string{"import", "--agents", agentsPath, "--profile", member.GetProfilePath()}, arguments...)...)
		return fmt.Sprint(output, err)
	}
	const settled, settledEarlier = `settled +1\n<nil>`, `settled +1\n +of these, earlier +1\n`
	returnPath := writeReturn("earlier", "<OrgnlUETR>0b9f2d4e-1c3a-4e5f-8a7b-6c5d4e3f2a1b</OrgnlUETR>")
	require.Regexp(t, settled, importFile(u.previous, u.payer, paymentPath))
	require.Regexp(t, `held +2\n`, importFile(u.previous, u.payer, holdsPath, "--hold"))
	require.Regexp(t, settled, importFile(u.previous, payee, returnPath))
	u.previous.runAs(u.payer, "index")
	u.previous.runAs(payee, "index")

	checkImports := func(stage string, acceptedCount int) {
		require.Regexp(t, settledEarlier, importFile(u.current, u.payer, copyPath), stage)
		require.Regexp(t, settledEarlier, importFile(u.current, u.payer, paymentPath), stage)
		require.Regexp(t, settledEarlier, importFile(u.current, payee, returnPath), stage)
		require.Contains(t, u.current.runAs(payee, "holds"), stage)
		u.current.runAs(payee, "accept", firmName, stage)
		require.Regexp(t, fmt.Sprintf(`settled +%d\n`, acceptedCount), importFile(u.current, u.payer, holdsPath), stage)
		require.Regexp(t, settled, importFile(u.current, payee, writeReturn(stage, "<OrgnlTxId>wages</OrgnlTxId>")))
		u.current.runAs(u.payer, "index", "--verify")
	}
	for _, validator := range u.Validators { // All together, which any earlier release allows.
		require.NoError(t, validator.Stop())
		validator.SetBinary(u.current.path)
	}
	require.NoError(t, u.StartAll(devnettest.NewContext(t)))
	u.activateLatestProtocol(idleActivationDelay)
	checkImports("first", 1)
	checkImports("second", 2)
	require.Contains(t, u.current.runAs(u.payer, "account", "show", "firm-000/EUR"), "999996.78")
}
