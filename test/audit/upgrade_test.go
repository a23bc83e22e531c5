package audit

import (
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

const (
	// activationDelay is the number of heights from a vote to its protocol.
	activationDelay = 200
	// receiptSampleInterval is the share of the receipts that a new verifier checks at the end.
	receiptSampleInterval      = 50
	maxConcurrentConfirmations = 16
)

func TestLiveUpgradeFromProtocolV5KeepsThePromises(t *testing.T) {
	setFlag(t, "previous-binary", devnettest.FindReleaseBinary(t, "0.4.0"))
	setFlag(t, "script", "upgrade-some,kill,downgrade,upgrade,admit,pause+kill,activate+pause,kill")
	enableAllClients(t)
	runAudit(t)
}

func setFlag(t *testing.T, name, value string) {
	previous := flag.Lookup(name).Value.String()
	require.NoError(t, flag.Set(name, value))
	t.Cleanup(func() { require.NoError(t, flag.Set(name, previous)) })
}

// waitUntilSigning returns once v is ready and signs at the highest height that a client had verified at the call.
func (a *audit) waitUntilSigning(v *devnet.Validator) {
	height, c := a.getKnownHeight(), a.getLocalClient(v.Index%len(a.members))
	assert.Eventually(a.t, func() bool {
		status, err := c.getNodeStatus(a.t.Context(), v.Index)
		return err == nil && status.Ready && status.Signing && status.Height >= height
	}, recoveryTimeout, 20*time.Millisecond, "%s is not signing at height %d", v.Name, height)
}

// getBinary returns the program that a validator runs after upgradeCount upgrades.
func getBinary(upgradeCount int) string {
	if upgradeCount == 0 && *previousBinaryPath != "" {
		return *previousBinaryPath
	}
	return *binaryPath
}

func (i *injection) upgradeBinaries() {
	time.Sleep(*faultDuration)
	i.upgradeCount++
	i.replaceBinaries(i.targets, i.upgradeCount)
	for _, v := range i.downValidators {
		v.SetBinary(getBinary(i.upgradeCount))
		i.upgradeCounts[v.Index] = i.upgradeCount
	}
}

// downgradeBinary returns one of the validators that upgrade-some has upgraded to the program of the others.
func (i *injection) downgradeBinary() {
	index := slices.IndexFunc(i.targets, func(v *devnet.Validator) bool {
		return i.upgradeCounts[v.Index] > i.upgradeCount
	})
	if assert.GreaterOrEqual(i.t, index, 0, "downgrade must follow upgrade-some") {
		i.replaceBinaries(i.targets[index:index+1], i.upgradeCount)
	}
}

// replaceBinaries replaces one validator's program after another, after SIGTERM or SIGKILL.
func (i *injection) replaceBinaries(validators []*devnet.Validator, upgradeCount int) {
	for _, v := range validators {
		assert.NoError(i.t, []func() error{v.Stop, v.Kill}[i.random.IntN(2)]())
		v.SetBinary(getBinary(upgradeCount))
		i.upgradeCounts[v.Index] = upgradeCount
		i.startValidator(v, false)
		i.waitUntilSigning(v)
		i.sleepUpTo(*faultDuration)
	}
}

// activateProtocolV6 runs while batches of version 1 are in flight.
func (i *injection) activateProtocolV6() {
	const version = 6
	var actions []action
	for _, member := range i.members {
		actions = append(actions, action{Kind: "declare_protocol", Name: member.Name, Value: version})
	}
	i.changeMutex.Lock()
	height := i.getKnownHeight() + activationDelay
	i.submitEpochChange(governanceChange{ActivationHeight: height, ProtocolVersion: version},
		append(actions, action{Kind: "activate_protocol", Value: version, Height: int64(height)}))
	i.changeMutex.Unlock()
	i.waitForHeight(height)
}

func (a *audit) getCandidate() *devnet.Validator { return a.network.Validators[len(a.validators)] }

// admitCandidate adds a validator that starts with an empty disk. It takes no part in the load and the other faults.
func (i *injection) admitCandidate() {
	i.changeMutex.Lock()
	defer i.changeMutex.Unlock()
	v := i.getCandidate()
	consensusKey, err := readKeyFile(getConsensusKeyPath(v))
	if !assert.NoError(i.t, err) {
		return
	}
	seed := v.PaymentKey.GetSeed()
	paymentKey, publicKey := ed25519.NewKeyFromSeed(seed[:]), getPublicKey(consensusKey)
	change := governanceChange{NewKey: publicKey[:], Admitted: firm{v.Name, 1, hex.EncodeToString(publicKey[:])}}
	i.startValidator(v, false)
	i.waitForHeight(i.submitEpochChange(change, []action{{Kind: "admit_firm", Name: v.Name, Site: v.Site, Stake: 1,
		ConsensusKey: publicKey, PeerAddress: v.PeerAddress, PaymentKeys: []hash{getPublicKey(paymentKey)}}},
		consensusKey, paymentKey))
	i.waitUntilSigning(v)
}

// removeCandidate leaves the removed validator running, with its published address, as a source of stale answers.
func (i *injection) removeCandidate() {
	i.changeMutex.Lock()
	defer i.changeMutex.Unlock()
	i.waitForHeight(i.submitEpochChange(governanceChange{IsRemoval: true},
		[]action{{Kind: "remove_firm", Name: i.getCandidate().Name}}))
}

// saveReceipt keeps a sample of the receipts.
func (a *audit) saveReceipt(receipt *client.Receipt) {
	a.update(func(r *record) {
		if len(r.Submissions)%receiptSampleInterval == 0 {
			a.savedReceipts = append(a.savedReceipts, receipt)
		}
	})
}

// verifySavedReceipts exports the receipts, and verifies the files offline, newest first, from the genesis file.
func (a *audit) verifySavedReceipts() {
	genesis, err := client.ReadGenesis(a.network.GetGenesisPath())
	require.NoError(a.t, err)
	verifier, err := client.NewVerifier(genesis)
	require.NoError(a.t, err)
	var imports errgroup.Group
	imports.SetLimit(maxConcurrentConfirmations)
	for _, saved := range slices.Backward(a.savedReceipts) {
		file, err := a.network.Verifier.ExportReceipt(saved)
		require.NoError(a.t, err)
		imported, err := verifier.ImportReceipt(file)
		imports.Go(func() error {
			if errors.Is(err, client.ErrRetiredKeys) && a.hasRetiredKeys(saved) {
				imported, err = a.importConfirmedReceipt(verifier, saved)
			}
			if err != nil {
				return fmt.Errorf("receipt of %s %q at height %d: %w",
					saved.Signer, saved.Operation.ID, saved.Commit.Header.Height, err)
			}
			assert.Equal(a.t, convertReceipt(saved), convertReceipt(imported))
			return nil
		})
	}
	require.NoError(a.t, imports.Wait())
	a.logEvent("%d saved receipts verify from the genesis file", len(a.savedReceipts))
}

// hasRetiredKeys reports whether, in some later epoch, the receipt's signers no longer exclude another block, by the
// rule of "Ancestry proofs" in docs/reference/formats.md.
func (a *audit) hasRetiredKeys(saved *client.Receipt) bool {
	certificate, height := saved.Commit.Certificate, saved.Commit.Header.Height
	if certificate.Ancestry != nil {
		certificate, height = certificate.Ancestry.Descendant.Certificate, certificate.Ancestry.Descendant.Header.Height
	}
	certifying, _ := a.verifier.getEpoch(header{Height: height})
	return slices.ContainsFunc(a.verifier.listEpochs(), func(later epoch) bool {
		remainingStake := -int64(sumStake(later.Firms) / 3)
		for index := range certificate.Signers.IterateIndexes() {
			signer := certifying.Firms[index]
			if at := slices.IndexFunc(later.Firms, func(f firm) bool { return f.ConsensusKey == signer.ConsensusKey }); at >= 0 {
				remainingStake += int64(min(signer.Stake, later.Firms[at].Stake))
			}
		}
		return later.Number > certifying.Number && 3*remainingStake < int64(sumStake(certifying.Firms))
	})
}

// importConfirmedReceipt imports the file that "receipt confirm" prints.
func (a *audit) importConfirmedReceipt(verifier *client.Verifier, saved *client.Receipt) (*client.Receipt, error) {
	var confirmed *client.Receipt
	if err := retryFinalRead(a.t.Context(), func() (err error) {
		confirmed, err = client.ConfirmReceipt(a.t.Context(), a.clients[a.members[0].Name].sdk, saved)
		return err
	}); err != nil {
		return nil, err
	}
	file, err := a.network.Verifier.ExportReceipt(confirmed)
	if err != nil {
		return nil, err
	}
	return verifier.ImportReceipt(file)
}

// findLongestBlockGap returns the longest time between two blocks, until the last epoch has filled the pipeline.
func findLongestBlockGap(r *record) (gap time.Duration) {
	lastHeight := uint64(len(r.Chain))
	if len(r.Epochs) > 0 {
		lastHeight = min(lastHeight, r.Epochs[len(r.Epochs)-1].StartHeight+r.Genesis.PipelineDepth)
	}
	for index := 1; index < int(lastHeight); index++ {
		gap = max(gap, time.Duration(r.Chain[index].TimeMs-r.Chain[index-1].TimeMs)*time.Millisecond)
	}
	return gap
}
