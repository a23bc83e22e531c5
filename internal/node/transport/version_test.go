package transport

import (
	"crypto/x509/pkix"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCertificateSubjectStatesAPrintableVersion(t *testing.T) {
	require.Equal(t, Version{"0.3.0", 3, 2}, parseSubject(Version{"0.3.0", 3, 2}.buildSubject()))
	require.Equal(t, Version{"unknown", 3, 2}, parseSubject(Version{"\x1b[2J", 3, 2}.buildSubject()))
	require.Equal(t, Version{"0.2.0", 2, 1}, parseSubject(pkix.Name{CommonName: "0.2.0", SerialNumber: "2"}))
	require.Equal(t, Version{"0.1.0", 1, 1}, parseSubject(pkix.Name{}))
}
