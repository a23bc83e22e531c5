package connection

import (
	"crypto"
	"fmt"
	"io"
	"testing"
	"testing/synctest"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/client"
)

type failingSigner struct {
	crypto.Signer
	err error
}

func (s *failingSigner) Sign(io.Reader, []byte, crypto.SignerOpts) ([]byte, error) { return nil, s.err }

func TestServiceEndsAtARejectedPINAndAtNoOtherSigningError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		token := &failingSigner{err: io.ErrClosedPipe}
		session, command := &Session{Key: newWatchedSigner(token)}, new(cobra.Command)
		command.SetContext(t.Context())
		err := session.RunService(command, func() error {
			_, _ = session.Key.Sign(nil, nil, nil)
			synctest.Wait()
			require.NoError(t, command.Context().Err())
			token.err = fmt.Errorf("CKR_PIN_INCORRECT; %w", client.ErrPINRejected)
			_, _ = session.Key.Sign(nil, nil, nil)
			<-command.Context().Done()
			return nil
		})
		require.ErrorIs(t, err, client.ErrPINRejected)
	})
}
