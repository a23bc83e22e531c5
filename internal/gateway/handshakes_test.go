package gateway

import (
	"crypto"
	"io"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// slowSigner takes a second for each signature.
type slowSigner struct{ crypto.Signer }

func (slowSigner) Sign(io.Reader, []byte, crypto.SignerOpts) ([]byte, error) {
	time.Sleep(time.Second)
	return nil, nil
}

func TestNewestHandshakeIsSignedFirstAndOldOnesAreDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		signer := &limitedSigner{Signer: slowSigner{}, freeCount: 1}
		var flood sync.WaitGroup
		startedAt := time.Now()
		for range 100 {
			flood.Go(func() { _, _ = signer.Sign(nil, nil, nil) })
		}
		synctest.Wait()
		_, err := signer.Sign(nil, nil, nil)
		require.NoError(t, err)
		require.Equal(t, 2*time.Second, time.Since(startedAt))
		flood.Wait()
		require.Less(t, time.Since(startedAt), 2*headerTimeout)
		require.Equal(t, 1, signer.freeCount)
	})
}
