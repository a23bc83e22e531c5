package event

import "log/slog"

type (
	// SignerSessionOpened reports a session with the remote signer, which signs nothing through Floor.
	SignerSessionOpened struct{ Floor uint64 }
	// SignerSessionEnded reports that the validator does not vote until the next session.
	SignerSessionEnded struct{ Err error }
)

func logRemoteSigner(logger *slog.Logger, reported Event) {
	switch e := reported.(type) {
	case SignerSessionOpened:
		logger.Info("remote signer session opened", "floor", e.Floor)
	case SignerSessionEnded:
		logger.Warn("remote signer session ended; this validator does not vote", "error", e.Err)
	}
}
