package transport

import (
	"crypto/x509/pkix"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCertificateSubjectStatesAPrintableVersion(t *testing.T) {
	require.Equal(t, Version{"0.2.0", 2}, parseSubject(Version{"0.2.0", 2}.buildSubject()))
	require.Equal(t, Version{"unknown", 3}, parseSubject(Version{"\x1b[2J", 3}.buildSubject()))
	require.Equal(t, Version{"0.1.0", 1}, parseSubject(pkix.Name{}))
}
