//go:build cgo && unix

package main

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	cryptoki "github.com/miekg/pkcs11"

	"github.com/wickerline/wickerline/internal/crypto/keyfile"
	"github.com/wickerline/wickerline/internal/crypto/pkcs11"
)

// Constants of PKCS#11 3.0.
const (
	keyTypeEdwards = 0x40   // CKK_EC_EDWARDS
	mechanismEdDSA = 0x1057 // CKM_EDDSA
)

// token is a session in which the user is logged in.
type token struct {
	module  *cryptoki.Ctx
	session cryptoki.SessionHandle
}

// errLoginCounted marks a failed login that may have used up one of the PIN's attempts, whatever its return code.
var errLoginCounted = errors.New("the token may count this as a wrong PIN")

func isPINRejected(err error) bool {
	code, _ := errors.AsType[cryptoki.Error](err)
	return errors.Is(err, errLoginCounted) || slices.Contains([]cryptoki.Error{
		cryptoki.CKR_PIN_INCORRECT, cryptoki.CKR_PIN_INVALID, cryptoki.CKR_PIN_LEN_RANGE, cryptoki.CKR_PIN_EXPIRED,
		cryptoki.CKR_PIN_LOCKED, cryptoki.CKR_USER_PIN_NOT_INITIALIZED,
	}, code)
}

func openToken(uri pkcs11.URI) (*token, error) {
	contents, err := keyfile.ReadSecret("PIN file", uri.PINPath)
	if err != nil {
		return nil, err
	}
	// An editor may add a byte order mark and a line ending, and each wrong PIN uses up an attempt.
	pin := strings.TrimRight(strings.TrimPrefix(string(contents), "\ufeff"), "\r\n")
	if pin == "" || strings.ContainsAny(pin, "\x00\n") {
		return nil, fmt.Errorf("PIN file %s must hold one line of UTF-8", uri.PINPath)
	}
	t := &token{module: cryptoki.New(uri.ModulePath)}
	if t.module == nil {
		return nil, fmt.Errorf("module-path %s cannot be loaded as a PKCS#11 library", uri.ModulePath)
	}
	if err := t.module.Initialize(); err != nil {
		return nil, fmt.Errorf("initialize %s: %w", uri.ModulePath, err)
	}
	slot, err := t.findSlot(uri)
	if err != nil {
		return nil, err
	}
	if t.session, err = t.module.OpenSession(slot, cryptoki.CKF_SERIAL_SESSION); err == nil {
		err = t.logIn(slot, pin)
	}
	if err != nil {
		return nil, fmt.Errorf("log in with the PIN of %s: %w", uri.PINPath, err)
	}
	return t, nil
}

// logIn takes a vendor's own return code for a rejection, since the token has just opened a session. So it does any
// other failure after which the token reports wrong PINs.
func (t *token) logIn(slot uint, pin string) error {
	const wrongPINFlags = cryptoki.CKF_USER_PIN_COUNT_LOW | cryptoki.CKF_USER_PIN_FINAL_TRY | cryptoki.CKF_USER_PIN_LOCKED
	err := t.module.Login(t.session, cryptoki.CKU_USER, pin)
	code, _ := errors.AsType[cryptoki.Error](err)
	switch {
	case err == nil || code == cryptoki.CKR_USER_ALREADY_LOGGED_IN: // Some tokens share one login among all processes.
		return nil
	case isPINRejected(err):
		return err
	}
	information, informationErr := t.module.GetTokenInfo(slot)
	if code >= cryptoki.CKR_VENDOR_DEFINED || informationErr == nil && information.Flags&wrongPINFlags != 0 {
		return fmt.Errorf("%w; %w", err, errLoginCounted)
	}
	return err
}

func (t *token) closeModule() { _ = t.module.Finalize() }

// readAttributes returns the values of pkcs11.URI.TokenAttributes for the initialized token in slot.
func (t *token) readAttributes(slot uint) (map[string]string, error) {
	library, libraryErr := t.module.GetInfo()
	slotInformation, slotErr := t.module.GetSlotInfo(slot)
	information, err := t.module.GetTokenInfo(slot)
	if err == nil && information.Flags&cryptoki.CKF_TOKEN_INITIALIZED == 0 {
		err = fmt.Errorf("the token in slot %d is not initialized", slot)
	}
	return map[string]string{
		"token": information.Label, "serial": information.SerialNumber, "model": information.Model,
		"manufacturer": information.ManufacturerID, "slot-id": strconv.FormatUint(uint64(slot), 10),
		"slot-description": slotInformation.SlotDescription, "slot-manufacturer": slotInformation.ManufacturerID,
		"library-description": library.LibraryDescription, "library-manufacturer": library.ManufacturerID,
		"library-version": fmt.Sprintf("%d.%d", library.LibraryVersion.Major, library.LibraryVersion.Minor),
	}, errors.Join(libraryErr, slotErr, err)
}

func (t *token) findSlot(uri pkcs11.URI) (uint, error) {
	slots, err := t.module.GetSlotList(true)
	if err != nil {
		return 0, fmt.Errorf("list tokens: %w", err)
	}
	var matches []uint
	var labels []string
	for _, slot := range slots {
		attributes, err := t.readAttributes(slot)
		if err != nil {
			continue // Another slot may hold the token.
		}
		labels = append(labels, attributes["token"])
		isMatch := true
		for name, value := range uri.TokenAttributes {
			isMatch = isMatch && attributes[name] == value
		}
		if isMatch {
			matches = append(matches, slot)
		}
	}
	if len(matches) != 1 {
		return 0, fmt.Errorf("%d tokens match %q; expected 1 of %q", len(matches), uri.TokenAttributes, labels)
	}
	return matches[0], nil
}

func (t *token) findObject(uri pkcs11.URI, class uint, className string) (cryptoki.ObjectHandle, error) {
	template := []*cryptoki.Attribute{
		cryptoki.NewAttribute(cryptoki.CKA_CLASS, class), cryptoki.NewAttribute(cryptoki.CKA_KEY_TYPE, keyTypeEdwards),
	}
	if uri.Object != "" {
		template = append(template, cryptoki.NewAttribute(cryptoki.CKA_LABEL, uri.Object))
	}
	if uri.ID != "" {
		template = append(template, cryptoki.NewAttribute(cryptoki.CKA_ID, uri.ID))
	}
	if err := t.module.FindObjectsInit(t.session, template); err != nil {
		return 0, fmt.Errorf("find the %s: %w", className, err)
	}
	objects, _, err := t.module.FindObjects(t.session, 2)
	if err = errors.Join(err, t.module.FindObjectsFinal(t.session)); err != nil {
		return 0, fmt.Errorf("find the %s: %w", className, err)
	}
	if len(objects) != 1 {
		return 0, fmt.Errorf("%d Ed25519 %ss match object %q and id %x; expected 1",
			len(objects), className, uri.Object, uri.ID)
	}
	return objects[0], nil
}

func (t *token) findKeyPair(uri pkcs11.URI) (privateKey cryptoki.ObjectHandle, publicKey []byte, err error) {
	if privateKey, err = t.findObject(uri, cryptoki.CKO_PRIVATE_KEY, "private key"); err != nil {
		return 0, nil, err
	}
	object, err := t.findObject(uri, cryptoki.CKO_PUBLIC_KEY, "public key")
	if err != nil {
		return 0, nil, err
	}
	template := []*cryptoki.Attribute{cryptoki.NewAttribute(cryptoki.CKA_EC_POINT, nil)}
	attributes, err := t.module.GetAttributeValue(t.session, object, template)
	if err != nil {
		return 0, nil, fmt.Errorf("read the public key: %w", err)
	}
	// Tokens give the point either bare or as a DER octet string.
	if publicKey = attributes[0].Value; len(publicKey) > ed25519.PublicKeySize {
		publicKey = bytes.TrimPrefix(publicKey, []byte{0x04, ed25519.PublicKeySize})
	}
	return privateKey, publicKey, nil
}

func (t *token) signMessage(privateKey cryptoki.ObjectHandle, message []byte) (signature []byte, err error) {
	mechanism := []*cryptoki.Mechanism{cryptoki.NewMechanism(mechanismEdDSA, nil)}
	if err = t.module.SignInit(t.session, mechanism, privateKey); err == nil {
		signature, err = t.module.Sign(t.session, message)
	}
	if err != nil {
		return nil, fmt.Errorf("sign: %w", err)
	}
	return signature, nil
}
