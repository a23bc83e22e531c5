package home

import "github.com/wickerline/wickerline/chain"

// ObserverConfig makes the node an observer. Its key is the file of the consensus key.
type ObserverConfig struct {
	Site string `toml:"site" comment:"The site of its admission, whose validators it connects to."`
}

// GetObserverSite returns the site of an observer, or "" for a validator.
func (c *Config) GetObserverSite() string {
	if c.Observer == nil {
		return ""
	}
	return c.Observer.Site
}

// GetPeerListenAddress returns peer.listen_address. Nobody dials an observer, so it gets any port of the loopback.
func (c *Config) GetPeerListenAddress() string {
	if c.Observer != nil {
		return "127.0.0.1:0"
	}
	return c.Peer.ListenAddress
}

func (c *Config) validateObserver() error {
	switch {
	case c.Observer == nil:
		return nil
	case c.RemoteSigner != nil:
		return newValueError("remote_signer", "cannot be used by an observer, which signs no ballots")
	}
	return withKey("observer.site", chain.ValidateName("observer.site", c.Observer.Site))
}
