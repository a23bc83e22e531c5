package importer

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
)

const possibleDuplicateText = "conflict possible_duplicate"

func startFixtureWithRules(t *testing.T, rules chain.IdentifierRules) *fixture {
	f := startXMLFixture(t)
	f.options.IdentifierRules = rules
	return f
}

func (f *fixture) buildDatedPayment(identifiers string, age time.Duration) string {
	date := f.getTime().Add(-age).UTC().Format(time.DateOnly)
	return buildCreditTransfer(f.getTime().Add(-time.Minute).UTC(), identifiers,
		"<IntrBkSttlmDt>"+date+"</IntrBkSttlmDt>")
}

func TestPaidTransactionIDIsNeverPaidAgain(t *testing.T) {
	for _, row := range []struct {
		name, firstUETR, oldText, newText string
		delay                             time.Duration
	}{
		{"corrected remittance text", firstUETR, "Fee", "Fees", 0},
		{"corrected amount", firstUETR, "0.25", "0.26", 0},
		{"added UETR and corrected EndToEndId", "", "customer-a", "customer-b", 0},
		{"added UETR and corrected text after six days", "", "Fee", "Fees", 6*day + time.Hour},
		{"new export after six days", firstUETR, "", "", 6*day + time.Hour},
		{"corrected amount after the ID retention", firstUETR, "0.25", "0.26", month},
	} {
		t.Run(row.name, func(t *testing.T) {
			t.Parallel()
			f := startFixtureWithRules(t, 0)
			first := buildCreditTransfer(f.getTime().Add(-time.Minute), transactionID+row.firstUETR, "")
			require.Equal(t, "settled", f.importText(first))
			f.passTime(row.delay)
			second := buildCreditTransfer(f.getTime().Add(-time.Minute), transactionID+secondUETR, "")
			second = strings.Replace(second, row.oldText, row.newText, 1)
			for _, f.options.IsAtomic = range []bool{false, true, false} {
				require.Equal(t, possibleDuplicateText, f.importText(second))
				f.moveToAnotherMachine()
			}
			require.Empty(t, f.prepareText(second))
			require.Equal(t, "settled earlier", f.importText(first))
			f.requireCredited(25)
		})
	}
}

func TestPreparedPaymentIsRefusedOnceItsTransactionIDIsPaid(t *testing.T) {
	f := startFixtureWithRules(t, chain.TxIDIsUniquePerDate)
	sameDate := f.prepareText(f.buildDatedPayment(transactionID+firstUETR, day))
	f.moveToAnotherMachine()
	otherDate := f.prepareText(f.buildDatedPayment(transactionID+firstUETR, 2*day))
	f.moveToAnotherMachine()
	corrected := strings.Replace(f.buildDatedPayment(transactionID+secondUETR, day), "0.25", "0.26", 1)
	require.Equal(t, "settled", f.importText(corrected))
	require.ErrorContains(t, f.checkPrepared(sameDate), "has the TxId of the payment in block")
	require.NoError(t, f.checkPrepared(otherDate))
}

func TestTransactionIDThatIsUniquePerDateRecursOnlyOnAnotherDate(t *testing.T) {
	f := startFixtureWithRules(t, chain.TxIDIsUniquePerDate)
	require.Equal(t, "settled", f.importText(f.buildDatedPayment(transactionID+firstUETR, 2*day)))
	buildSecond := func(age time.Duration) string {
		return strings.Replace(f.buildDatedPayment(transactionID+secondUETR, age), "Fee", "Rent", 1)
	}
	require.Equal(t, possibleDuplicateText, f.importText(buildSecond(2*day)))
	nextDay := buildSecond(day)
	require.Equal(t, "settled", f.importText(nextDay))
	f.options.IdentifierRules = 0 // A payment keeps its own result under a stricter scope.
	require.Equal(t, "settled earlier", f.importText(nextDay))
	f.requireCredited(50)
}

func TestHoldReservesItsTransactionIDUntilItIsReleased(t *testing.T) {
	f := startFixtureWithRules(t, 0)
	f.options.IsHeld = true
	require.Equal(t, "held", f.importText(f.buildPayment("a", transactionID+firstUETR, "1")))
	f.options.IsHeld = false
	second := f.buildPayment("a", transactionID+secondUETR, "2")
	require.Equal(t, possibleDuplicateText, f.importText(second))
	f.passTime(2 * time.Hour)
	require.Equal(t, "settled", f.importText(second))
	f.requireCredited(200)
}

// TestRandomImportsPayEachTransactionIDOnce has sequential imports on two machines, over more than the ID retention.
func TestRandomImportsPayEachTransactionIDOnce(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			f := startFixtureWithRules(t, 0)
			machines := []string{f.machine, t.TempDir()}
			paidCents := make(map[int]int)
			totalCents := 0
			for range 12 {
				counter := random.IntN(3)
				identifiers := fmt.Sprintf("<TxId>%d</TxId>", counter+1)
				if number := random.IntN(8); number > 0 {
					identifiers += strings.Replace(firstUETR, "2a1b", fmt.Sprint("2a1", number), 1)
				}
				euros := 1 + random.IntN(2)
				f.machine = machines[random.IntN(2)]
				f.options.IsAtomic = random.IntN(4) == 0
				text := f.buildPayment(fmt.Sprint("customer-", random.IntN(2)), identifiers, fmt.Sprint(euros))
				if f.importText(text) == "settled" {
					require.NotContains(t, paidCents, counter)
					paidCents[counter] = 100 * euros
					totalCents += 100 * euros
				}
				f.passTime(time.Duration(random.IntN(3)) * 4 * day)
			}
			require.NotZero(t, totalCents)
			f.requireCredited(totalCents)
		})
	}
}

// Expected: only one of them is paid. A precondition covers only a TxId with the same amount.
func TestKnownIssueConcurrentImportsPayOneTransactionIDWithTwoAmounts(t *testing.T) {
	f := startFixtureWithRules(t, 0)
	validated := f.validate(f.buildPayment("a", transactionID+firstUETR, "1"))
	f.moveToAnotherMachine()
	require.Equal(t, "settled", f.importText(f.buildPayment("a", transactionID+secondUETR, "2")))
	f.submit(t.Context(), validated)
	f.requireCredited(300)
}
