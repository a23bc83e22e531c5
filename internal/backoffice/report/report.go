// Package report writes import results and statements as CSV and as ISO 20022 messages.
package report

import (
	"bufio"
	"encoding/xml"
	"io"
	"regexp"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/wickerline/wickerline/internal/backoffice/iso20022"
	"github.com/wickerline/wickerline/internal/backoffice/paymentfile"
)

// formulaStarts holds the characters with which a spreadsheet formula can start.
const formulaStarts = "=+-@"

// innerFormula matches where a formula would start if a spreadsheet split cells at another delimiter.
var innerFormula = regexp.MustCompile(`([;\t\r\n][\s"]*)([=+\-@])`)

// escapeFormula puts an apostrophe before anything in text that a spreadsheet could evaluate.
func escapeFormula(text string) string {
	if strings.ContainsAny(text, ";\t\r\n") {
		text = innerFormula.ReplaceAllString(text, "$1'$2")
	}
	if strings.IndexAny(text, formulaStarts+"' \t\r\n") == 0 {
		return "'" + text
	}
	return text
}

// escapeText is escapeFormula, and also keeps text such as 007 or Jan 2027 from becoming a number or date.
func escapeText(text string) string {
	if paymentfile.IsChangedBySpreadsheet(text) {
		return "'" + text
	}
	return escapeFormula(text)
}

// escapeMemo is escapeText for free text, of which a spreadsheet converts more forms, such as $5 or (12).
func escapeMemo(memo string) string {
	escaped := escapeText(memo)
	if first, _ := utf8.DecodeRuneInString(escaped); memo != "" && first != '\'' && !unicode.IsLetter(first) {
		return "'" + escaped
	}
	return escaped
}

const timeLayout = "2006-01-02T15:04:05.000Z07:00"

// FormatTime returns Unix milliseconds in RFC 3339, in UTC.
func FormatTime(timeMs int64) string {
	return time.UnixMilli(timeMs).UTC().Format(timeLayout)
}

// xmlWriter writes markup directly, because encoding/xml's reflection is too slow for a large statement.
// A write error recurs at Flush.
type xmlWriter struct{ *bufio.Writer }

// newXMLWriter takes largeBufferBytes, unless the output is often one short response.
func newXMLWriter(output io.Writer, bufferBytes int) xmlWriter {
	return xmlWriter{bufio.NewWriterSize(output, bufferBytes)}
}

// startFile is newXMLWriter, and writes the XML declaration.
func startFile(output io.Writer, bufferBytes int) xmlWriter {
	w := newXMLWriter(output, bufferBytes)
	w.writeMarkup(xml.Header)
	return w
}

const smallBufferBytes, largeBufferBytes = 1 << 10, 1 << 16

// startDocument writes everything up to the end of the group header of an ISO 20022 message.
func (w xmlWriter) startDocument(messageName, rootElement, messageID, createdAt string) {
	w.startMessage(messageName, rootElement, messageID, createdAt)
	w.writeMarkup("</GrpHdr>\n")
}

// startMessage is startDocument for a group header with further elements, which it leaves open.
func (w xmlWriter) startMessage(messageName, rootElement, messageID, createdAt string) {
	w.writeMarkup(`<Document xmlns="`, iso20022.NamespacePrefix, messageName, "\">\n<", rootElement, ">\n<GrpHdr>")
	w.writeElement("MsgId", messageID)
	w.writeElement("CreDtTm", createdAt)
}

func (w xmlWriter) finishDocument(rootElement string) error {
	w.writeMarkup("</", rootElement, ">\n</Document>\n")
	return w.Flush()
}

// writeMarkup writes parts without escaping.
func (w xmlWriter) writeMarkup(parts ...string) {
	for _, part := range parts {
		_, _ = w.WriteString(part)
	}
}

// writeElement writes nothing for an empty text, which no ISO 20022 text type allows.
func (w xmlWriter) writeElement(name, text string) {
	if text != "" {
		w.writeMarkup("<", name, ">")
		w.writeText(text)
		w.writeMarkup("</", name, ">")
	}
}

func (w xmlWriter) writeText(text string) {
	isSpecial := func(character rune) bool { return character < ' ' || character > '~' }
	if strings.ContainsAny(text, `"&<>`) || strings.ContainsFunc(text, isSpecial) {
		_ = xml.EscapeText(w, []byte(text))
	} else {
		w.writeMarkup(text)
	}
}
