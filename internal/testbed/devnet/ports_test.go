package devnet

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFirstPortMayBeAnyValidPort(t *testing.T) {
	reservation := new(portReservation)
	defer reservation.release()
	ports, err := reservation.reserveFreePorts(62000, 3)
	require.NoError(t, err)
	require.GreaterOrEqual(t, ports[0], 62000)
	_, err = reservation.reserveFreePorts(-1, 3)
	require.ErrorContains(t, err, "first port -1")
}

func TestRandomPortsAreOutsideTheEphemeralRange(t *testing.T) {
	const count = 360
	for _, ephemeral := range [][2]int{{32768, 60999}, {16384, 32767}, {49152, 65535}, {1024, 50000}} {
		for range 1000 {
			first := drawFirstPort(count, ephemeral[0], ephemeral[1])
			require.True(t, first+count <= ephemeral[0] || first > ephemeral[1], "port %d, range %v", first, ephemeral)
			require.LessOrEqual(t, first+count, maxPort)
		}
	}
	require.GreaterOrEqual(t, drawFirstPort(count, 1024, maxPort), lowestRandomPort)
}
