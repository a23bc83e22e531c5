package remotesigner

import (
	"bytes"
	"context"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
)

// repeatRelay calls UseRelay until it succeeds or ctx ends, since a handshake can time out on a busy machine.
func repeatRelay(ctx context.Context, config ClientConfig, isStandby bool, use func(io.ReadWriter) error) (err error) {
	for err = ErrNoRelayPeer; err != nil && ctx.Err() == nil; {
		err = UseRelay(ctx, config, isStandby, use)
	}
	return err
}

func TestRelayCarriesBytesBothWaysThroughTheLastOne(t *testing.T) {
	f := newFixture(t)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	expected := bytes.Repeat([]byte("segment"), 50_000)
	go func() {
		_ = repeatRelay(ctx, f.config, true, func(stream io.ReadWriter) error {
			received := make([]byte, len(expected))
			_, err := io.ReadFull(stream, received)
			if err == nil {
				_, err = stream.Write(received)
			}
			return err
		})
	}()
	actual := make([]byte, len(expected))
	require.NoError(t, repeatRelay(ctx, f.config, false, func(stream io.ReadWriter) error {
		_, err := stream.Write(expected)
		if err == nil {
			_, err = io.ReadFull(stream, actual)
		}
		return err
	}))
	require.Equal(t, expected, actual)
}

func TestRelayRefusesAnotherIncarnation(t *testing.T) {
	config := newFixture(t).config
	config.ChainID = chain.Hash{2}
	require.Eventually(t, func() bool {
		err := UseRelay(t.Context(), config, true, nil)
		return strings.Contains(err.Error(), "belongs to chain or incarnation")
	}, time.Minute, 10*time.Millisecond)
}
