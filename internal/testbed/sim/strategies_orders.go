package sim

import (
	"time"

	"github.com/wickerline/wickerline/internal/validator/wire"
)

// buildFalseOrder returns an order that is valid, and whose execution no proposal will use.
func buildFalseOrder(own *wire.Order, offsetMs int64) *wire.Order {
	compact := *own.CompactBlock
	header := *compact.Header
	header.TimeMs += offsetMs
	compact.Header = &header
	return &wire.Order{CompactBlock: &compact}
}

func sendFalseOrder(c *coalition, p *process, to *machine, own *wire.Order) {
	c.injectAfter(0, p, to, buildFalseOrder(own, 1))
}

// delayOrder lets a false order arrive just ahead of the proposal, so that the ledger is busy then, or after it.
func delayOrder(c *coalition, p *process, to *machine, own *wire.Order) {
	c.injectAfter(c.drawDuration(0, 40*time.Millisecond), p, to, buildFalseOrder(own, 1))
}

func repeatOrder(c *coalition, p *process, _ *machine, own *wire.Order) {
	const copyCount = 50
	for offsetMs := range int64(copyCount) {
		c.injectToHonestFirms(p, buildFalseOrder(own, offsetMs+1))
	}
}
