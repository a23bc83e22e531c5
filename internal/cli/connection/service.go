package connection

import (
	"context"
	"crypto"
	"errors"
	"io"

	"github.com/spf13/cobra"

	"github.com/wickerline/wickerline/client"
)

// watchedSigner notices a rejected PIN wherever the key signs. A TLS handshake keeps only the text of that error.
type watchedSigner struct {
	crypto.Signer
	// pinContext ends with the rejection as its cause.
	pinContext      context.Context
	reportRejection context.CancelCauseFunc
}

func newWatchedSigner(signer crypto.Signer) *watchedSigner {
	s := &watchedSigner{Signer: signer}
	s.pinContext, s.reportRejection = context.WithCancelCause(context.Background())
	return s
}

func (s *watchedSigner) Sign(random io.Reader, message []byte, options crypto.SignerOpts) ([]byte, error) {
	signature, err := s.Signer.Sign(random, message, options)
	if errors.Is(err, client.ErrPINRejected) {
		s.reportRejection(err)
	}
	return signature, err
}

// RunService calls run, which lasts until the context of command ends. If the token rejects the PIN, it ends that
// context and returns the rejection, since the key never signs again in this process.
func (s *Session) RunService(command *cobra.Command, run func() error) error {
	signer, isExternal := s.Key.(*watchedSigner)
	if !isExternal {
		return run()
	}
	ctx, cancel := context.WithCancel(command.Context())
	defer cancel()
	defer context.AfterFunc(signer.pinContext, cancel)()
	command.SetContext(ctx)
	err := run()
	if rejection := context.Cause(signer.pinContext); rejection != nil {
		return rejection
	}
	return err
}
