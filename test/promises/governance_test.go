package promises

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/hex"
	"encoding/pem"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/wickerline/wickerline/internal/testbed/devnet"
)

// governanceChange is a vote that rotates one validator's consensus key and adds a currency.
type governanceChange struct {
	Key       operationKey
	Validator int
	NewKey    ed25519.PublicKey
	KeyPath   string
	Currency  currency
}

func (a *audit) listChanges() (changes []governanceChange) {
	a.update(func(r *record) { changes = r.Changes })
	return changes
}

// listConsensusKeys returns the genesis keys and the staged ones.
func (a *audit) listConsensusKeys() (keys []ed25519.PublicKey) {
	for _, f := range a.record.Genesis.Firms {
		keys = append(keys, f.getConsensusKey())
	}
	for _, change := range a.listChanges() {
		keys = append(keys, change.NewKey)
	}
	return keys
}

func (a *audit) fetchEpochChanges(afterNumber int) [][]byte {
	var answer struct{ Changes [][]byte }
	for start, attempt := time.Now(), 0; time.Since(start) < recoveryLimit; attempt++ {
		validator := attempt % len(a.network.Members)
		err := a.getLocalClient(validator).callMethod(a.t.Context(), validator, "ListEpochChanges", request{"after_number": afterNumber}, &answer)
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

func createKeyFile(path string) (ed25519.PublicKey, error) {
	publicKey, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	encoded, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return nil, err
	}
	return publicKey, os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encoded}), 0o600)
}

// addAction encodes an action that uses only the firm's name, its consensus key and the value.
func (e encoder) addAction(kind, name string, consensusKey []byte, value int64) encoder {
	e = e.addString8(kind).addString8(name).addString8("").addInt64(0).addBytes(consensusKey).addString8("").addUint32(0)
	return e.addUint32(0).addInt64(value).addInt64(0)
}

// signChange returns the payload of change, signed by its new key and by the keys in force after the earlier changes.
func (a *audit) signChange(change governanceChange, earlier []governanceChange) (string, error) {
	body := encoder{1}.addBytes(a.record.ChainID[:]).addString8("").addInt64(time.Now().Add(time.Hour).UnixMilli()).addUint32(2).
		addAction("set_consensus_key", a.network.Members[change.Validator].Name, change.NewKey, 0).
		addAction("add_currency", change.Currency.Code, make([]byte, ed25519.PublicKeySize), int64(change.Currency.Decimals))
	digest := computeTaggedHash("change", body)
	var paths []string
	for _, v := range a.network.Validators {
		paths = append(paths, filepath.Join(v.Directory, "keys", "consensus.key"))
	}
	for _, c := range earlier {
		paths[c.Validator] = c.KeyPath
	}
	signatures := map[string][]byte{}
	for _, path := range append(paths, change.KeyPath) {
		key, err := readKeyFile(path)
		if err != nil {
			return "", err
		}
		signatures[string(key.Public().(ed25519.PublicKey))] = ed25519.Sign(key, encodeTag("change-signature").addBytes(digest[:]))
	}
	body = body.addUint32(len(signatures))
	for _, key := range slices.Sorted(maps.Keys(signatures)) {
		body = body.addBytes([]byte(key)).addBytes(signatures[key])
	}
	return string(body), nil
}

// changeEpoch stages a new consensus key on the first target, and votes for it and for a new currency. It kills
// every target on the receipt, which is a few heights before the epoch starts.
func (i *injection) changeEpoch() {
	i.changeMutex.Lock()
	defer i.changeMutex.Unlock()
	v, earlier := i.targets[0], i.listChanges()
	number := len(earlier)
	change := governanceChange{Key: operationKey{devnet.GetFirmName(0), fmt.Sprint("govern-", number)}, Validator: v.Index,
		KeyPath:  filepath.Join(v.Directory, "keys", fmt.Sprintf("consensus-%d.key", number)),
		Currency: currency{fmt.Sprintf("X%c%c", 'A'+number/26, 'A'+number%26), uint8(i.random.IntN(19))}}
	var err error
	if change.NewKey, err = createKeyFile(change.KeyPath); !assert.NoError(i.t, err) {
		return
	}
	addEntry(&i.recorder, &i.record.Changes, change)
	i.killAtOnce(v) // A validator loads its keys at start.
	o := operation{Signer: change.Key.Signer, ID: change.Key.ID, Kind: kindGovern, CreatedAtMs: time.Now().UnixMilli()}
	if o.Payload, err = i.signChange(change, earlier); !assert.NoError(i.t, err) {
		return
	}
	var answer submission
	for start := time.Now(); answer.Receipt == nil && answer.Failure == "" && time.Since(start) < recoveryLimit; {
		answer = <-i.submitBySDK(o)
	}
	if !assert.NotNil(i.t, answer.Receipt, "receipt of %v", change.Key) {
		return
	}
	i.logEvent("%s has the result %+v at height %d", o.ID, answer.Receipt.Result, answer.Receipt.Position.Height)
	forEachTarget((*injection).killAtOnce)(i)
	i.verifyCurrencyBySDK(change)
}

// verifyCurrencyBySDK asserts that the client that holds the receipt of change lists its currency.
func (i *injection) verifyCurrencyBySDK(change governanceChange) {
	sdk := i.clients[change.Key.Signer].sdk
	listed, err := sdk.ListCurrencies(i.t.Context())
	for start := time.Now(); err != nil && time.Since(start) < recoveryLimit && sleepFor(i.t.Context(), 100*time.Millisecond); {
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
	for index, change := range r.Changes {
		firms[change.Validator].ConsensusKey, currencies = hex.EncodeToString(change.NewKey), append(currencies, change.Currency)
		e, startHeight := r.Epochs[index], consumers[change.Key].Position.Height+r.Genesis.PipelineDepth
		if e.StartHeight != startHeight || !slices.Equal(e.Firms, firms) || !slices.Equal(e.Currencies, currencies) {
			report("epoch %+v, expected start_height %d, validators %v and currencies %v", e, startHeight, firms, currencies)
		}
	}
	for index, b := range r.Chain {
		if later := index + int(r.Genesis.PipelineDepth); later < len(r.Chain) && r.Chain[later].EpochHash != b.NextEpochHash {
			report("block %d has epoch_hash %x, expected %x", later+1, r.Chain[later].EpochHash, b.NextEpochHash)
		}
	}
}
