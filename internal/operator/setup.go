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
	"slices"
	"strings"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/crypto/credential"
	"github.com/wickerline/wickerline/internal/crypto/externalkey"
	"github.com/wickerline/wickerline/internal/crypto/keyfile"
	"github.com/wickerline/wickerline/internal/crypto/pkcs11"
	"github.com/wickerline/wickerline/internal/encoding/strict"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/node/home"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

// DescriptorFileName is the firm's descriptor in its home directory.
const DescriptorFileName = "descriptor.json"

// MemberKeyPaths names the keys of a member. A file that does not exist is generated.
type MemberKeyPaths struct {
	// PaymentKeys holds files and PKCS#11 URIs.
	PaymentKeys []string
	// EncryptionKey is a file, since a token cannot decrypt.
	EncryptionKey string
}

// NewMemberKeyPaths completes an empty encryptionKeyPath: beside the first payment key, or for a key in a token, in
// directory with the member's name.
func NewMemberKeyPaths(paymentKeyPaths []string, encryptionKeyPath, directory, name string) MemberKeyPaths {
	basePath := paymentKeyPaths[0]
	if pkcs11.IsURI(basePath) {
		basePath = filepath.Join(directory, name)
	}
	return MemberKeyPaths{paymentKeyPaths, cmp.Or(encryptionKeyPath, keyfile.GetEncryptionKeyPath(basePath))}
}

// signDescriptor completes descriptor with the keys at paths, and signs it with them and with otherKeys.
func (paths MemberKeyPaths) signDescriptor(descriptor *governance.Descriptor, otherKeys ...chain.SigningKey) error {
	if pkcs11.IsURI(paths.EncryptionKey) {
		return errors.New("the encryption key must be a file, because a PKCS#11 token cannot decrypt details")
	}
	var attempt externalkey.Attempt
	var keys []chain.SigningKey
	var publicKeys []chain.PublicKey
	for _, path := range append(slices.Clone(paths.PaymentKeys), paths.EncryptionKey) {
		key, err := externalkey.Open(path)
		if errors.Is(err, fs.ErrNotExist) && !pkcs11.IsURI(path) {
			generated := chain.GeneratePrivateKey()
			key = credential.ConvertKey(generated)
			err = home.WriteKey(path, generated)
		}
		if err != nil {
			return fmt.Errorf("payment or encryption key: %w", err)
		}
		keys = append(keys, attempt.Wrap(key))
		publicKeys = append(publicKeys, externalkey.GetPublicKey(key))
	}
	paymentKeys := publicKeys[:len(paths.PaymentKeys)]
	descriptor.EncryptionKey = publicKeys[len(paymentKeys)]
	if slices.Contains(paymentKeys, descriptor.EncryptionKey) {
		return fmt.Errorf("encryption key %s is also a payment key", paths.EncryptionKey)
	}
	switch {
	case descriptor.Firm != nil:
		descriptor.Firm.PaymentKeys = paymentKeys
	case descriptor.Participant != nil:
		descriptor.Participant.PaymentKeys = paymentKeys
	default:
		descriptor.Issuer.PaymentKeys = paymentKeys
	}
	err := descriptor.Sign(append(keys, otherKeys...)...)
	return cmp.Or(attempt.Err, err)
}

// requireKeyFiles refuses an absent key file in an existing home. Operators move these keys off the validator, and a
// key generated in place of one would leave their payment systems with a key that the chain does not have.
func (paths MemberKeyPaths) requireKeyFiles(directory string) error {
	const advice = `%s %s does not exist; copy it back to sign the descriptor again, or replace the key with ` +
		`"wickerline keys generate %[2]s"`
	for _, path := range paths.PaymentKeys {
		if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) && !pkcs11.IsURI(path) {
			return fmt.Errorf(advice, "payment key", path)
		}
	}
	previous, err := ReadDescriptor(filepath.Join(directory, DescriptorFileName))
	hadEncryptionKey := err == nil && previous.EncryptionKey != (chain.PublicKey{})
	if _, err := os.Stat(paths.EncryptionKey); errors.Is(err, fs.ErrNotExist) && hadEncryptionKey {
		return fmt.Errorf(advice, "encryption key", paths.EncryptionKey)
	}
	return nil
}

// InitializeFirm creates a home with config and a new consensus key, and writes the descriptor of
// validator with that key. In an existing home of the same firm it replaces only the descriptor.
func InitializeFirm(
	directory string, config home.Config, validator chain.Validator, keyPaths MemberKeyPaths,
) (*governance.Descriptor, error) {
	existing, err := home.ReadConfig(directory)
	isNew, consensusKey := errors.Is(err, fs.ErrNotExist), chain.GeneratePrivateKey()
	switch {
	case isNew:
		err = config.Validate()
		if _, statErr := os.Stat(filepath.Join(directory, home.ConsensusKeyPath)); statErr == nil &&
			!home.IsIncomplete(directory) {
			err = fmt.Errorf("%s holds a consensus key but no %s; restore that file, since a key that may have "+
				"signed must not get a clean signing log", directory, home.ConfigFileName)
		}
	case err != nil:
	case existing.Name != validator.Name:
		err = fmt.Errorf("%s is the home of %s, not of %s", directory, existing.Name, validator.Name)
	default:
		consensusKey, err = home.ReadKey(filepath.Join(directory, home.ConsensusKeyPath))
		err = errors.Join(err, keyPaths.requireKeyFiles(directory))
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
	descriptor := &governance.Descriptor{Version: governance.FormatVersion, Firm: &chain.Firm{Validator: validator}}
	if err = keyPaths.signDescriptor(descriptor, consensusKey); err == nil && isNew {
		err = home.Create(directory, config, consensusKey)
	}
	if err != nil {
		return nil, err
	}
	return descriptor, WriteJSON(filepath.Join(directory, DescriptorFileName), descriptor)
}

// InitializeMember completes the descriptor of an issuer or a participant with its keys, and writes it to path.
func InitializeMember(path string, descriptor *governance.Descriptor, keyPaths MemberKeyPaths) error {
	if _, err := os.Stat(path); err == nil {
		return fmt.Errorf("%s: %w", path, fs.ErrExist)
	}
	descriptor.Version = governance.FormatVersion
	if err := keyPaths.signDescriptor(descriptor); err != nil {
		return err
	}
	return WriteJSON(path, descriptor)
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
	if err := genesis.Validate(); err != nil {
		return err
	}
	addDefaultVolume(genesis)
	return CheckGenesisValues(genesis)
}

// CheckDescriptor checks that genesis holds the descriptor at path unchanged, and returns its name.
func CheckDescriptor(genesis *chain.Genesis, path string) (string, error) {
	descriptor, err := ReadDescriptor(path)
	if err != nil {
		return "", err
	}
	state, name := governance.NewState(genesis), descriptor.BuildAction().Name
	var encryptionKey chain.PublicKey
	for _, published := range genesis.EncryptionKeys {
		if published.Member == name {
			encryptionKey = published.Key
		}
	}
	if encryptionKey != descriptor.EncryptionKey || !reflect.DeepEqual(descriptor.Firm, state.FindFirm(name)) ||
		!reflect.DeepEqual(descriptor.Issuer, state.FindIssuer(name)) ||
		!reflect.DeepEqual(descriptor.Participant, state.FindParticipant(name)) {
		return "", fmt.Errorf("the genesis file lacks %s or differs from %s", name, path)
	}
	return name, nil
}
