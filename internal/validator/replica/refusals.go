package replica

import "github.com/wickerline/wickerline/internal/validator/wire"

// RefusalHandler is the replica's part in a handshake that ends without a session, because the branch of one end does
// not name the other's key. It runs on the replica's thread.
type RefusalHandler struct{ replica *Replica }

// NewRefusalHandler returns the handler of r.
func NewRefusalHandler(r *Replica) RefusalHandler { return RefusalHandler{replica: r} }

// HandleFrame takes the frame that the authenticated validator with name has sent with its refusal.
func (h RefusalHandler) HandleFrame(name string, data []byte) {
	r := h.replica
	if r.hasFailed() || r.peers.FindPeer(name) != nil {
		return
	}
	r.readClock()
	sender := r.forks.AddRefusingPeer(name)
	frame, err := wire.DecodeFrame(data)
	if err != nil {
		sender.RejectMessage(r.now, err)
		return
	}
	for _, message := range frame.Messages {
		if message, isCommit := message.(*wire.ConflictingCommit); isCommit {
			r.forks.HandleRefusalCommit(r.getView(), sender, message.Commit)
		}
	}
}
