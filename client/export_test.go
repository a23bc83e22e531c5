package client

// WaitForStartHeights returns once the height checks of all earlier submissions of c have ended.
func WaitForStartHeights(c *Client) { <-c.resolver.startHeights.requestHeight(c).done }
