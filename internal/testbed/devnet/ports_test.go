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
