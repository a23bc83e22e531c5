package importer

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/client"
)

func TestOldFileKeepsItsResultAfterALaterExport(t *testing.T) {
	for amount, expected := range map[string]string{"1": "settled", "20000": "rejected insufficient_funds"} {
		runForEachProtocol(t, expected, func(f *fixture) {
			first := f.buildPayment("a", transactionID+firstUETR, amount)
			require.Equal(f.t, expected, f.importText(first))
			f.passTime(5 * day)
			f.moveToAnotherMachine()
			require.Equal(f.t, expected+" earlier", f.importText(f.buildPayment("a", transactionID+firstUETR, amount)))
			f.passTime(5 * day)
			require.Equal(f.t, expected+" earlier", f.importText(first))
		})
	}
}

func TestPublicRejectionIsFinalAfterAnotherCustomerUsesItsTransactionID(t *testing.T) {
	for _, isHeld := range []bool{false, true} {
		runForEachProtocol(t, fmt.Sprint("held ", isHeld), func(f *fixture) {
			f.publishMemos()
			f.options.IsHeld = true
			first := f.buildPayment("a", transactionID+firstUETR, "1")
			require.Equal(f.t, "held", f.importText(first))
			f.rejectHold(firstUETRText)
			f.publishMemos()
			f.options.IsHeld = isHeld
			require.Regexp(f.t, "^(settled|held)$", f.importText(changeMemo(f.buildPayment("b", transactionID, "1"))))
			for range 2 {
				require.Equal(f.t, "rejected hold_released earlier", f.importText(first))
				f.moveToAnotherMachine()
			}
		})
	}
}

func TestPublicMemoIsRefusedForAReturnWithParties(t *testing.T) {
	f := startXMLFixture(t)
	require.Equal(t, "settled", f.importText(f.buildPayment("a", transactionID, "1")))
	f.useClient(1, func(config *client.Config) { config.PublicMemos = true })
	text := buildReturn(f.getTime(), "<RtrId>r</RtrId><OrgnlTxId>1</OrgnlTxId>", "1")
	const parties = "<RtrChain><Dbtr><Pty><Nm>Ada</Nm></Pty></Dbtr><Cdtr><Pty><Nm>Bob</Nm></Pty></Cdtr></RtrChain>"
	require.Contains(t, f.importText(strings.Replace(text, "</TxInf>", parties+"</TxInf>", 1)), "has parties")
	require.Equal(t, "settled", f.importText(text))
}
