package operator

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"strings"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/credential"
	"github.com/wickerline/wickerline/internal/externalkey"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/pkcs11"
	"github.com/wickerline/wickerline/internal/server/home"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/strict"
)

// DescriptorFileName is the firm's descriptor in its home directory.
const DescriptorFileName = "descriptor.json"

// readOrGeneratePaymentKeys takes files and PKCS#11 URIs. The keys report their failures to attempt.
func readOrGeneratePaymentKeys(
	attempt *externalkey.Attempt, paths []string,
) (keys []chain.SigningKey, publicKeys []chain.PublicKey, err error) {
	for _, path := range paths {
		key, err := externalkey.Open(path)
		if errors.Is(err, fs.ErrNotExist) && !pkcs11.IsURI(path) {
			generated := chain.GeneratePrivateKey()
			key, err = credential.ConvertKey(generated), home.WriteKey(path, generated)
		}
		if err != nil {
			return nil, nil, fmt.Errorf("payment key: %w", err)
		}
		keys, publicKeys = append(keys, attempt.Wrap(key)), append(publicKeys, externalkey.GetPublicKey(key))
	}
	return keys, publicKeys, nil
}

// requirePaymentKeys refuses an absent key file. Operators move payment keys off the validator, and a
// key generated in place of one would leave their payment systems with a key that the chain refuses.
func requirePaymentKeys(paths []string) error {
	for _, path := range paths {
		if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) && !pkcs11.IsURI(path) {
			return fmt.Errorf(`payment key %s does not exist; copy it back to sign the descriptor again, or replace the key with "wickerline keys generate %[1]s"`, path)
		}
	}
	return nil
}

// InitializeFirm creates a home with config and a new consensus key, and writes the descriptor of
// validator with that key. In an existing home of the same firm it replaces only the descriptor.
func InitializeFirm(
	directory string, config home.Config, validator chain.Validator, paymentKeyPaths []string,
) (*governance.Descriptor, error) {
	existing, err := home.ReadConfig(directory)
	isNew, consensusKey := errors.Is(err, fs.ErrNotExist), chain.GeneratePrivateKey()
	switch {
	case isNew:
		err = config.Validate()
		if _, statErr := os.Stat(filepath.Join(directory, home.ConsensusKeyPath)); statErr == nil {
			err = fmt.Errorf("%s holds a consensus key but no %s; restore that file, since a key that may have "+
				"signed must not get a clean signing log", directory, home.ConfigFileName)
		}
	case err != nil:
	case existing.Name != validator.Name:
		err = fmt.Errorf("%s is the home of %s, not of %s", directory, existing.Name, validator.Name)
	default:
		consensusKey, err = home.ReadKey(filepath.Join(directory, home.ConsensusKeyPath))
		err = errors.Join(err, requirePaymentKeys(paymentKeyPaths))
	}
	if err != nil {
		return nil, err
	}
	validator.ConsensusKey = consensusKey.GetPublicKey()
	if err := validateValidator(validator); err != nil {
		return nil, err
	}
	if err := disk.MakeDirectoryDurably(directory); err != nil { // A payment key may be generated inside it.
		return nil, err
	}
	var attempt externalkey.Attempt
	keys, publicKeys, err := readOrGeneratePaymentKeys(&attempt, paymentKeyPaths)
	if err != nil {
		return nil, err
	}
	descriptor, err := governance.SignDescriptor(&chain.Firm{Validator: validator, PaymentKeys: publicKeys}, nil,
		append(keys, consensusKey)...)
	if err = cmp.Or(attempt.Err, err); err == nil && isNew {
		err = home.Create(directory, config, consensusKey)
	}
	if err != nil {
		return nil, err
	}
	return descriptor, WriteJSON(filepath.Join(directory, DescriptorFileName), descriptor)
}

// InitializeIssuer writes the descriptor of an issuer to path.
func InitializeIssuer(path, name string, currencies, paymentKeyPaths []string) (*governance.Descriptor, error) {
	if _, err := os.Stat(path); err == nil {
		return nil, fmt.Errorf("%s: %w", path, fs.ErrExist)
	}
	var attempt externalkey.Attempt
	keys, publicKeys, err := readOrGeneratePaymentKeys(&attempt, paymentKeyPaths)
	if err != nil {
		return nil, err
	}
	descriptor, err := governance.SignDescriptor(nil,
		&chain.Issuer{Name: name, Currencies: currencies, PaymentKeys: publicKeys}, keys...)
	if err = cmp.Or(attempt.Err, err); err != nil {
		return nil, err
	}
	return descriptor, WriteJSON(path, descriptor)
}

// CompleteGenesis adds currencies, each as CODE:DECIMALS, and the descriptors at descriptorPaths.
func CompleteGenesis(genesis *chain.Genesis, currencies, descriptorPaths []string) error {
	for _, text := range currencies {
		code, decimalsText, _ := strings.Cut(text, ":")
		decimals, err := strict.ParseUnsigned(decimalsText)
		if err != nil || decimals > math.MaxUint8 {
			return fmt.Errorf("currency %q must be CODE:DECIMALS, such as EUR:2", text)
		}
		genesis.Currencies = append(genesis.Currencies, chain.Currency{Code: code, Decimals: uint8(decimals)})
	}
	descriptors := make([]*governance.Descriptor, len(descriptorPaths))
	for index, path := range descriptorPaths {
		var err error
		if descriptors[index], err = ReadDescriptor(path); err != nil {
			return err
		}
	}
	governance.AddDescriptors(genesis, descriptors)
	epoch, err := genesis.BuildEpoch()
	if err != nil {
		return err
	}
	if len(genesis.Sites) > 0 && !reflect.DeepEqual(genesis.Sites, epoch.Sites) {
		return fmt.Errorf("the site order %q does not list exactly the descriptors' sites %q", genesis.Sites,
			epoch.Sites)
	}
	genesis.Sites = epoch.Sites
	return CheckGenesisValues(genesis)
}

// CheckDescriptor checks that genesis holds the descriptor at path unchanged, and returns its name.
func CheckDescriptor(genesis *chain.Genesis, path string) (string, error) {
	descriptor, err := ReadDescriptor(path)
	if err != nil {
		return "", err
	}
	state, name := governance.NewState(genesis), descriptor.BuildAction().Name
	if !reflect.DeepEqual(descriptor.Firm, state.FindFirm(name)) ||
		!reflect.DeepEqual(descriptor.Issuer, state.FindIssuer(name)) {
		return "", fmt.Errorf("the genesis file lacks %s or differs from %s", name, path)
	}
	return name, nil
}
