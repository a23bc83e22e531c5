package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSignatureThatStartsNearItsTimeoutDoesNotCountAsHung(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var key paymentKey
		signBatch := func() (*Batch, error) {
			time.Sleep(50 * time.Millisecond)
			return new(Batch), nil
		}
		results := make(chan error)
		for range 2 {
			require.NoError(t, key.startSignature(signBatch, time.Now().Add(time.Millisecond),
				func(_ *Batch, err error) { results <- err }))
			require.NoError(t, <-results)
		}
	})
}
