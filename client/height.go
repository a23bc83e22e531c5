package client

import "context"

// ConfirmHeight returns a height that c has verified, and that is not below that of any receipt from before the call.
// Concurrent calls share their read barriers.
func ConfirmHeight(ctx context.Context, c *Client) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, c.config.Timeout)
	defer cancel()
	if err := c.confirmHeight(ctx); err != nil {
		return 0, err
	}
	return c.GetVerifiedHeight(), nil
}
