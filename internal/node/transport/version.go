package transport

import (
	"crypto/ed25519"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/release"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// Version is what a validator says that it runs.
type Version struct {
	Release string
	// Protocol is the highest protocol version that the binary implements.
	Protocol uint32
	// PeerProtocol is the version of the messages that it understands.
	PeerProtocol uint32
}

// GetLocalVersion returns the version of this process.
func GetLocalVersion() Version {
	return Version{release.GetVersion(), chain.LatestProtocolVersion, wire.PeerProtocol}
}

// buildSubject returns the certificate subject that states v.
func (v Version) buildSubject() pkix.Name {
	return pkix.Name{
		CommonName: v.Release, SerialNumber: fmt.Sprint(v.Protocol), OrganizationalUnit: []string{fmt.Sprint(v.PeerProtocol)},
	}
}

var releasePattern = regexp.MustCompile(`^[A-Za-z0-9.+()_-]{1,64}$`)

// parseSubject returns the version that a peer's certificate states. Release 0.1.0 states none, and release 0.2.0 no
// peer protocol.
func parseSubject(subject pkix.Name) Version {
	protocol, err := strconv.ParseUint(subject.SerialNumber, 10, 32)
	if err != nil {
		return Version{"0.1.0", chain.ProtocolV1, 1}
	}
	version := Version{subject.CommonName, uint32(protocol), 1}
	if !releasePattern.MatchString(version.Release) {
		version.Release = "unknown"
	}
	if peerProtocol, err := strconv.ParseUint(strings.Join(subject.OrganizationalUnit, ""), 10, 32); err == nil {
		version.PeerProtocol = uint32(peerProtocol)
	}
	return version
}

// checkPeerVersion refuses the certificate of a release before 0.3.0.
func checkPeerVersion(m *Mesh, name string, certificate *x509.Certificate) error {
	version := parseSubject(certificate.Subject)
	if version.PeerProtocol >= wire.MinPeerProtocol {
		return nil
	}
	m.outdatedPeerAt.Store(new(time.Now()))
	return fmt.Errorf("peer %.32q runs release %s with peer protocol %d; it must be upgraded to release 0.3.0 or later",
		name, version.Release, version.PeerProtocol)
}

// HasOutdatedPeer reports whether a handshake of the last minute was with a release before 0.3.0. The remote end of such
// a handshake is not authenticated.
func (m *Mesh) HasOutdatedPeer() bool { return isWithinLastMinute(m.outdatedPeerAt.Load()) }

func isWithinLastMinute(instant *time.Time) bool {
	return instant != nil && time.Since(*instant) < time.Minute
}

// GetPeerProtocol returns the peer protocol of a peer that has a session, and otherwise 0.
func (m *Mesh) GetPeerProtocol(name string) uint32 { return m.GetPeerVersion(name).PeerProtocol }

// GetPeerVersion returns the version of a peer that has a session, and otherwise the zero value.
func (m *Mesh) GetPeerVersion(name string) Version {
	if p := m.findPeer(name); p != nil {
		if current := p.session.Load(); current != nil {
			return current.consensus.getPeerVersion()
		}
	}
	return Version{}
}

func (c *connection) getPeerVersion() Version {
	return parseSubject(c.tls.ConnectionState().PeerCertificates[0].Subject)
}

// ListConsensusKeys returns the keys that this process, or the connected peer with name, proves in its handshakes.
func ListConsensusKeys(m *Mesh, name string) (keys []chain.PublicKey) {
	if name == m.config.Name {
		for _, key := range m.config.Keys {
			keys = append(keys, chain.PublicKey(key.Public().(ed25519.PublicKey)))
		}
	} else if p := m.findPeer(name); p != nil {
		if current := p.session.Load(); current != nil {
			keys = current.consensus.remote.listKeys()
		}
	}
	return keys
}
