// Package apiaddress carries published API addresses in a validator's peer certificate. Peers thus learn them at
// each handshake, and so can a client that knows only the peer addresses of an epoch.
package apiaddress

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"net"
	"net/netip"
	"slices"
	"strings"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/crypto/credential"
	"github.com/wickerline/wickerline/internal/encoding/codec"
)

const (
	// maxRecordCount bounds the records of one certificate, which has one for each consensus key.
	maxRecordCount = 8
	minRecordBytes = 107
)

// extensionID lies under the enterprise number that RFC 5612 leaves unassigned. No authority reads these certificates.
var extensionID = asn1.ObjectIdentifier{1, 3, 6, 1, 4, 1, 32473, 1}

// BuildExtension returns the certificate extension that holds records.
func BuildExtension(records []*chain.APIAddress) pkix.Extension {
	var w codec.Writer
	codec.PutList(&w, records)
	return pkix.Extension{Id: extensionID, Value: w.Buffer}
}

// ReadCertificate returns the unverified records of certificate, or nil if it has none or malformed ones.
func ReadCertificate(certificate *x509.Certificate) []*chain.APIAddress {
	index := slices.IndexFunc(certificate.Extensions, func(e pkix.Extension) bool { return e.Id.Equal(extensionID) })
	if index < 0 {
		return nil
	}
	records, err := codec.Decode(certificate.Extensions[index].Value, func(r *codec.Reader) []*chain.APIAddress {
		return codec.ReadList(r, minRecordBytes, chain.ReadAPIAddress)
	})
	if err != nil || len(records) > maxRecordCount {
		return nil
	}
	return records
}

// ResolveURL returns the URL at which other machines reach the API of record, or "" if there is none or record does
// not name a validator of epoch with its key. It does not check the signature.
func ResolveURL(record *chain.APIAddress, epoch *chain.Epoch) string {
	index, isMember := epoch.FindValidator(record.Firm)
	if !isMember || epoch.Validators[index].ConsensusKey != record.Key {
		return ""
	}
	peerHost, _, _ := net.SplitHostPort(epoch.Validators[index].PeerAddress)
	host, port, _ := net.SplitHostPort(record.GetHostPort())
	if address, err := netip.ParseAddr(host); err == nil && address.IsUnspecified() {
		host = peerHost
	}
	// A remote firm must not direct a client to the client's own machine, nor make it drop TLS.
	scheme, _, _ := strings.Cut(record.URL, ":")
	if isLoopback := credential.IsLoopbackHost(host); isLoopback && !credential.IsLoopbackHost(peerHost) ||
		!isLoopback && scheme != "https" {
		return ""
	}
	return scheme + "://" + net.JoinHostPort(host, port)
}
