package pairs

import (
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/node/home"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

// scenario is what happens on one network before and between the attempts of all its pairs.
type scenario struct {
	name            string
	before, between func(*firm)
	// firstRelease, unless empty, has the commands and the gateway of the first attempts, on a chain of protocol 5.
	firstRelease string
	// keepsTime gives the second attempt the creation time of the first.
	keepsTime bool
	// isConcurrent starts both attempts at once, so that only the ledger can relate them.
	isConcurrent bool
	// mayRefuse means that the firm's history is incomplete, so that a new payment need not settle.
	mayRefuse bool
	// hasUniqueEndToEndIDs means that the firm declares them before the first attempts.
	hasUniqueEndToEndIDs bool
	// excludes, unless nil, selects the pairs of which nothing is promised.
	excludes func(pair) bool
}

func hasTransactionID(p pair) bool {
	return p.first.role == roleTransactionID || p.second.role == roleTransactionID || p.outcome == outcomeDuplicate
}

func hasEndToEndID(p pair) bool {
	return p.first.role == roleEndToEndID || p.second.role == roleEndToEndID
}

func hasGeneratedID(p pair) bool { return p.first.spelling.family == familyGenerated }

var scenarios = []scenario{
	{name: "nothing"},
	{name: "same-time", keepsTime: true},
	{name: "concurrent", isConcurrent: true, excludes: func(p pair) bool {
		return p.outcome != outcomeSettled || p.first.spelling.name == p.second.spelling.name ||
			p.hasNoCommonIdentifier()
	}},
	{name: "retention", between: (*firm).expireIDs, excludes: func(p pair) bool {
		return hasGeneratedID(p) && p.outcome == outcomeLost // The ID expires with its creation time.
	}},
	{name: "unique-per-date", between: declareRules("--txid", "unique-per-date"), excludes: func(p pair) bool {
		return p.outcome == outcomeDuplicate // The declaration ends its link.
	}},
	{name: "dated-from-the-start", before: declareRules("--txid", "unique-per-date"), excludes: isUnmatchedDatedID},
	{name: "dated-concurrent", isConcurrent: true, before: declareRules("--txid", "unique-per-date"),
		excludes: isNoRaceWithATransactionID},
	{name: "may-repeat", between: declareRules("--txid", "may-repeat"), excludes: hasTransactionID},
	{name: "unique-end-to-end-id", between: declareRules("--end-to-end-id", "unique"), excludes: func(p pair) bool {
		return hasGeneratedID(p) && p.outcome == outcomeLost // Beside a UETR such a TxId is refused.
	}},
	{name: "replaced-key", between: (*firm).replaceEncryptionKey},
	{name: "lost-key", before: (*firm).replaceEncryptionKey, between: (*firm).loseEncryptionKey, mayRefuse: true},
	{name: "snapshot", between: (*firm).startIndexesAtSnapshot, mayRefuse: true},
	{name: "upgrade", firstRelease: "0.4.0", excludes: isUnmatchedAfterUpgrade},
	{name: "activation", firstRelease: "0.4.0", between: (*firm).activateLatestProtocol,
		excludes: isUnmatchedAfterUpgrade},
	{name: "end-to-end-id-from-the-start", before: declareRules("--end-to-end-id", "unique"), hasUniqueEndToEndIDs: true,
		excludes: func(p pair) bool { return !hasEndToEndID(p) }},
	{name: "both-declarations", before: declareBothRules, hasUniqueEndToEndIDs: true, excludes: func(p pair) bool {
		// An EndToEndId meets a TxId only by its key or in the details of a use, and a link or a withdrawal may have neither.
		hidesTransactionID := p.first.role == roleTransactionID && (p.outcome == outcomeDuplicate ||
			p.outcome == outcomeWithdrawn && p.first.hasThreeIdentifiers())
		return isUnmatchedDatedID(p) || p.first.hasThreeIdentifiers() && p.second.isSDK || hasGeneratedID(p) ||
			hidesTransactionID && p.second.role == roleEndToEndID
	}},
	{name: "both-declarations-concurrent", isConcurrent: true, before: declareBothRules, hasUniqueEndToEndIDs: true,
		excludes: func(p pair) bool {
			return isNoRaceWithATransactionID(p) || p.first.hasThreeIdentifiers() || p.second.hasThreeIdentifiers()
		}},
}

var declareBothRules = declareRules("--txid", "unique-per-date", "--end-to-end-id", "unique")

// isUnmatchedDatedID selects the pairs in which only a search finds a dated TxId. A TestKnownIssue has such a pair.
func isUnmatchedDatedID(p pair) bool {
	return p.first.role == roleTransactionID && p.second.isSDK &&
		(p.first.spelling.name == nameCompact && p.second.spelling.name != nameCompact || p.outcome == outcomeDuplicate)
}

func isNoRaceWithATransactionID(p pair) bool {
	return p.outcome != outcomeSettled || p.first.spelling.family != familyText || !hasTransactionID(p)
}

// hasThreeIdentifiers reports whether the reference is a TxId beside a UETR. With a unique EndToEndId, no key is free.
func (s side) hasThreeIdentifiers() bool {
	return s.role == roleTransactionID && s.name != "pacs008-txid"
}

// isUnmatchedAfterUpgrade selects the pairs in which only a search finds what release 0.4.0 has sent.
func isUnmatchedAfterUpgrade(p pair) bool {
	return p.first.isSDK || p.second.isSDK && p.outcome != outcomeLost && (hasGeneratedID(p) ||
		p.first.spelling.name != p.second.spelling.name || p.outcome == outcomeDuplicate ||
		p.second.role == roleKey && p.first.spelling.name != "lower" && p.first.spelling.name != "plain")
}

func declareRules(flags ...string) func(*firm) {
	return func(f *firm) { f.requireCommand(append([]string{"identifiers", "declare"}, flags...)...) }
}

// expireIDs shortens the ID retention until the ledger has forgotten every ID so far, and then restores it.
func (f *firm) expireIDs() {
	setRetention := func(retentionMs int64) {
		require.NoError(f.t, f.network.ApplyVote(devnettest.NewContext(f.t), governance.Action{
			Kind: governance.SetParameter, Name: governance.ParameterIDRetentionMs, Value: uint64(retentionMs),
		}))
	}
	payer := devnettest.NewClient(f.t, f.network, 0)
	marker := client.NewTransfer(fundingAccount, creditAccount, 1, "EUR")
	_, err := payer.Submit(f.t.Context(), marker)
	require.NoError(f.t, err)
	setRetention((5 * time.Second).Milliseconds())
	devnettest.WaitUntil(f.t, "the ledger has forgotten the first attempts", func() bool {
		_, _ = payer.Submit(f.t.Context(), client.NewTransfer(fundingAccount, creditAccount, 1, "EUR")) // It adds a block.
		positions, err := payer.FindConsumedIDs(f.t.Context(), payerName, []string{marker.ID})
		return err == nil && positions[0] == client.Position{}
	})
	devnettest.WaitUntil(f.t, "the retention is restored", func() bool {
		return f.network.ApplyVote(f.t.Context(), governance.Action{
			Kind: governance.SetParameter, Name: governance.ParameterIDRetentionMs,
			Value: uint64(chain.GetDefaultParameters().IDRetentionMs),
		}) == nil
	})
}

// replaceEncryptionKey publishes and declares a new key, and keeps the earlier ones.
func (f *firm) replaceEncryptionKey() {
	member, directory := f.network.Members[0], f.t.TempDir()
	keyPath, changePath := filepath.Join(directory, "encryption.key"), filepath.Join(directory, "change.json")
	publicKey, err := devnettest.RunCommand(f.t, "keys", "generate", keyPath)
	require.NoError(f.t, err)
	f.setEncryptionKeys(append(f.profile.EncryptionKeyFiles, keyPath))
	_, err = devnettest.RunCommand(f.t, "governance", "propose", "--genesis", f.profile.GenesisFile, "--author", payerName,
		"--output", changePath, "set_encryption_key", payerName, strings.TrimSpace(publicKey))
	require.NoError(f.t, err)
	_, err = devnettest.RunCommand(f.t, "governance", "sign", changePath, "--key", keyPath, "--key",
		member.GetPaymentKeyPath(), "--key", filepath.Join(member.Directory, home.ConsensusKeyPath))
	require.NoError(f.t, err)
	f.requireCommand("governance", "submit", changePath)
	f.requireCommand("identifiers", "declare")
}

func (f *firm) setEncryptionKeys(paths []string) {
	f.profile.EncryptionKeyFiles = paths
	require.NoError(f.t, client.WriteProfile(f.network.Members[0].GetProfilePath(), f.profile))
}

// loseEncryptionKey follows the runbook for a machine that is lost with its encryption key and its indexes.
func (f *firm) loseEncryptionKey() {
	f.setEncryptionKeys(nil)
	f.removeIndexes()
	f.replaceEncryptionKey()
}

func (f *firm) listIndexPaths() []string {
	return []string{
		filepath.Join(f.network.Members[0].Directory, payerName+".index"),
		filepath.Join(f.gateway.Directory, payerName+".index"),
	}
}

func (f *firm) removeIndexes() {
	for _, path := range f.listIndexPaths() {
		require.NoError(f.t, os.RemoveAll(path))
	}
}

func (f *firm) startIndexesAtSnapshot() {
	f.removeIndexes()
	path := filepath.Join(f.t.TempDir(), "snapshot.bin")
	devnettest.WaitUntil(f.t, "a snapshot is exported", func() bool {
		_, err := devnettest.RunCommand(f.t, "snapshot", "export", "--home", f.network.Members[0].Directory, path)
		return err == nil
	})
	for _, indexPath := range f.listIndexPaths() {
		f.requireCommand("index", "--snapshot", path, "--index", indexPath)
	}
}

func (f *firm) activateLatestProtocol() {
	payer := devnettest.NewClient(f.t, f.network, 0)
	addBlock := func() *client.Receipt {
		receipt, err := payer.Submit(f.t.Context(), client.NewTransfer(fundingAccount, creditAccount, 1, "EUR"))
		require.NoError(f.t, err)
		return receipt
	}
	for _, member := range f.network.Members {
		require.NoError(f.t, f.network.ApplyVote(devnettest.NewContext(f.t), governance.Action{
			Kind: governance.DeclareProtocol, Name: member.Name, Value: chain.LatestProtocolVersion,
		}))
	}
	devnettest.WaitUntil(f.t, "the activation is scheduled", func() bool {
		return f.network.ApplyVote(f.t.Context(), governance.Action{
			Kind: governance.ActivateProtocol, Value: chain.LatestProtocolVersion,
			Height: addBlock().Commit.Header.Height + 4*chain.DefaultPipelineDepth + 20,
		}) == nil
	})
	devnettest.WaitUntil(f.t, "the latest protocol is active", func() bool {
		addBlock()
		_, err := payer.FetchLatestEpoch(f.t.Context())
		return err == nil && f.network.Verifier.GetActiveProtocol().Version == chain.LatestProtocolVersion
	})
}
