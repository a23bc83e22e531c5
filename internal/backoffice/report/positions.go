package report

import (
	"encoding/csv"
	"io"
	"strconv"

	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/money"
)

// Position is a history.Position with decimal amounts.
type Position struct {
	Firm          string `json:"firm"`
	Currency      string `json:"currency"`
	ReceivedCount int    `json:"received_count"`
	Received      string `json:"received"`
	PaidCount     int    `json:"paid_count"`
	Paid          string `json:"paid"`
	Net           string `json:"net"`
}

// FormatPositions converts positions for output.
func FormatPositions(positions []*history.Position, currencies money.Currencies) []Position {
	formatted := make([]Position, len(positions))
	for index, p := range positions {
		currency := currencies[p.Currency]
		formatted[index] = Position{
			p.Firm, p.Currency, p.Received.Count, p.Received.FormatSum(currency), p.Paid.Count,
			p.Paid.FormatSum(currency), p.Net.FormatSum(currency),
		}
	}
	return formatted
}

// WriteCSVPositions writes one row per position.
func WriteCSVPositions(output io.Writer, positions []Position) error {
	rows := [][]string{{"firm", "currency", "received_count", "received", "paid_count", "paid", "net"}}
	for _, p := range positions {
		rows = append(rows, []string{
			escapeText(p.Firm), p.Currency, strconv.Itoa(p.ReceivedCount), p.Received, strconv.Itoa(p.PaidCount),
			p.Paid, p.Net,
		})
	}
	return csv.NewWriter(output).WriteAll(rows)
}
