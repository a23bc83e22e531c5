package audit

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFinalReadExcusesOnlyABlockThatHadExpiredAtItsFirstRefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for remainingTime, isExcused := range map[time.Duration]bool{-time.Second: true, time.Second: false} {
			r := &reader{new(audit)}
			r.record.Chain = make([]block, 1)
			r.record.Chain[0].TimeMs = time.Now().Add(remainingTime - *idRetention).UnixMilli()
			err := r.readFinalBlock(t.Context(), 1, func() error {
				return &statusError{Code: http.StatusBadRequest, Body: "out_of_range"}
			})
			require.Equal(t, isExcused, err == nil, "remaining time %v", remainingTime)
		}
	})
}
