package connlimit

import (
	"net"
	"net/http"
	"sync"
)

// TrackHTTPConnections returns an http.Server.ConnState hook that keeps the server's connections in the
// pool, grouped by source and by whether a request is in progress.
func (p *Pool) TrackHTTPConnections() func(net.Conn, http.ConnState) {
	var slots sync.Map // From net.Conn to *Slot.
	return func(connection net.Conn, state http.ConnState) {
		if state == http.StateNew {
			slots.Store(connection, p.Add(connection, Group{Owner: GetSource(connection.RemoteAddr())}))
			return
		}
		slot, _ := slots.Load(connection)
		if state == http.StateActive || state == http.StateIdle {
			slot.(*Slot).SetActive(state == http.StateActive)
			return
		}
		slots.Delete(connection)
		slot.(*Slot).Release()
	}
}
