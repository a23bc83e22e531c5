package sim

// slowLinks is transport.SlowLinks for one process.
type slowLinks struct{ process *process }

func (l slowLinks) findConnection(peer string) *connection {
	return l.process.connections[l.process.cluster.firmsByName[peer]]
}

// setThrottled discards the frames that wait for the link. Both lanes stay.
func (l slowLinks) setThrottled(peer string, isThrottled bool) {
	if local := l.findConnection(peer); local != nil && isThrottled {
		for _, stream := range local.streams {
			stream.discardQueue()
		}
	}
}

func (l slowLinks) resetSession(peer string) {
	p, local := l.process, l.findConnection(peer)
	p.cluster.scheduleAfter(0, func() {
		if local == nil || !p.isAlive() || l.findConnection(peer) != local {
			return
		}
		if mesh, isTCP := p.cluster.transport.(*tcpMesh); isTCP {
			peerSession{mesh, p, local}.handleTimeout()
			return
		}
		p.setConnection(local.remote.firm, nil)
		if local.remote.connections[p.firm] == local.reverse {
			local.remote.setConnection(p.firm, nil)
		}
		p.cluster.updateConnections(p.machine)
	})
}
