package sim

import (
	"time"

	"github.com/wickerline/wickerline/internal/validator/wire"
)

func isNoLag(_ *process, message wire.Message) bool { return message.GetType() != wire.TypeLag }

// claimNoLag lowers the median of the member's site, so that honest validators may declare themselves slow.
func claimNoLag(c *coalition, p *process) { c.injectToHonestFirms(p, new(wire.Lag)) }

// declareSlownessToHalf also takes the slots of its site in the view of half of the validators, which then disagree with
// the others on relays and skips. The halves change at each call.
func declareSlownessToHalf(c *coalition, p *process) {
	for _, m := range c.listHonestMembers() {
		p.injectMessages(m.firm, &wire.Lag{Declared: time.Duration(c.random.IntN(2)) * wire.MaxLag})
	}
}
