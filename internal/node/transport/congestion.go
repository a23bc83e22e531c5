package transport

// CongestionControl names the TCP congestion control algorithms in effect. They are empty on systems other
// than Linux.
type CongestionControl struct {
	// Consensus is that of a new consensus lane. Between sites, the lane changes to Bulk at its first loss.
	Consensus string `json:"consensus"`
	Bulk      string `json:"bulk"`
}

// preferredBulkControl keeps its rate after idle periods and random loss, as the loss-based algorithms do not.
const preferredBulkControl = "bbr"

// IsDegraded reports whether the host withholds the preferred algorithm from this process.
func (c CongestionControl) IsDegraded() bool { return c.Bulk != "" && c.Bulk != preferredBulkControl }

// GetCongestionControl returns the algorithms that a new session gets now.
func GetCongestionControl() CongestionControl {
	return CongestionControl{Consensus: probeCongestionControl(LaneConsensus), Bulk: probeCongestionControl(LaneBulk)}
}
