package audit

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

// This file implements the encrypted details of docs/reference/payment-formats.md. The encryption is deterministic, so
// the checks of receipts and blocks also show that the SDK encrypts for the right two firms and publishes no plaintext.

const (
	debtorName = "Ada Lovelace" // The element Dbtr/Nm of all details.
)

// pairKeys encrypts the details between two members.
type pairKeys struct {
	prefix, macKey []byte
	block          cipher.Block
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

func (k pairKeys) computeMAC(associated, plaintext []byte) []byte {
	mac := hmac.New(sha256.New, k.macKey)
	mac.Write(slices.Concat(associated, plaintext))
	return mac.Sum(nil)
}

func (k pairKeys) encryptPadded(associated, details []byte) []byte {
	padded := slices.Concat(details, []byte{0x80}, make([]byte, 63-len(details)%64))
	mac := k.computeMAC(associated, padded)
	cipher.NewCTR(k.block, mac[:16]).XORKeyStream(padded, padded)
	return slices.Concat(k.prefix, mac, padded)
}

// decryptMemo does not verify the MAC.
func (k pairKeys) decryptMemo(encrypted []byte) string {
	mac, padded := encrypted[len(k.prefix):][:sha256.Size], slices.Clone(encrypted[len(k.prefix)+sha256.Size:])
	cipher.NewCTR(k.block, mac[:16]).XORKeyStream(padded, padded)
	return (&decoder{data: padded}).readString16()
}

func (a *audit) getPairKeys(signer, other string) pairKeys {
	if cached, found := a.cipherKeys.Load([2]string{signer, other}); found {
		return cached.(pairKeys)
	}
	signerKey, otherKey := deriveEncryptionKey(a.clients[signer]), deriveEncryptionKey(a.clients[other]).PublicKey()
	publicKeys := slices.SortedFunc(slices.Values([][]byte{signerKey.PublicKey().Bytes(), otherKey.Bytes()}),
		bytes.Compare)
	tag := encoder("wickerline/3/details-key\x00")
	info := tag.addBytes(publicKeys[0]).addBytes(publicKeys[1])
	derived := requireValue(hkdf.Key(sha256.New, requireValue(signerKey.ECDH(otherKey)), a.record.ChainID[:],
		string(info), 64))
	keys := pairKeys{prefix: make([]byte, 32), macKey: derived[32:], block: requireValue(aes.NewCipher(derived[:32]))}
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

// encryptMemo returns o with its memo and debtorName as encrypted details.
func (a *audit) encryptMemo(o operation) operation {
	if o.Memo == "" {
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
	associated := encoder{}.addString8(o.Signer).addOperation(o.getContent())
	o.Memo = string(keys.encryptPadded(associated, details))
	o.IsEncrypted = true
	a.update(func(r *record) { r.Plaintexts[o.Memo] = memo })
	return o
}
