package chain

// Protocol versions. The epoch of a height names the version whose rules apply to that height.
const (
	// ProtocolV1 is the protocol of release 0.1.0.
	ProtocolV1 = 1
	// ProtocolV2 is the protocol on which new chains start.
	ProtocolV2 = 2
	// LatestProtocolVersion is the highest version that this release implements.
	LatestProtocolVersion = ProtocolV2
)

// UsesProtocolV2 reports whether the rules of protocol 2 apply under p.
func (p Parameters) UsesProtocolV2() bool { return p.ProtocolVersion >= ProtocolV2 }
