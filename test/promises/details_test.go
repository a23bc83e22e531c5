package promises

import (
	"bytes"
	"cmp"
	"crypto/aes"
	"crypto/cipher"
	"crypto/ecdh"
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/sha512"
	"crypto/subtle"
	"slices"
)

// This file implements the encrypted details of docs/payment-formats.md. The encryption is deterministic, so the
// checks of receipts and blocks also show that the SDK encrypts for the right two firms and publishes no plaintext.

const (
	debtorName = "Ada Lovelace" // The element Dbtr/Nm of all details.
	nonceSize  = 12
	tagSize    = 12
)

// pairKeys encrypts the details between two members.
type pairKeys struct {
	prefix, nonceKey []byte
	cipher           cipher.AEAD
}

// requireValue panics on an error that only a key of the wrong size can cause.
func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func deriveEncryptionKey(member signerClients) *ecdh.PrivateKey {
	digest := sha512.Sum512(member.http.key.Seed())
	return requireValue(ecdh.X25519().NewPrivateKey(digest[:32]))
}

func (a *audit) getPairKeys(signer, other string) pairKeys {
	if cached, found := a.cipherKeys.Load([2]string{signer, other}); found {
		return cached.(pairKeys)
	}
	signerKey, otherKey := deriveEncryptionKey(a.clients[signer]), deriveEncryptionKey(a.clients[other]).PublicKey()
	publicKeys := slices.SortedFunc(slices.Values([][]byte{signerKey.PublicKey().Bytes(), otherKey.Bytes()}),
		bytes.Compare)
	info := encodeTagV2("details-key").addBytes(publicKeys[0]).addBytes(publicKeys[1])
	derived := requireValue(hkdf.Key(sha256.New, requireValue(signerKey.ECDH(otherKey)), a.record.ChainID[:],
		string(info), 64))
	keys := pairKeys{prefix: make([]byte, 32), nonceKey: derived[32:],
		cipher: requireValue(cipher.NewGCMWithTagSize(requireValue(aes.NewCipher(derived[:32])), tagSize))}
	subtle.XORBytes(keys.prefix, publicKeys[0], publicKeys[1])
	a.cipherKeys.Store([2]string{signer, other}, keys)
	return keys
}

// findCounterparty returns the member, besides the signer, that can read the details of o. The documentation names
// none for a payment between two other members, which the ledger rejects.
func findCounterparty(o operation) (member string, found bool) {
	payment := o
	if o.Kind == kindReject || o.Kind == kindReturn {
		payment = o.listEmbedded()[0]
	}
	payer, payee := cmp.Or(getOwner(payment.Debit), o.Signer), cmp.Or(getOwner(payment.Credit), o.Signer)
	if payer == o.Signer {
		return payee, true
	}
	return payer, payee == o.Signer
}

// encryptMemo returns o with its memo and debtorName as encrypted details. Under protocol 1 the memo stays public.
func (a *audit) encryptMemo(o operation) operation {
	if o.Memo == "" || !a.usesProtocolV2.Load() {
		return o
	}
	memo := o.Memo
	o.Memo = ""
	counterparty, found := findCounterparty(o)
	if !found {
		return o
	}
	keys := a.getPairKeys(o.Signer, counterparty)
	details := encoder{}.addString16(memo).addString8("Dbtr").addString16("").
		addString8("Nm").addString16(debtorName).addUint8(0).addUint8(0)
	associated := encoder{}.addString8(o.Signer).addOperation(o.removeApprovals())
	mac := hmac.New(sha256.New, keys.nonceKey)
	mac.Write(slices.Concat(associated, details))
	nonce := mac.Sum(nil)[:nonceSize]
	o.Memo, o.IsEncrypted = string(keys.cipher.Seal(slices.Concat(keys.prefix, nonce), nonce, details, associated)),
		true
	a.update(func(r *record) { r.Plaintexts[o.Memo] = memo })
	return o
}
