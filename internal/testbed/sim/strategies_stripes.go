package sim

import (
	"slices"
	"time"

	"github.com/wickerline/wickerline/internal/validator/wire"
)

// alterStripe answers with false data, with a false time, or just late enough to be overdue.
func alterStripe(c *coalition, p *process, to *machine, own *wire.Stripe) {
	altered := *own
	var delay time.Duration
	switch c.random.IntN(4) {
	case 0:
		altered.Data = slices.Clone(own.Data)
		altered.Data[c.random.IntN(len(own.Data))]++
	case 1:
		altered.Data = own.Data[:len(own.Data)/2]
	case 2:
		altered.SentMs -= uint32(c.random.IntN(5000))
	default:
		delay = time.Second
	}
	c.injectAfter(delay, p, to, &altered)
}

// isNoFetcherMessage makes a member that is its site's fetcher request and deliver nothing.
func isNoFetcherMessage(_ *process, message wire.Message) bool {
	return message.GetType() != wire.TypeStripeRequest && message.GetType() != wire.TypeBatches
}
