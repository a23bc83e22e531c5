package paymentfile

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/backoffice/iso20022"
)

const (
	zoneLayout     = "Z07:00"
	dateTimeLayout = "2006-01-02T15:04:05"
)

// parseZonedTime reads text as layout with a zone or, failing that, as layout in zone, which may be nil.
func parseZonedTime(name, layout, text string, zone *time.Location) (time.Time, error) {
	if day, rest, isEndOfDay := strings.Cut(text, "T24:00:00"); isEndOfDay { // XML Schema allows that time.
		if start, err := parseZonedTime(name, layout, day+"T00:00:00"+rest, zone); err == nil && start.Nanosecond() == 0 {
			return start.AddDate(0, 0, 1), nil
		}
	}
	if instant, err := time.Parse(layout+zoneLayout, text); err == nil {
		return instant, nil
	}
	instant, err := time.ParseInLocation(layout, text, cmp.Or(zone, time.UTC))
	if err != nil {
		return instant, fmt.Errorf("%s %.40q must have the form %s, with an optional zone", name, text, layout)
	}
	if zone == nil {
		return instant, fmt.Errorf("%s %q has no zone; add one, or name it with --time-zone", name, text)
	}
	return instant, nil
}

// getDateZone returns the zone of a date without one. Unless the options name it, the date starts once it has started
// both in UTC and where the message was written.
func (m *message) getDateZone() *time.Location {
	if zone := m.reader.options.TimeZone; zone != nil {
		return zone
	}
	writtenAt, _ := time.Parse(time.RFC3339, iso20022.GetText(m.header, "CreDtTm"))
	_, offsetSeconds := writtenAt.Zone()
	return time.FixedZone("", min(offsetSeconds, 0))
}

// readSchedule sets the creation time of payment, and the times between which it may settle.
func (m *message) readSchedule(transaction *chain.Element, payment *Payment) error {
	payment.Operation.CreatedAtMs = m.writtenAtMs
	dateText, groupDateText := iso20022.GetText(transaction, "IntrBkSttlmDt"),
		iso20022.GetText(m.header, "IntrBkSttlmDt")
	if dateText = cmp.Or(dateText, groupDateText); groupDateText != "" && dateText != groupDateText {
		return fmt.Errorf("IntrBkSttlmDt is %.20q in the transaction and %.20q in the GrpHdr", dateText, groupDateText)
	}
	var day string
	if dateText != "" {
		start, err := parseZonedTime("IntrBkSttlmDt", time.DateOnly, dateText, m.getDateZone())
		if err != nil {
			return err
		}
		// Where daylight saving time skips midnight, start may be an hour early.
		if day = dateText[:len(time.DateOnly)]; start.Format(time.DateOnly) != day {
			start = start.Add(time.Hour)
		}
		// No payment executes before this instant, so its ID is remembered for as long as this creation time is
		// accepted.
		earliestStart := time.Date(start.Year(), start.Month(), start.Day(), 0, 0, 0, 0, earliestZone)
		payment.Operation.CreatedAtMs = max(m.writtenAtMs, earliestStart.UnixMilli())
		payment.NotBeforeMs, payment.SettlementDayEndMs = start.UnixMilli(), start.AddDate(0, 0, 1).UnixMilli()
	}
	limits := []timeLimit{
		m.getProcessingLimit(),
		{"GrpHdr/XpryDtTm", iso20022.GetText(m.header, "XpryDtTm"), 0},
		{"AddtlDtTm/XpryDtTm", iso20022.GetText(transaction, "AddtlDtTm/XpryDtTm"), 0},
	}
	if request := iso20022.FindChild(transaction, "SttlmTmReq"); request != nil {
		if day == "" {
			return fmt.Errorf("SttlmTmReq/%s is a time of day, and needs an IntrBkSttlmDt", request.Children[0].Name)
		}
		for _, child := range request.Children {
			limits = append(limits, timeLimit{"SttlmTmReq/" + child.Name, day + "T" + child.Text, 0})
		}
	}
	return applyTimeLimits(append(limits, m.listInstantLimits(transaction)...), m.reader.options.TimeZone, payment)
}

func (m *message) getProcessingLimit() timeLimit {
	return timeLimit{path: "AppHdr/BizPrcgDt", text: iso20022.GetText(m.businessHeader, "BizPrcgDt")}
}

// isInstant reports whether the transaction or its group header has the local instrument INST.
func (m *message) isInstant(transaction *chain.Element) bool {
	for _, parent := range []*chain.Element{transaction, m.header} {
		instrument := iso20022.FindChild(parent, "PmtTpInf/LclInstrm")
		if instrument != nil && strings.EqualFold(instrument.Children[0].Text, "INST") {
			return true
		}
	}
	return false
}

// listInstantLimits returns the deadlines that Options.InstantTimeout gives transaction.
func (m *message) listInstantLimits(transaction *chain.Element) (limits []timeLimit) {
	timeout := m.reader.options.InstantTimeout
	if timeout == 0 || m.kind != creditTransferKind || !m.isInstant(transaction) {
		return nil
	}
	for _, path := range []string{"AccptncDtTm", "AddtlDtTm/AccptncDtTm"} {
		if text := iso20022.GetText(transaction, path); text != "" {
			limits = append(limits, timeLimit{path, text, timeout})
		}
	}
	if limits != nil {
		return limits
	}
	// writtenAtMs is the earliest instant that a time without a zone can denote, which would end the payment too soon.
	writtenAt := time.UnixMilli(m.writtenAtMs).In(earliestZone)
	layout := dateTimeLayout + ".000"
	if m.hasCreationZone {
		layout += zoneLayout
	}
	return []timeLimit{{"CreDtTm", writtenAt.Format(layout), timeout}}
}

// timeLimit is an element from which the earliest or the latest time of settlement follows, offset later. An empty text
// sets no limit.
type timeLimit struct {
	path, text string
	offset     time.Duration
}

func applyTimeLimits(limits []timeLimit, zone *time.Location, payment *Payment) error {
	for _, limit := range limits {
		if limit.text == "" {
			continue
		}
		instant, err := parseZonedTime(limit.path, dateTimeLayout, limit.text, zone)
		if err != nil {
			return err
		}
		timeMs := instant.Add(limit.offset).UnixMilli()
		if strings.HasSuffix(limit.path, "/FrTm") || strings.HasSuffix(limit.path, "/BizPrcgDt") {
			payment.NotBeforeMs = max(payment.NotBeforeMs, timeMs)
		} else if payment.DeadlineMs == 0 || timeMs < payment.DeadlineMs {
			payment.DeadlineMs = max(timeMs, 1)
		}
	}
	return nil
}
