package compatibility

import (
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/node/home"
	"github.com/wickerline/wickerline/internal/remotesigner"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/storage/signinglog"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
	"github.com/wickerline/wickerline/internal/validator/fork"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

const (
	agentsText = "agent,currency,account\nPAYRDEFF,EUR,firm-000/EUR\nPAYEFRPP,EUR,firm-002/EUR\n"
	// paymentFormat is a pacs.008 message with every element of a payment's identity. It takes the creation time.
	paymentFormat = `<FIToFICstmrCdtTrf><GrpHdr><MsgId>m</MsgId><CreDtTm>%s</CreDtTm><NbOfTxs>1</NbOfTxs></GrpHdr>
<CdtTrfTxInf><PmtId><EndToEndId>order-9</EndToEndId><TxId>wages</TxId><UETR>0b9f2d4e-1c3a-4e5f-8a7b-6c5d4e3f2a1b</UETR>
</PmtId><IntrBkSttlmAmt Ccy="EUR">0.25</IntrBkSttlmAmt><Dbtr><Nm>Ada</Nm></Dbtr>
<DbtrAgt><FinInstnId><BICFI>PAYRDEFF</BICFI></FinInstnId></DbtrAgt>
<CdtrAgt><FinInstnId><BICFI>PAYEFRPP</BICFI></FinInstnId></CdtrAgt>
<Cdtr><Nm>Grace</Nm></Cdtr><RmtInf><Ustrd>Wages</Ustrd></RmtInf></CdtTrfTxInf></FIToFICstmrCdtTrf>
`
)

// generateV2Operations commits every operation and every kind of state that protocol 2 adds, and writes the firm's
// files for them.
func generateV2Operations(current program, network *devnet.Network, directory string) {
	payer, payee := network.Members[0], network.Members[1]
	generateV2Change(current, network, directory)

	current.runAs(payer, "hold", "firm-000/USD", "firm-001/USD", "7", "USD", "--id", "accepted")
	current.runAs(payee, "accept", payer.Name, "accepted")
	current.runAs(payee, "return", payer.Name, "accepted", "2")
	current.runAs(payer, "hold", "firm-000/USD", "firm-001/USD", "1", "USD", "--id", "rejected")
	current.runAs(payee, "reject", payer.Name, "rejected")
	current.runAs(payer, "hold", "firm-000/USD", "firm-001/USD", "3", "USD", "--id", "open")
	current.runAs(payee, "account", "require-holds", "firm-001/USD")

	legDirectory, groupPath := current.t.TempDir(), filepath.Join(directory, preparedFileName)
	legPaths := []string{filepath.Join(legDirectory, "first.json"), filepath.Join(legDirectory, "second.json")}
	current.runAs(payer, "transfer", "firm-000/USD", "firm-001/USD", "10", "USD", "--prepare", legPaths[0])
	current.runAs(payee, "transfer", "firm-001/JPY", "firm-000/JPY", "1000", "JPY", "--prepare", legPaths[1])
	current.runAs(payer, "group", legPaths[0], legPaths[1], "--prepare", groupPath)
	current.runAs(payee, "prepared", "approve", groupPath)
	current.runAs(payer, "prepared", "submit", groupPath)

	paymentPath, agentsPath := filepath.Join(directory, "payment.xml"), filepath.Join(directory, "agents.csv")
	require.NoError(current.t, errors.Join(
		os.WriteFile(paymentPath, fmt.Appendf(nil, paymentFormat, time.Now().Format(time.RFC3339)), 0o600),
		os.WriteFile(agentsPath, []byte(agentsText), 0o600)))
	current.runAs(payer, "import", paymentPath, "--agents", agentsPath)
}

// generateV2Change passes the governance actions of protocol 2, and keeps the encryption key of firm-001.
func generateV2Change(current program, network *devnet.Network, directory string) {
	t, keyDirectory, path := current.t, current.t.TempDir(), filepath.Join(directory, changeV2FileName)
	signArguments, publicKeys := []string{"governance", "sign", path}, map[string]string{}
	for _, name := range []string{"encryption", "clerk", "observer"} {
		keyPath := filepath.Join(keyDirectory, name)
		publicKeys[name] = current.run("keys", "generate", keyPath)
		signArguments = append(signArguments, "--key", keyPath)
	}
	paymentKey := network.Members[2].PaymentKey.GetPublicKey()
	current.proposeChange(network, path,
		"set_encryption_key", "firm-001", publicKeys["encryption"],
		"set_payment_keys", "firm-002", paymentKey.String()+","+publicKeys["clerk"],
		"set_key_role", "firm-002", publicKeys["clerk"], "EUR:max=500:approval=100",
		"set_quota", "firm-002", "accounts", fmt.Sprint(accountQuota),
		"declare_protocol", "firm-002", fmt.Sprint(chain.LatestProtocolVersion),
		"admit_observer", observerName, "local", publicKeys["observer"])
	current.run(signArguments...)
	current.signChange(path, network.Members...)
	current.runAs(network.Members[0], "governance", "submit", path)

	key, err := home.ReadKey(filepath.Join(keyDirectory, "encryption"))
	require.NoError(t, err)
	seed := key.GetSeed()
	require.NoError(t, os.WriteFile(filepath.Join(directory, seedFileName), hex.AppendEncode(nil, seed[:]), 0o600))
}

// generateJoinedData writes the data directory of a validator that has installed the snapshot and backfilled.
func generateJoinedData(current program, network *devnet.Network, directory string) {
	t, validator := current.t, network.Validators[1]
	require.NoError(t, errors.Join(validator.Stop(), validator.Wipe()))
	current.run("snapshot", "import", "--home", validator.Directory, filepath.Join(directory, snapshotFileName))
	require.NoError(t, validator.Start())
	require.Eventually(t, func() bool {
		_, err := devnettest.RunCommand(t, "block", "1", "--profile", validator.GetProfilePath(),
			"--endpoint", validator.APIAddress, "--timeout", "1s")
		return err == nil
	}, devnettest.Timeout, 100*time.Millisecond, "block 1 is backfilled")
	require.NoError(t, validator.Kill())
	require.NoError(t, os.CopyFS(filepath.Join(directory, joinedDirectoryName),
		os.DirFS(filepath.Join(validator.Directory, dataDirectoryName))))
}

// generateV2ValidatorFiles writes signer.toml, and the records that only a rollback and a fork leave.
func generateV2ValidatorFiles(current program, network *devnet.Network, directory string) {
	t, signerHome := current.t, filepath.Join(current.t.TempDir(), "signer")
	current.run("signer", "init", "--home", signerHome, "--validator-home", network.Members[3].Directory,
		"--address", "127.0.0.1:7403")
	require.NoError(t, os.Rename(filepath.Join(signerHome, remotesigner.ConfigFileName),
		filepath.Join(directory, remotesigner.ConfigFileName)))

	data, err := disk.OpenDirectory(filepath.Join(directory, rollbackDirectoryName))
	require.NoError(t, err)
	defer data.Close()
	require.NoError(t, signinglog.Create(data))
	log, err := signinglog.Open(data, network.ChainID, signinglog.Options{})
	require.NoError(t, err)
	log.MarkRestored("restored for the fixtures")
	log.Abstain(abstainedHeight, abstainedRoundCount-1)
	require.NoError(t, log.Close())
	generateForkEvidence(t, data, verifyReceipt(t, network.Genesis, readFile(t, directory, receiptFileName)).Commit)
}

// generateForkEvidence pairs commit with an altered copy. Stored evidence is not verified again.
func generateForkEvidence(t *testing.T, data disk.FS, commit chain.Commit) {
	require.NoError(t, data.MakeDirectory(fork.Directory))
	require.NoError(t, disk.ReplaceFile(data, fmt.Sprintf("%s/%020d.resolved", fork.Directory, commit.Header.Height-1), nil))
	log, err := fork.Open(data, chain.Incarnation{})
	require.NoError(t, err)
	header := *commit.Header
	header.TimeMs++
	other := chain.Commit{Header: &header, Certificate: commit.Certificate}
	require.NoError(t, log.Record(&wire.Fork{First: commit, Second: other}))
}
