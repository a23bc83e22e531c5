package importer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
)

var nextEncryptionKey = chain.NewPrivateKey([32]byte{77})

func useEncryptionKeys(f *fixture, keys ...*chain.PrivateKey) {
	f.useClient(0, func(config *client.Config) { config.EncryptionKeys = keys })
}

func importEuroRow(f *fixture, id, amount string) string {
	return f.importText(csvHeader + buildRow(id, f.GetTime(), debitAccount, creditAccount, amount+",EUR"))
}

// loseSecretOfReferenceKey commits a transfer of 1 EUR, or its cancel, with the reference key of "order". It then
// replaces the blinding key, and leaves the client only the next one.
func loseSecretOfReferenceKey(f *fixture, kind client.Kind) {
	f.publishEncryptionKey(0, encryptionKey)
	f.declareRules(0)
	f.passTime(time.Hour)
	useEncryptionKeys(f, encryptionKey)
	operation := client.NewTransfer(debitAccount, creditAccount, 100, "EUR")
	if kind == client.KindCancel {
		operation = f.config.Client.BuildCancel(operation)
	}
	key, err := f.config.Client.DeriveReferenceKey(f.t.Context(), "order")
	require.NoError(f.t, err)
	operation.Keys[0] = key
	operation.CheckedThroughMs = f.GetTime().UnixMilli()
	require.NotEqual(f.t, client.OutcomeRefused, f.commitOperation(0, operation).Outcome)
	require.Equal(f.t, "settled", importEuroRow(f, "earlier", "2"))
	require.Equal(f.t, "settled", f.describeState("earlier")) // That indexes its block.

	f.publishEncryptionKey(0, nextEncryptionKey)
	f.declareRules(0)
	f.passTime(time.Hour)
	useEncryptionKeys(f, nextEncryptionKey)
}

func TestImportRefusesWhatAMissingBlindingKeyMayHide(t *testing.T) {
	for _, kind := range []client.Kind{client.KindTransfer, client.KindCancel} {
		for _, keepsIndex := range []bool{false, true} {
			runWithFixture(t, kind.String(), func(f *fixture) {
				loseSecretOfReferenceKey(f, kind)
				if !keepsIndex {
					f.moveToAnotherMachine()
				}
				require.Contains(f.t, importEuroRow(f, "order", "1"), "former blinding key")
				require.Equal(f.t, kind == client.KindTransfer, importEuroRow(f, "other", "3") == "settled")
				// The index has recognized the key of the earlier row, if it had the secret.
				require.Equal(f.t, kind == client.KindTransfer && keepsIndex, importEuroRow(f, "equal", "2") == "settled")

				f.options.AcceptedUntilMs = f.GetTime().Add(-time.Minute).UnixMilli()
				require.Equal(f.t, "settled", importEuroRow(f, "accepted", "1"))
				f.options.AcceptedUntilMs = 0
				useEncryptionKeys(f, nextEncryptionKey, encryptionKey)
				require.Equal(f.t, "settled", importEuroRow(f, "new", "1"))
			})
		}
	}
}

// Expected: a refusal, as under protocol 6.
func TestKnownIssueReferenceKeyIsLostWithABlindingKeyOfProtocolV5(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixtureWith(t, apitest.Options{ProtocolVersion: chain.ProtocolV5})
		loseSecretOfReferenceKey(f, client.KindTransfer)
		require.Equal(t, "settled", importEuroRow(f, "order", "1"))
		f.requireCredited(400)
	})
}
