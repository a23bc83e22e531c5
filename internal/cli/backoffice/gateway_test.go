package backoffice

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGatewayNeedsTLSBeyondLoopback(t *testing.T) {
	_, _, err := (&gatewayOptions{listenAddress: ":0"}).openListener()
	require.ErrorContains(t, err, "needs --tls-cert")
}
