package audit

import (
	"cmp"
	"crypto/ed25519"
	"slices"
)

// The role of every clerk key. Its limits are inside the range of the workload's amounts.
const (
	clerkCurrency          = "EUR"
	clerkMaxAmount         = 3 * maxAmount / 4
	clerkApprovalThreshold = maxAmount / 3
)

// firmsPerChange keeps a change within its limited size.
const firmsPerChange = 20

type paymentKey struct {
	Member                 string
	IsClerk, HasDailyLimit bool
}

// signingKeys holds, for each member that has signed an operation, its distinct keys among the signatures.
type signingKeys map[string]map[hash]paymentKey

// registerClerkKeys gives each firm its further keys.
func (a *audit) registerClerkKeys() {
	a.changeMutex.Lock()
	defer a.changeMutex.Unlock()
	for members := range slices.Chunk(a.members, firmsPerChange) {
		var actions []action
		var newKeys []ed25519.PrivateKey
		for _, member := range members {
			clients := a.clients[member.Name]
			clerkKey := getPublicKey(clients.clerkKey)
			role := encoder{}.addBytes(clerkKey[:]).addUint8(0).addUint32(1).addString8(clerkCurrency).
				addInt64(clerkMaxAmount).addInt64(clerkApprovalThreshold)
			actions = append(actions,
				action{
					Kind: "set_payment_keys", Name: member.Name,
					PaymentKeys: []hash{getPublicKey(clients.http.key), clerkKey, getPublicKey(clients.dailyKey)},
				},
				action{Kind: "set_key_role", Name: member.Name, Suffix: role})
			newKeys = append(newKeys, clients.clerkKey, clients.dailyKey)
		}
		a.clerkKeysHeight.Store(a.submitChange(actions, newKeys...))
	}
}

func encodeApprovalMessage(chainID hash, o operation, approver string) []byte {
	digest := o.computeDigest()
	return append(encodeTagV2("approval").addBytes(chainID[:]).addBytes(digest[:]), approver...)
}

func (a *audit) addApproval(o operation, approver string, key ed25519.PrivateKey) operation {
	signature := ed25519.Sign(key, encodeApprovalMessage(a.record.ChainID, o, approver))
	o.Approvals += string(encoder{}.addString8(approver).addBytes(key[ed25519.SeedSize:]).addBytes(signature))
	return o
}

// listSigningKeys returns the keys of the batch and of the approvals, or the reason invalid_approval.
func (m *ledgerModel) listSigningKeys(o operation, batchKey hash) (keys signingKeys, reason uint8) {
	keys = signingKeys{o.Signer: {batchKey: m.record.PaymentKeys[batchKey]}}
	for d := (decoder{data: []byte(o.Approvals)}); len(d.data) > 0 && d.err == nil; {
		approver, key, signature := d.readString8(), d.readHash(), d.readBytes(ed25519.SignatureSize)
		message := encodeApprovalMessage(m.record.ChainID, o, approver)
		if m.record.PaymentKeys[key].Member != approver || !ed25519.Verify(key[:], message, signature) {
			return keys, reasonInvalidApproval
		}
		if keys[approver] == nil {
			keys[approver] = map[hash]paymentKey{}
		}
		keys[approver][key] = m.record.PaymentKeys[key]
	}
	return keys, 0
}

// findRoleReason checks what each member pays against the roles of its keys. The workload gives an operation
// at most one payer that can fail, since the documentation does not order such failures.
func findRoleReason(o operation, keys signingKeys) (reason uint8) {
	payments := o.listLegs()
	switch o.Kind {
	case kindTransfer, kindHold:
		payments = []operation{o}
	case kindReturn:
		payments = []operation{{Signer: o.Signer, Currency: o.listEmbedded()[0].Currency, Amount: o.Amount}}
	}
	totals := map[string]map[string]int64{}
	for _, payment := range payments {
		if totals[payment.Signer] == nil {
			totals[payment.Signer] = map[string]int64{}
		}
		totals[payment.Signer][payment.Currency] += payment.Amount
	}
	for payer, amounts := range totals {
		reason = cmp.Or(reason, findPayerReason(amounts, keys[payer]))
	}
	return reason
}

func findPayerReason(amounts map[string]int64, keys map[hash]paymentKey) uint8 {
	for _, key := range keys {
		if !key.IsClerk {
			return 0
		}
	}
	switch amount, hasCurrency := amounts[clerkCurrency]; {
	case len(keys) == 0:
		return reasonApprovalRequired
	case len(amounts) > 1 || !hasCurrency || amount > clerkMaxAmount:
		return reasonKeyLimitExceeded
	default:
		return selectReason(amount > clerkApprovalThreshold, reasonApprovalRequired)
	}
}
