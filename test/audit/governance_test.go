package audit

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/hex"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/wickerline/wickerline/internal/testbed/devnet"
)

// governanceChange is a vote that starts an epoch. It has only the fields of its actions.
type governanceChange struct {
	Key operationKey
	// NewKey, in the file KeyPath, is the consensus key of the validator with that index.
	Validator        int
	NewKey           ed25519.PublicKey
	KeyPath          string
	Currency         currency
	Admitted         firm
	IsRemoval        bool   // The last validator leaves.
	ActivationHeight uint64 // The first height of ProtocolVersion.
	ProtocolVersion  int
}

func (a *audit) listChanges() (changes []governanceChange) {
	a.update(func(r *record) { changes = r.Changes })
	return changes
}

// listServerKeys returns the observers' keys, the consensus keys of the genesis file and the staged ones.
func (a *audit) listServerKeys() (keys []ed25519.PublicKey) {
	a.update(func(r *record) { keys = slices.Clone(r.ObserverKeys) })
	for _, f := range a.record.Genesis.Firms {
		keys = append(keys, f.getConsensusKey())
	}
	for _, change := range a.listChanges() {
		if change.NewKey != nil {
			keys = append(keys, change.NewKey)
		}
	}
	return keys
}

func (a *audit) fetchEpochChanges(afterNumber int) [][]byte {
	var answer struct{ Changes [][]byte }
	for start, attempt := time.Now(), 0; time.Since(start) < recoveryLimit; attempt++ {
		validator := attempt % len(a.members)
		err := a.getLocalClient(validator).callMethod(a.t.Context(), validator, "ListEpochChanges",
			request{"after_number": afterNumber}, &answer)
		if err == nil && len(answer.Changes) > 0 {
			return answer.Changes
		}
		time.Sleep(10 * time.Millisecond)
	}
	return nil
}

func readKeyFile(path string) (ed25519.PrivateKey, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	block, _ := pem.Decode(data)
	if block == nil {
		return nil, fmt.Errorf("%s has no PEM block", path)
	}
	key, err := x509.ParsePKCS8PrivateKey(block.Bytes)
	if err != nil {
		return nil, err
	}
	return key.(ed25519.PrivateKey), nil
}

func createKeyFile(path string) (ed25519.PrivateKey, error) {
	_, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	encoded, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return nil, err
	}
	return key, os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encoded}), 0o600)
}

type action struct {
	Kind, Name, Site, PeerAddress string
	Stake, Value, Height          int64
	ConsensusKey                  hash
	PaymentKeys                   []hash
	Currencies                    []string
	Suffix                        encoder // What protocol 2 appends for the kind.
}

func (e encoder) addAction(a action) encoder {
	e = e.addString8(a.Kind).addString8(a.Name).addString8(a.Site).addInt64(a.Stake).addBytes(a.ConsensusKey[:])
	e = e.addString8(a.PeerAddress).addUint32(len(a.PaymentKeys))
	for _, key := range a.PaymentKeys {
		e = e.addBytes(key[:])
	}
	e = e.addUint32(len(a.Currencies))
	for _, code := range a.Currencies {
		e = e.addString8(code)
	}
	return e.addInt64(a.Value).addInt64(a.Height).addBytes(a.Suffix)
}

func getPublicKey(key ed25519.PrivateKey) hash { return hash(key.Public().(ed25519.PublicKey)) }

func getConsensusKeyPath(v *devnet.Validator) string {
	return filepath.Join(cmp.Or(v.Signer, v).Directory, "keys", "consensus.key")
}

// signChange returns a payload that is signed by newKeys, and by the genesis validators' current consensus keys.
func (a *audit) signChange(actions []action, newKeys []ed25519.PrivateKey) string {
	keys := slices.Clone(newKeys)
	for _, v := range a.validators {
		key, err := readKeyFile(cmp.Or(a.rotatedKeyPaths[v.Index], getConsensusKeyPath(v)))
		if assert.NoError(a.t, err) {
			keys = append(keys, key)
		}
	}
	return a.encodeChange(authorVote, actions, keys)
}

// encodeChange returns a payload that keys have signed.
func (a *audit) encodeChange(author string, actions []action, keys []ed25519.PrivateKey) string {
	body := encoder{1}.addBytes(a.record.ChainID[:]).addString8(author).addInt64(time.Now().Add(time.Hour).UnixMilli())
	body = body.addUint32(len(actions))
	for _, action := range actions {
		body = body.addAction(action)
	}
	digest := computeTaggedHash("change", body)
	keys = slices.Clone(keys)
	slices.SortFunc(keys, func(x, y ed25519.PrivateKey) int {
		return bytes.Compare(x[ed25519.SeedSize:], y[ed25519.SeedSize:])
	})
	body = body.addUint32(len(keys))
	for _, key := range keys {
		body = body.addBytes(key[ed25519.SeedSize:]).addBytes(ed25519.Sign(key,
			encodeTag("change-signature").addBytes(digest[:])))
	}
	return string(body)
}

// submitChange returns the height at which a vote for actions settled. The caller holds changeMutex.
func (a *audit) submitChange(actions []action, newKeys ...ed25519.PrivateKey) uint64 {
	a.changeCount++
	o := operation{Signer: devnet.GetFirmName(0), ID: fmt.Sprint("govern-", a.changeCount), Kind: kindGovern,
		CreatedAtMs: time.Now().UnixMilli(), Payload: a.signChange(actions, newKeys)}
	var answer submission
	for start := time.Now(); answer.Receipt == nil && answer.Failure == "" && time.Since(start) < recoveryLimit; {
		answer = <-a.submitBySDK(o)
	}
	if !assert.NotNil(a.t, answer.Receipt, "receipt of %s; failure %q", o.ID, answer.Failure) {
		return 0
	}
	r := answer.Receipt
	a.logEvent("%s (%s) has the result %v at height %d", o.ID, actions[0].Kind, r.Result, r.Position.Height)
	assert.EqualValues(a.t, outcomeSettled, r.Result.Outcome, "outcome of %s", o.ID)
	return cmp.Or(r.Result.Original.Height, r.Position.Height)
}

// submitEpochChange records change first, so that the HTTP clients accept its key. It returns the epoch's start height.
func (a *audit) submitEpochChange(change governanceChange, actions []action, newKeys ...ed25519.PrivateKey) uint64 {
	change.Key = operationKey{devnet.GetFirmName(0), fmt.Sprint("govern-", a.changeCount+1)}
	addEntry(&a.recorder, &a.record.Changes, change)
	height := a.submitChange(actions, newKeys...)
	return max(height+a.record.Genesis.PipelineDepth, change.ActivationHeight)
}

// waitForHeight returns once a client has verified height, and fails the run after recoveryTimeout.
func (a *audit) waitForHeight(height uint64) {
	assert.Eventually(a.t, func() bool { return a.getKnownHeight() >= height }, recoveryTimeout, 10*time.Millisecond,
		"no block at height %d", height)
}

// changeEpoch stages a new consensus key on the first target, and votes for it and for a new currency. It kills
// every target on the receipt, which is a few heights before the epoch starts.
func (i *injection) changeEpoch() {
	i.changeMutex.Lock()
	defer i.changeMutex.Unlock()
	v, number := i.targets[0], len(i.listChanges())
	change := governanceChange{Validator: v.Index,
		KeyPath:  filepath.Join(v.Directory, "keys", fmt.Sprintf("consensus-%d.key", number)),
		Currency: currency{fmt.Sprintf("X%c%c", 'A'+number/26, 'A'+number%26), uint8(i.random.IntN(19))}}
	key, err := createKeyFile(change.KeyPath)
	if !assert.NoError(i.t, err) {
		return
	}
	change.NewKey = key.Public().(ed25519.PublicKey)
	i.killAtOnce(v) // A validator loads its keys at start.
	i.submitEpochChange(change, []action{
		{Kind: "set_consensus_key", Name: v.Name, ConsensusKey: getPublicKey(key)},
		{Kind: "add_currency", Name: change.Currency.Code, Value: int64(change.Currency.Decimals)},
	}, key)
	i.rotatedKeyPaths[v.Index] = change.KeyPath
	forEachTarget((*injection).killAtOnce)(i)
	i.verifyCurrencyBySDK(change)
}

// verifyCurrencyBySDK asserts that the client that holds the receipt of change lists its currency.
func (i *injection) verifyCurrencyBySDK(change governanceChange) {
	sdk := i.clients[devnet.GetFirmName(0)].sdk
	listed, err := sdk.ListCurrencies(i.t.Context())
	for start := time.Now(); err != nil && time.Since(start) < recoveryLimit &&
		sleepFor(i.t.Context(), 100*time.Millisecond); {
		listed, err = sdk.ListCurrencies(i.t.Context())
	}
	var actual []currency
	for _, c := range listed {
		actual = append(actual, currency{c.Code, c.Decimals})
	}
	assert.Contains(i.t, actual, change.Currency, "ListCurrencies, with error %v", err)
}

// checkEpochs recomputes each epoch from the genesis file and the changes, and compares every header with them.
func checkEpochs(r *record, report reporter) {
	if len(r.Epochs) != len(r.Changes) {
		report("%d epochs follow genesis, expected %d", len(r.Epochs), len(r.Changes))
		return
	}
	if len(r.Epochs) == 0 {
		return
	}
	consumers := listConsumers(r)
	firms, currencies := slices.Clone(r.Genesis.Firms), slices.Clone(r.Genesis.Currencies)
	version := r.Genesis.Parameters.ProtocolVersion
	for index, change := range r.Changes {
		e, startHeight := r.Epochs[index], consumers[change.Key].Position.Height+r.Genesis.PipelineDepth
		switch {
		case change.ActivationHeight > 0:
			version = change.ProtocolVersion
			startHeight = change.ActivationHeight
		case change.IsRemoval:
			firms = firms[:len(firms)-1]
		case change.Admitted.Name != "":
			firms = append(firms, change.Admitted)
		default:
			firms[change.Validator].ConsensusKey = hex.EncodeToString(change.NewKey)
			currencies = append(currencies, change.Currency)
		}
		if e.StartHeight != startHeight || e.ProtocolVersion != version || !slices.Equal(e.Firms, firms) ||
			!slices.Equal(e.Currencies, currencies) {
			report("epoch %+v, expected start_height %d, protocol %d, validators %v and currencies %v",
				e, startHeight, version, firms, currencies)
		}
	}
	for index, b := range r.Chain {
		if later := index + int(r.Genesis.PipelineDepth); later < len(r.Chain) &&
			r.Chain[later].EpochHash != b.NextEpochHash {
			report("block %d has epoch_hash %x, expected %x", later+1, r.Chain[later].EpochHash, b.NextEpochHash)
		}
	}
}
