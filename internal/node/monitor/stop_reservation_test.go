package monitor

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/validator/replica"
)

func TestOnlyTheLastOwnerEndsAStopReservation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		var isReserved bool
		f.sources.ReserveStop = func(isActive bool) { isReserved = isActive }
		sendAs := func(method string, ownerID int) int {
			recorder := httptest.NewRecorder()
			path := fmt.Sprintf("%s?owner=%d", stopReservationPath, ownerID)
			f.serveStopReservation(recorder, httptest.NewRequest(method, path, nil))
			return recorder.Code
		}
		sendAs(http.MethodPut, 1)
		for _, isExpected := range []bool{true, false} {
			time.Sleep(replica.StopReservationDuration - time.Second)
			sendAs(http.MethodPut, 2)
			sendAs(http.MethodDelete, 2)
			require.Equal(t, isExpected, isReserved)
		}
		for ownerID := range maxStopOwners {
			require.Equal(t, http.StatusOK, sendAs(http.MethodPut, ownerID))
		}
		require.Equal(t, http.StatusOK, sendAs(http.MethodPut, 0))
		require.Equal(t, http.StatusTooManyRequests, sendAs(http.MethodPut, maxStopOwners))
	})
}
