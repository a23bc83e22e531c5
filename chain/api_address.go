package chain

import (
	"fmt"
	"strings"

	"github.com/wickerline/wickerline/internal/encoding/codec"
)

// TagAPIAddress starts the signed bytes of an APIAddress.
const TagAPIAddress = "wickerline/1/api-address\x00"

// APIAddress is a firm's statement of where its validator serves the client API. It is no part of the ledger.
type APIAddress struct {
	Firm string
	// URL is https://HOST:PORT, or http://HOST:PORT on loopback.
	URL string
	// IssuedAtMs orders the statements of one firm.
	IssuedAtMs int64
	Key        PublicKey
	Signature  Signature
}

// SignAPIAddress returns the statement of firm, whose consensus key is key.
func SignAPIAddress(chainID Hash, firm, url string, issuedAtMs int64, key SigningKey) (*APIAddress, error) {
	a := &APIAddress{Firm: firm, URL: url, IssuedAtMs: issuedAtMs, Key: key.GetPublicKey()}
	if err := a.validate(); err != nil {
		return nil, err
	}
	a.Signature = key.Sign(a.GetSignatureCheck(chainID).Message)
	return a, nil
}

// GetHostPort returns URL without its scheme.
func (a *APIAddress) GetHostPort() string {
	_, hostPort, _ := strings.Cut(a.URL, "://")
	return hostPort
}

func (a *APIAddress) validate() error {
	hasScheme := strings.HasPrefix(a.URL, "https://") || strings.HasPrefix(a.URL, "http://")
	if !hasScheme || len(a.URL) > 255 || !peerAddressPattern.MatchString(a.GetHostPort()) {
		return fmt.Errorf("API address %.64q must be https://HOST:PORT, in at most 255 bytes", a.URL)
	}
	return ValidateName("firm", a.Firm)
}

func (a *APIAddress) encodeBody(w *codec.Writer) {
	w.PutUint8(FormatVersion)
	w.PutString8(a.Firm)
	w.PutString8(a.URL)
	w.PutInt64(a.IssuedAtMs)
	a.Key.EncodeTo(w)
}

// GetSignatureCheck returns the check of the signature. The statement counts only if Key is also the firm's
// consensus key in the current epoch.
func (a *APIAddress) GetSignatureCheck(chainID Hash) SignatureCheck {
	w := &codec.Writer{Buffer: []byte(TagAPIAddress)}
	chainID.EncodeTo(w)
	a.encodeBody(w)
	return SignatureCheck{Key: a.Key, Message: w.Buffer, Signature: a.Signature}
}

// EncodeTo appends the statement.
func (a *APIAddress) EncodeTo(w *codec.Writer) {
	a.encodeBody(w)
	w.PutFixed(a.Signature[:])
}

// ReadAPIAddress decodes an APIAddress and validates its form.
func ReadAPIAddress(r *codec.Reader) *APIAddress {
	r.ReadVersion("API address", FormatVersion)
	a := &APIAddress{
		Firm: r.ReadString8(), URL: r.ReadString8(), IssuedAtMs: r.ReadInt64(),
		Key: ReadPublicKey(r), Signature: ReadSignature(r),
	}
	if err := a.validate(); err != nil {
		r.Fail("%v", err)
	}
	return a
}
