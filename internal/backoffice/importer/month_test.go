package importer

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
)

// TestOrdinaryMonthNeedsNoOverride imports a file on every third day, on two machines in turn. Its TxIds restart at 1,
// and its amounts never change.
func TestOrdinaryMonthNeedsNoOverride(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixture(t)
		f.declareRules(chain.TxIDMayRepeat)
		machines := []string{f.machine, t.TempDir()}
		buildCounted := func(counter int, reference string) string {
			identifiers := fmt.Sprintf("<TxId>%d</TxId><UETR>%s</UETR>", counter, uuid.New())
			return strings.Replace(buildTransaction(identifiers, ""), "customer-a", reference, 1)
		}
		var expectedCredit int
		for fileNumber := range 11 {
			f.machine = machines[fileNumber%2]
			transactions := []string{
				buildCounted(1, fmt.Sprint("invoice-", fileNumber)), buildCounted(2, fmt.Sprint("fee-", fileNumber)),
			}
			if fileNumber%10 == 0 {
				transactions = append(transactions, buildCounted(3, "rent"))
			}
			text := buildMessage("FIToFICstmrCdtTrf", f.GetTime().Add(-time.Minute), transactions...)
			f.options.IsAtomic = fileNumber%3 == 0
			if fileNumber%4 == 0 {
				operations := f.prepareText(text)
				require.NoError(t, f.checkPrepared(operations))
				for _, operation := range operations {
					require.Equal(t, client.OutcomeSettled, f.commitOperation(0, operation).Outcome)
				}
			}
			require.Equal(t, len(transactions), strings.Count(f.importText(text), "settled"))
			f.machine = machines[1-fileNumber%2]
			require.Equal(t, len(transactions), strings.Count(f.importText(text), "settled earlier"))
			expectedCredit += 25 * len(transactions)

			f.options.IsAtomic = false
			reference := fmt.Sprint("corrected-", fileNumber)
			for _, attempt := range [][2]string{{"20000", "rejected insufficient_funds"}, {"0.25", "settled"}} {
				identifiers := fmt.Sprintf("<TxId>4</TxId><UETR>%s</UETR>", uuid.New())
				require.Equal(t, attempt[1], f.importText(f.buildPayment(reference, identifiers, attempt[0])))
			}
			f.useClient(1, nil)
			references := fmt.Sprintf("<OrgnlEndToEndId>%s</OrgnlEndToEndId>", reference)
			require.Equal(t, "settled", f.importText(buildReturn(f.GetTime().Add(-time.Minute), references, "0.25")))
			f.passTime(3 * day)
		}
		f.requireCredited(expectedCredit)
	})
}
