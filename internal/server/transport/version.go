package transport

import (
	"crypto/x509/pkix"
	"regexp"
	"strconv"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/release"
)

// Version is what a validator says that it runs.
type Version struct {
	Release string
	// Protocol is the highest protocol version that the binary implements.
	Protocol uint32
}

// GetLocalVersion returns the version of this process.
func GetLocalVersion() Version { return Version{release.GetVersion(), chain.LatestProtocolVersion} }

// buildSubject returns the certificate subject that states v. Release 0.1.0 ignores the subject.
func (v Version) buildSubject() pkix.Name {
	return pkix.Name{CommonName: v.Release, SerialNumber: strconv.FormatUint(uint64(v.Protocol), 10)}
}

var releasePattern = regexp.MustCompile(`^[A-Za-z0-9.+()_-]{1,64}$`)

// parseSubject returns the version that a peer's certificate states. Only release 0.1.0 states none.
func parseSubject(subject pkix.Name) Version {
	protocol, err := strconv.ParseUint(subject.SerialNumber, 10, 32)
	switch {
	case err != nil:
		return Version{"0.1.0", chain.ProtocolV1}
	case !releasePattern.MatchString(subject.CommonName):
		return Version{"unknown", uint32(protocol)}
	}
	return Version{subject.CommonName, uint32(protocol)}
}

// GetPeerVersion returns the version of a peer that has a session, and otherwise the zero value.
func (m *Mesh) GetPeerVersion(name string) Version {
	if p := m.findPeer(name); p != nil {
		if current := p.session.Load(); current != nil {
			return parseSubject(current.consensus.tls.ConnectionState().PeerCertificates[0].Subject)
		}
	}
	return Version{}
}
