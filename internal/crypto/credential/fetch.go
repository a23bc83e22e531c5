package credential

import (
	"context"
	"crypto/tls"
	"fmt"

	"github.com/wickerline/wickerline/chain"
)

// FetchAuthority returns the CA certificate, in DER, and the consensus key of the validator whose API is at
// address. The handshake proves that the holder of that key, or of one that it has endorsed, sent the certificate. The
// caller must check the key.
func FetchAuthority(
	ctx context.Context,
	address string,
	own tls.Certificate,
) (authority []byte, key chain.PublicKey, err error) {
	dialer := tls.Dialer{Config: &tls.Config{
		MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{own}, InsecureSkipVerify: true,
	}}
	connection, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, key, fmt.Errorf("connect to %s with TLS: %w", address, err)
	}
	defer connection.Close()
	state := connection.(*tls.Conn).ConnectionState()
	if key, err = ReadServerKey(state); err != nil {
		return nil, key, fmt.Errorf("%s: %w", address, err)
	}
	if len(state.PeerCertificates) < 2 {
		return nil, key, fmt.Errorf("%s sent no CA certificate; it may run release 0.1.0", address)
	}
	return state.PeerCertificates[1].Raw, key, nil
}
