package importer

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/server/api/apitest"
)

func setCustomer(elements []chain.Element, customer string) {
	for index, element := range elements {
		if element.Name == "EndToEndId" {
			elements[index].Text = customer
		}
		setCustomer(element.Children, customer)
	}
}

// findCustomersWithEqualOffset returns two EndToEndIds that give the payment of text one public creation time.
func (f *fixture) findCustomersWithEqualOffset(text string) [2]string {
	instructions, err := f.validate(text).listInstructions()
	require.NoError(f.t, err)
	f.moveToAnotherMachine() // A valid file that is not submitted holds the journal's lock until the test ends.
	payment := instructions[0]
	customersByTime := map[int64]string{}
	for index := range 60_001 {
		customer := fmt.Sprint("customer-", index)
		setCustomer(payment.Operation.Details.Elements, customer)
		publicAtMs := payment.computeIdentity().PublicAtMs
		if earlier, exists := customersByTime[publicAtMs]; exists {
			return [2]string{earlier, customer}
		}
		customersByTime[publicAtMs] = customer
	}
	require.FailNow(f.t, "60,001 customers have distinct offsets")
	return [2]string{}
}

// Expected: the second customer's payment is a possible duplicate on every machine. Both payments are one operation,
// byte for byte, so only the journal of the first distinguishes them.
func TestKnownIssuePublicPaymentsWithAnEqualTimeOffsetShareOneResult(t *testing.T) {
	f := startXMLFixtureWith(t, apitest.Options{ProtocolVersion: chain.ProtocolV1})
	f.publishMemos()
	text := buildCreditTransfer(time.Now(), transactionID, "")
	customers := f.findCustomersWithEqualOffset(text)
	require.Equal(t, "settled", f.importText(strings.Replace(text, "customer-a", customers[0], 1)))
	second := strings.Replace(text, "customer-a", customers[1], 1)
	require.Equal(t, "conflict possible_duplicate", f.importText(second))
	f.moveToAnotherMachine()
	require.Equal(t, "settled earlier", f.importText(second))
	f.requireCredited(25)
}
