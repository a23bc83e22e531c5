package peers

// IsSilent reports whether the peer is connected but does not answer.
func (p *Peer) IsSilent() bool { return p.isSuspected }
