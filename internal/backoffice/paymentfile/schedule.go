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
		{"AppHdr/BizPrcgDt", iso20022.GetText(m.businessHeader, "BizPrcgDt")},
		{"GrpHdr/XpryDtTm", iso20022.GetText(m.header, "XpryDtTm")},
		{"AddtlDtTm/XpryDtTm", iso20022.GetText(transaction, "AddtlDtTm/XpryDtTm")},
	}
	if request := iso20022.FindChild(transaction, "SttlmTmReq"); request != nil {
		if day == "" {
			return fmt.Errorf("SttlmTmReq/%s is a time of day, and needs an IntrBkSttlmDt", request.Children[0].Name)
		}
		for _, child := range request.Children {
			limits = append(limits, timeLimit{"SttlmTmReq/" + child.Name, day + "T" + child.Text})
		}
	}
	return cmp.Or(m.readInstantDeadline(transaction, payment), applyTimeLimits(limits, m.reader.options.TimeZone, payment))
}

func (m *message) readInstantDeadline(transaction *chain.Element, payment *Payment) error {
	options := &m.reader.options
	paymentType := cmp.Or(iso20022.FindChild(transaction, "PmtTpInf"), iso20022.FindChild(m.header, "PmtTpInf"))
	if options.InstantTimeout == 0 || m.kind != creditTransferKind || iso20022.GetText(paymentType, "LclInstrm/Cd") != "INST" {
		return nil
	}
	start := time.UnixMilli(m.writtenAtMs)
	if text := cmp.Or(iso20022.GetText(transaction, "AccptncDtTm"),
		iso20022.GetText(transaction, "AddtlDtTm/AccptncDtTm")); text != "" {
		var err error
		if start, err = parseZonedTime("AccptncDtTm", dateTimeLayout, text, options.TimeZone); err != nil {
			return err
		}
	}
	payment.DeadlineMs = max(start.Add(options.InstantTimeout).UnixMilli(), 1)
	return nil
}

// timeLimit is an element that holds the earliest or the latest time of settlement. An empty text sets no limit.
type timeLimit struct{ path, text string }

func applyTimeLimits(limits []timeLimit, zone *time.Location, payment *Payment) error {
	for _, limit := range limits {
		if limit.text == "" {
			continue
		}
		instant, err := parseZonedTime(limit.path, dateTimeLayout, limit.text, zone)
		if err != nil {
			return err
		}
		timeMs := instant.UnixMilli()
		if strings.HasSuffix(limit.path, "/FrTm") || strings.HasSuffix(limit.path, "/BizPrcgDt") {
			payment.NotBeforeMs = max(payment.NotBeforeMs, timeMs)
		} else if payment.DeadlineMs == 0 || timeMs < payment.DeadlineMs {
			payment.DeadlineMs = max(timeMs, 1)
		}
	}
	return nil
}
