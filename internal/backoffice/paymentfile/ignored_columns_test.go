package paymentfile

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// readFurtherColumn reads one row for each of values, at noon UTC on 1 February 2027.
func readFurtherColumn(t *testing.T, name string, values ...string) *contents {
	text := strings.TrimSpace(csvHeader) + "," + name + "\n"
	for index, value := range values {
		text += fmt.Sprintf("%d%s,\"%s\"\n", index, plainRow, value)
	}
	return readText(t, text, Options{NowMs: time.Date(2027, 2, 1, 12, 0, 0, 0, time.UTC).UnixMilli(), TimeZone: time.UTC})
}

func TestFutureDateInAnyCommonFormIsRefused(t *testing.T) {
	for _, value := range []string{
		"20270301", "20270301T0900", "20270301090000", "01-Mar-27", "1 MAR 27", "01MAR2027", "01Mar27", "15/3/27",
		"3/15/27", "01.03.27", "Mar 1 2027", "Monday, March 1, 2027", "1st March 2027", "2027-Mar-01", "1. March 2027",
		"03/03/2027, 09:00",
	} {
		requireProblems(t, readFurtherColumn(t, "Termin", value), "line 2: the value")
	}
}

func TestColumnThatSaysOnlyWhenToPayHoldsOnlyPastTimes(t *testing.T) {
	for _, name := range []string{"when", "When to pay", "dateToSend", "date_to_be_run", "next_run_date", "submit_at"} {
		for _, value := range []string{
			"01/03/2027", "2027-02-02", "2027-02-01T18:00:00Z", "2027-02-01 18:00", "next Friday", "46447", "2/2/27",
		} {
			requireProblems(t, readFurtherColumn(t, name, value), "line 2: the value")
		}
		requireProblems(t, readFurtherColumn(t, name, "", "ASAP", "2027-02-01", "01/02/2027", "01-Feb-27", "20270131"))
	}
}

func TestFlagThatSaysNotToPayIsRefused(t *testing.T) {
	for name, values := range map[string][]string{
		"pay": {"no"}, "to_pay": {"N"}, "Pay? (Y/N)": {"Y", "N"}, "payNow": {"FALSE"}, "include_in_run": {"0"},
		"selected": {"x", ""}, "Send": {"", "yes"}, "release": {"later"}, "ignore": {"x"}, "payment_hold": {"Y"},
		"Don't pay": {"1"}, "is_deleted": {"true"}, "note": {"Paid"},
	} {
		requireProblems(t, readFurtherColumn(t, name, values...), "may say when or whether to pay")
	}
}

func TestActionThatSaysNotToPayIsRefused(t *testing.T) {
	for _, name := range []string{"action", "Action Code", "paymentAction", "operation_type", "INSTRUCTION", "decision"} {
		for _, value := range []string{"cancel", "CANCEL_PAYMENT", "Delete", "reject", "hold", "skip", "later"} {
			requireProblems(t, readFurtherColumn(t, name, "pay", value), "line 3: the value")
		}
		requireProblems(t, readFurtherColumn(t, name, "pay", "", "NEW", "create", "approve", "Delivery", "0"))
	}
	for _, name := range []string{"transaction", "action_on_timeout", "corporate_action"} {
		requireProblems(t, readFurtherColumn(t, name, "cancel"))
	}
}

func TestInflectedOrNegatedActionIsRefused(t *testing.T) {
	for name, values := range map[string][]string{
		"action":            {"deleted", "SKIPPED", "held", "Held for review", "revoked", "do not send", "don't pay"},
		"instruction":       {"not yet", "not before Monday", "next week"},
		"decision":          {"no", "N"},
		"approval_decision": {"refused"},
	} {
		for _, value := range values {
			requireProblems(t, readFurtherColumn(t, name, "pay", value), "line 3: the value")
		}
	}
}

func TestActionColumnWithoutACommandIsAccepted(t *testing.T) {
	for name, values := range map[string][]string{
		"instruction":     {"no", "do not call"},
		"operation_name":  {"Block trade", "Deferred salary"},
		"action_required": {"no"},
		"action_code":     {"N"},
	} {
		requireProblems(t, readFurtherColumn(t, name, values...))
	}
}

func TestAbsentApprovalOrDecisionIsRefused(t *testing.T) {
	for _, name := range []string{"approval_decision", "approval_action", "decision", "payment_decision"} {
		for _, value := range []string{"Not given", "Not provided", "not available"} {
			requireProblems(t, readFurtherColumn(t, name, "Given", value), "line 3: the value")
		}
	}
}

// Expected: these values are accepted, since they state no instruction.
func TestKnownIssueAbsentInstructionIsRefused(t *testing.T) {
	for _, value := range []string{"not provided", "Not applicable"} {
		requireProblems(t, readFurtherColumn(t, "instruction", "pay", value), "line 3: the value")
	}
}

func TestNegatedAdviceOrFeeIsAcceptedOnlyAsTheWholeValue(t *testing.T) {
	for _, value := range []string{
		"No payment advice", "No transfer fee", "Do not send remittance advice", "No import duty",
	} {
		requireProblems(t, readFurtherColumn(t, "instruction", value))
		requireProblems(t, readFurtherColumn(t, "instruction", "pay", value+" or payment"), "line 3: the value")
	}
}

func TestNeutralActionWithAnyFurtherCharacterIsRefused(t *testing.T) {
	for _, value := range []string{"No transfer fee", "BLOCK TRADE", "no import duty", "Don't send payment advice"} {
		requireProblems(t, readFurtherColumn(t, "instruction", value, " "+value+" "))
		for _, suffix := range []string{" (do not pay)", " [sanctions hit]", "?", " ❌"} {
			requireProblems(t, readFurtherColumn(t, "instruction", "pay", value+suffix), "line 3: the value")
		}
	}
	for _, value := range []string{"No payment; fees", "No transfer - fee", "(hold) No transfer fee", "Block: trade"} {
		requireProblems(t, readFurtherColumn(t, "instruction", "pay", value), "line 3: the value")
	}
}

// Expected: the row is refused, since under "decision" the value can be a command.
func TestKnownIssueBlockTradeIsAcceptedAsADecision(t *testing.T) {
	requireProblems(t, readFurtherColumn(t, "decision", "Block trade"))
}

func TestOrdinaryFurtherColumnsAreAccepted(t *testing.T) {
	for name, values := range map[string][]string{
		"credit_days": {"30"}, "processing_time_ms": {"12"}, "payment_timezone": {"CET"}, "instrument": {"Draft"},
		"freight": {"Paid"}, "pay": {"yes", "Y"}, "Pay": {"1234.50", ""}, "ignore": {"", "no"}, "send_email": {"no"},
		"urgent": {"no"}, "direct_debit": {"N"}, "invoice_no": {"20270301"}, "sort_code": {"20-03-27"},
		"Konto": {"20450301", "20-12-45"}, "credit_note_date": {"01/05/2027"}, "date": {"01/05/2027", "27-01-15"},
		"born": {"15-Mar-65"}, "card_expiry": {"01-Mar-27"}, "start_date": {"unknown"}, "payment_to": {"Acme"},
		"payment_from": {"Acme"}, "transfer from": {"Acme"}, "pay_from": {"Savings"}, "address": {"12 High 27"},
	} {
		actual := readFurtherColumn(t, name, values...)
		requireProblems(t, actual)
		require.Len(t, actual.payments, len(values), name)
	}
}

// Expected: these rows are refused, since their authors meant them to be paid later or not at all.
func TestKnownIssueInstructionInAnUnknownColumnAndFormIsIgnored(t *testing.T) {
	for name, value := range map[string]string{
		"zahlen": "nein", "note": "wait for the delivery", "Termin": "46447",
	} {
		require.Len(t, readFurtherColumn(t, name, value).payments, 1)
	}
}

func TestTimeColumnWithUnitRejectsFutureUnixTime(t *testing.T) {
	for _, name := range []string{
		"scheduled_time_ms", "execution_time_ms", "not_before_time_ms", "releaseTimeMillis", "pay_time_seconds",
		"execute_at_ms",
	} {
		for _, value := range []string{"1803859200000", "1803859200", "1.80386E+12"} { // 1 March 2027
			requireProblems(t, readFurtherColumn(t, name, value), "line 2: the value")
		}
		requireProblems(t, readFurtherColumn(t, name, "", "1798761600000", "1798761600")) // 1 January 2027
	}
	requireProblems(t, readFurtherColumn(t, "pay_after_seconds", "3600"), "line 2: the value")
}

func TestStatusNameColumnRejectsDraftAndPaid(t *testing.T) {
	for _, value := range []string{"Draft", "Paid"} {
		for _, name := range []string{"status_name", "payment_status_name", "stateName"} {
			requireProblems(t, readFurtherColumn(t, name, value), "line 2: the value")
		}
		requireProblems(t, readFurtherColumn(t, "last_name", value))
	}
}

func TestTimeColumnComparesTimeOfDay(t *testing.T) {
	for _, format := range []string{
		"20270201T%s5900Z", "20270201T%s59", "20270201%s5900", "01-Feb-27 %s:59", "Mon, 01 Feb 2027 %s:59:00 GMT",
		"01/02/2027, %s:59",
	} {
		requireProblems(t, readFurtherColumn(t, "when", fmt.Sprintf(format, "12")), "line 2: the value")
		requireProblems(t, readFurtherColumn(t, "when", fmt.Sprintf(format, "11")))
	}
	requireProblems(t, readFurtherColumn(t, "when", "01-Feb-27 11:00 EST"), "line 2: the value")
	requireProblems(t, readFurtherColumn(t, "when", "30-Jan-27 11:00 EST", "2027-02-01Z", "2027-02-01+01:00"))
}

func TestTimeColumnRejectsFutureUnixTimeInAnyUnit(t *testing.T) {
	for _, name := range []string{
		"execute_at_unix", "execute_at_us", "pay_at_epoch_ms", "pay_at_ns", "unix_send_at", "releaseEpochMicros",
		"valid_from_unixtime", "execute_ts", "execution_time_us",
	} {
		for _, fraction := range []string{"", "000", "000000", "000000000"} {
			requireProblems(t, readFurtherColumn(t, name, "1803859200"+fraction), "line 2: the value")
			requireProblems(t, readFurtherColumn(t, name, "0", "1798761600"+fraction))
		}
	}
	for name, value := range map[string]string{"payment_on_us": "Y", "epoch": "12", "created_ts": "1803859200"} {
		requireProblems(t, readFurtherColumn(t, name, value))
	}
}

func TestDurationIsAcceptedOnlyAsElapsedTime(t *testing.T) {
	for _, value := range []string{"86400", "120ms", "1.5 s", "1m30s"} {
		for _, name := range []string{
			"scheduled_time_seconds", "not_before_time_ms", "release_time_s", "scheduled_execution_time_s",
			"requested_execution_time_ms", "next_run_time_s", "DELAYEDPAYMENTTIMEMS", "earliest_settlement_time_s",
		} {
			requireProblems(t, readFurtherColumn(t, name, value), "line 2: the value")
		}
		for _, name := range []string{
			"processing_time_ms", "totalExecutionTimeSeconds", "PROCESSINGTIMEMS", "total_processing_time_ms",
			"avg_processing_time_ms", "bank_processing_time_ms", "run_time_ms", "request_processing_time_ms",
			"avg_send_time_ms",
		} {
			requireProblems(t, readFurtherColumn(t, name, value))
		}
	}
}

func TestColumnThatMayHoldADelayAcceptsOnlyShortDurations(t *testing.T) {
	for _, name := range []string{"execution_time_seconds", "executionTimeSeconds", "bank_settlement_time_secs"} {
		requireProblems(t, readFurtherColumn(t, name, "0", "5", "0.125", "120ms", "1,5 s", "800 Milliseconds"))
		for _, value := range []string{"6", "86400", "3,600", "3.600", "1m30s", "2 h", "6000 ms"} {
			requireProblems(t, readFurtherColumn(t, name, value), "line 2: the value")
		}
	}
	for _, name := range []string{"execution_time_ms", "transfer_time_millis", "PAYMENTTIMEMS"} {
		requireProblems(t, readFurtherColumn(t, name, "120", "5000", "1,200"))
		requireProblems(t, readFurtherColumn(t, name, "3600000"), "line 2: the value")
	}
}

func TestTimeColumnAppliesZoneName(t *testing.T) {
	for _, value := range []string{
		"2027-02-01 13:01 CET", "2027-02-01 02:01 HST", "2027-02-01 7:01 AM EST", "2027-02-01 07:01 GMT-5",
		"2027-02-01 00:01 Pacific/Pago_Pago", "2027-02-01 1:00 PM", "2027-02-01 1:00PM",
	} {
		requireProblems(t, readFurtherColumn(t, "when", value), "line 2: the value")
	}
	requireProblems(t, readFurtherColumn(t, "when", "2027-02-01 12:59 CET", "2027-02-01 01:59 HST",
		"2027-02-01 6:59 AM EST", "2027-02-01 17:29 UTC+5:30", "2027-02-01 11:00 AM", "2027-01-31 23:00 XYZ"))

	options := Options{NowMs: time.Date(2027, 2, 1, 8, 0, 0, 0, time.UTC).UnixMilli(), TimeZone: time.UTC}
	for _, clock := range []string{"23:00 HST", "23:00 GMT-10", "23:00 Pacific/Honolulu", "11 PM Hawaii time"} {
		text := strings.TrimSpace(csvHeader) + ",when\n0" + plainRow + ",2027-01-31 " + clock + "\n"
		requireProblems(t, readText(t, text, options), "line 2: the value")
	}
}
