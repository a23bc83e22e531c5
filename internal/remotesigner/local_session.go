package remotesigner

import (
	"io"
	"log/slog"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/storage/signinglog"
	"github.com/wickerline/wickerline/internal/validator/component"
)

// LocalSession applies the signer's rules for ballots without a connection or a clock, so that the simulator runs
// them. Its caller decides which process holds the session.
type LocalSession struct{ keeper *keeper }

// NewLocalSession returns an open session that signs with keys and records in log.
func NewLocalSession(chainID chain.Hash, log *signinglog.Signer, keys []chain.SigningKey) LocalSession {
	k := &keeper{
		chainID: chainID, keys: map[chain.PublicKey]signFunction{}, log: log, holder: io.NopCloser(nil),
		logger: slog.New(slog.DiscardHandler), logSampler: newLogSampler(),
	}
	for _, key := range keys {
		k.keys[key.GetPublicKey()] = func(message []byte) (chain.Signature, error) { return key.Sign(message), nil }
	}
	return LocalSession{k}
}

// SignBallots is component.RemoteSigner.SignBallots.
func (s LocalSession) SignBallots(request *component.SigningRequest) ([]component.SigningResult, error) {
	return s.keeper.signBallots(s.keeper.holder, request)
}
