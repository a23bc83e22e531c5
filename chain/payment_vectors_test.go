package chain_test

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/chain/encryption"
	"github.com/wickerline/wickerline/internal/encoding/codec"
)

const paymentVectorsPath = "testdata/payment_vectors.json"

// paymentVectorFile is the schema of paymentVectorsPath, which testdata/README.md describes.
type paymentVectorFile struct {
	ChainID    chain.Hash               `json:"chain_id"`
	Keys       []memberKeyVector        `json:"keys"`
	Operations []paymentOperationVector `json:"operations"`
	Encodings  []encodingVector         `json:"encodings"`
}

type memberKeyVector struct {
	Firm          string          `json:"firm"`
	Seed          hexBytes        `json:"seed"`
	PaymentKey    chain.PublicKey `json:"payment_key"`
	EncryptionKey hexBytes        `json:"encryption_key"`
}

type paymentOperationVector struct {
	operationVector
	Signer      string         `json:"signer"`
	ExpiresAtMs int64          `json:"expires_at_ms,omitempty,string"`
	Details     *chain.Details `json:"details,omitempty"`
	Plaintext   hexBytes       `json:"plaintext,omitempty"`
	Encrypted   hexBytes       `json:"encrypted_details,omitempty"`
	Padded      hexBytes       `json:"padded_details,omitempty"`
	Approvals   hexBytes       `json:"approvals,omitempty"`
	Encoded     hexBytes       `json:"encoded"`
}

const paymentTimeMs = 1_800_000_000_000

func getPaymentKey(firm string) *chain.PrivateKey { return deriveKey(firm + " payment") }

func getEncryptionKey(firm string) encryption.PublicKey {
	return mustGet(encryption.ConvertPublicKey(getPaymentKey(firm).GetPublicKey()))
}

func buildKeyring(firm string) *encryption.Keyring {
	return mustGet(encryption.NewKeyring(chainID, getPaymentKey(firm)))
}

func buildPayment(id, debit, credit, currency string) chain.Operation {
	return chain.Operation{
		Kind: chain.KindTransfer, ID: id, CreatedAtMs: paymentTimeMs, Debit: debit, Credit: credit, Currency: currency,
		Amount: 1250,
	}
}

func buildHold() chain.Operation {
	hold := buildPayment("hold-1", "FIRM-0/main", "FIRM-1/main", "EUR")
	hold.Kind, hold.ExpiresAtMs = chain.KindHold, paymentTimeMs+20_000
	return hold
}

func buildSampleDetails() *chain.Details {
	details := &chain.Details{Memo: "Rechnung № 17"}
	details.SetText("PmtId/EndToEndId", "E2E-17")
	details.SetText("InstdAmt", "12.50")
	details.SetText("InstdAmt/@Ccy", "EUR")
	details.SetText("Dbtr/Nm", "Zoë & Söhne")
	details.SetText("Dbtr/PstlAdr/Ctry", "DE")
	details.SetText("CdtrAcct/Id/IBAN", "FR1420041010050500013M02606")
	return details
}

func addApproval(t *testing.T, operation chain.Operation, signer, approver string) chain.Operation {
	key := getPaymentKey(approver)
	signature := key.Sign(chain.BuildApprovalMessage(chainID, operation.ComputeDigest(signer), approver))
	require.NoError(t,
		operation.AddApproval(chain.Approval{Approver: approver, Key: key.GetPublicKey(), Signature: signature}))
	return operation
}

func addPrecondition(t *testing.T, operation chain.Operation, secondKeys ...string) chain.Operation {
	digest := operation.ComputeDigest("FIRM-0")
	require.NoError(t, operation.SetPrecondition(chain.Precondition{Height: 17, SecondKeys: secondKeys}))
	require.Equal(t, digest, operation.ComputeDigest("FIRM-0"))
	return operation
}

func generatePaymentOperations(t *testing.T) (vectors []paymentOperationVector) {
	// add encrypts details, if any, between FIRM-0 and FIRM-1.
	add := func(signer string, o chain.Operation, details *chain.Details) chain.Operation {
		o.Details = details
		plaintext := mustGet(o.AppendPlaintext(nil))
		padded := o
		if details != nil {
			peer := map[string]string{"FIRM-0": "FIRM-1", "FIRM-1": "FIRM-0"}[signer]
			require.NoError(t,
				buildKeyring(signer).Encrypt(signer, &o, getEncryptionKey(signer), getEncryptionKey(peer)))
			require.NoError(t,
				buildKeyring(signer).EncryptPadded(signer, &padded, getEncryptionKey(signer), getEncryptionKey(peer)))
		}
		vectors = append(vectors, paymentOperationVector{
			operationVector{
				o.Kind.String(), o.ID, o.CreatedAtMs, o.Debit, o.Credit, o.Currency, o.Amount, o.Memo,
				hexBytes(o.Payload), o.ComputeDigest(signer),
			},
			signer, o.ExpiresAtMs, details, plaintext, hexBytes(o.EncryptedDetails), hexBytes(padded.EncryptedDetails),
			hexBytes(o.Approvals), codec.Encode(&o),
		})
		return o
	}
	euroLeg := add("FIRM-0", buildPayment("pay-1", "FIRM-0/main", "FIRM-1/main", "EUR"),
		&chain.Details{Memo: "invoice 17"})
	yenLeg := add("FIRM-1", buildPayment("pay-2", "FIRM-1/yen", "FIRM-0/yen", "JPY"), buildSampleDetails())
	hold := add("FIRM-0", buildHold(), buildSampleDetails())
	add("FIRM-1", mustGet(chain.BuildAccept("accept-1", paymentTimeMs+1, hold)), nil)
	add("FIRM-1", mustGet(chain.BuildReject("reject-1", paymentTimeMs+1, hold)), &chain.Details{Memo: "AC04"})
	add("FIRM-1", mustGet(chain.BuildReturn("return-1", paymentTimeMs+2, euroLeg, 250)),
		&chain.Details{Memo: "overpaid"})
	group := mustGet(
		chain.BuildGroup("trade-1", paymentTimeMs, paymentTimeMs+60_000, []chain.Operation{euroLeg, yenLeg}),
	)
	add("FIRM-0", group, nil)
	add("FIRM-0", addApproval(t, group, "FIRM-0", "FIRM-1"), nil)
	for _, kind := range []chain.Kind{chain.KindRequireHolds, chain.KindAllowTransfers} {
		add("FIRM-1", chain.Operation{Kind: kind, ID: kind.String(), CreatedAtMs: paymentTimeMs, Credit: "FIRM-1/main"},
			nil)
	}
	secondKey := chain.ComputeIDKey("FIRM-0", "tx-1")
	add("FIRM-0", addPrecondition(t, buildHold(), secondKey), &chain.Details{Memo: "invoice 18"})
	add("FIRM-0", addPrecondition(t, addApproval(t, group, "FIRM-0", "FIRM-1"), secondKey, ""), nil)
	return vectors
}

func generateInvalidPayments(t *testing.T) (vectors []encodingVector) {
	addBytes := func(format, name string, encoded []byte) {
		vectors = append(vectors, encodingVector{name, format, false, encoded})
	}
	add := func(name string, operation chain.Operation) { addBytes("operation", name, codec.Encode(&operation)) }
	embed := func(kind chain.Kind, embedded ...chain.Operation) chain.Operation {
		outer := chain.Operation{Kind: kind, ID: "outer", CreatedAtMs: paymentTimeMs}
		if kind == chain.KindGroup {
			outer.ExpiresAtMs = paymentTimeMs + 1
		}
		for _, operation := range embedded {
			outer.Payload += string(codec.Encode(&operation))
		}
		return outer
	}
	transfer, hold := buildPayment("pay-1", "FIRM-0/main", "FIRM-1/main", "EUR"), buildHold()
	approved := addApproval(t, transfer, "FIRM-0", "FIRM-0")
	addBytes("operation", "encryption flag without details", slices.Concat([]byte{0x81}, codec.Encode(&transfer)[1:]))
	addBytes("operation", "approval flag without approvals",
		slices.Concat([]byte{0x41}, codec.Encode(&transfer)[1:], []byte{0, 0}))
	add("encryption flag on an accept", chain.Operation{
		Kind: chain.KindAccept, ID: "a", CreatedAtMs: 1, Payload: string(codec.Encode(&hold)), EncryptedDetails: "x",
	})
	add("accept of a transfer", embed(chain.KindAccept, transfer))
	add("accept of two holds", embed(chain.KindAccept, hold, hold))
	add("group without legs", embed(chain.KindGroup))
	add("hold as a leg", embed(chain.KindGroup, hold))
	add("group as a leg", embed(chain.KindGroup, embed(chain.KindGroup, transfer)))
	add("repeated leg ID", embed(chain.KindGroup, transfer, transfer))
	add("leg with the ID of its group", embed(chain.KindGroup, buildPayment("outer", "A/a", "B/b", "EUR")))
	add("leg with approvals", embed(chain.KindGroup, approved))
	conditional := addPrecondition(t, transfer, "")
	add("leg with a precondition", embed(chain.KindGroup, conditional))
	addBytes("operation", "precondition flag without a precondition",
		slices.Concat([]byte{0x21}, codec.Encode(&transfer)[1:], []byte{0, 0}))
	add("cancel with a precondition",
		chain.Operation{Kind: chain.KindCancel, ID: "a", CreatedAtMs: 1, Precondition: conditional.Precondition})
	height := conditional.Precondition[:8]
	conditional.Precondition = height
	add("precondition without a second key", conditional)
	conditional.Precondition = height + "\x00\x00"
	add("precondition with two second keys for one payment", conditional)
	conditional.Precondition = height + "\x01k"
	add("second key of one byte", conditional)
	transfer.CreatedAtMs++
	add("leg created after its group", embed(chain.KindGroup, transfer))
	approved.Approvals += approved.Approvals
	add("repeated approval", approved)
	hold.ExpiresAtMs = hold.CreatedAtMs
	add("hold expires at its creation", hold)
	hold.ExpiresAtMs += chain.MaxExpiryMs + 1
	add("hold expires after 30 days", hold)

	addBytes("details", "memo is not UTF-8", []byte("\x00\x01\xff"))
	addBytes("details", "element has no name", []byte("\x00\x00\x00\x00\x00\x00"))
	addBytes("details", "element has no end", []byte("\x00\x00\x01A\x00\x00"))
	addBytes("details", "name has markup", []byte("\x00\x00\x02A>\x00\x00\x00"))
	addBytes("details", "text has a control character", []byte("\x00\x00\x01A\x00\x01\x1b\x00"))
	addBytes("details", "attribute has no parent", []byte("\x00\x00\x02@A\x00\x00\x00"))
	addBytes("details", "17 levels", []byte("\x00\x00"+strings.Repeat("\x01A\x00\x00", 17)+strings.Repeat("\x00", 17)))
	return vectors
}

func TestEncodersReproducePaymentVectors(t *testing.T) {
	vectors := paymentVectorFile{
		ChainID:    chainID,
		Operations: generatePaymentOperations(t),
		Encodings:  generateInvalidPayments(t),
	}
	for _, firm := range []string{"FIRM-0", "FIRM-1"} {
		key := getPaymentKey(firm)
		seed, encryptionKey := key.GetSeed(), getEncryptionKey(firm)
		vectors.Keys = append(vectors.Keys, memberKeyVector{firm, seed[:], key.GetPublicKey(), encryptionKey[:]})
	}
	generated := append(mustGet(json.MarshalIndent(vectors, "", " ")), '\n')
	if *rewriteVectors {
		require.NoError(t, os.WriteFile(paymentVectorsPath, generated, 0o644))
	}
	require.Equal(t, string(mustGet(os.ReadFile(paymentVectorsPath))), string(generated))
}

func TestPaymentVectorsDecodeAndDecrypt(t *testing.T) {
	for _, vector := range generatePaymentOperations(t) {
		operation := mustGet(codec.Decode(vector.Encoded, chain.ReadOperation))
		batch := mustGet(
			chain.SignBatch(chainID, vector.Signer, getPaymentKey(vector.Signer), 1, []chain.Operation{operation}),
		)
		require.Equal(t, vector.Digest, batch.OperationDigests[0])
		require.Equal(t, operation, batch.Operations[0])
		require.True(t, batch.RequiresProtocolV2)
		require.Equal(t, operation.Precondition != "", batch.RequiresProtocolV3)
		for _, firm := range []string{"FIRM-0", "FIRM-1"} {
			require.Equal(t, vector.Details, mustGet(buildKeyring(firm).Decrypt(vector.Signer, &operation)), vector.ID)
		}
	}
	require.False(t, signBatch(listOperations()...).RequiresProtocolV2)
}

func TestInvalidPaymentVectorsAreRefused(t *testing.T) {
	for _, vector := range generateInvalidPayments(t) {
		_, err := codec.Decode(vector.Encoded, chain.ReadOperation)
		if vector.Format == "details" {
			_, err = chain.DecodeDetails(vector.Encoded)
		}
		require.Error(t, err, vector.Name)
	}
}

func TestApprovalsAreOutsideTheDigestAndTheReceipt(t *testing.T) {
	receipt := buildBlock(5, genesisEpoch, genesisEpoch).BuildReceipt(0)
	expected := codec.Encode(receipt)
	receipt.Operation = addApproval(t, receipt.Operation, receipt.Signer, "FIRM-1")
	require.NoError(t, receipt.VerifyInclusion())
	require.Equal(t, expected, codec.Encode(receipt))
}

func TestUnencryptedDetailsAreNeverDropped(t *testing.T) {
	transfer := buildPayment("pay-1", "FIRM-0/main", "FIRM-1/main", "EUR")
	transfer.Details = buildSampleDetails()
	require.NoError(t, transfer.Validate())
	_, err := chain.SignBatch(chainID, "FIRM-0", getPaymentKey("FIRM-0"), 1, []chain.Operation{transfer})
	require.ErrorContains(t, err, "details are not encrypted")
	_, err = chain.BuildGroup("group", paymentTimeMs, paymentTimeMs+1, []chain.Operation{transfer})
	require.ErrorContains(t, err, "details are not encrypted")
}

func TestLargestGroupFitsOneBatch(t *testing.T) {
	legs := make([]chain.Operation, chain.MaxGroupLegs)
	for index := range legs {
		legs[index] = buildPayment(fmt.Sprintf("leg-%04d", index), "FIRM-0/main", "FIRM-1/main", "EUR")
		legs[index].Memo = strings.Repeat("m", chain.MaxGroupBytes/len(legs)-len(codec.Encode(&legs[index])))
	}
	group := mustGet(chain.BuildGroup("group", paymentTimeMs, paymentTimeMs+1, legs))
	for index := range chain.MaxApprovals {
		group = addApproval(t, group, "FIRM-0", fmt.Sprintf("%032d", index))
	}
	require.Equal(t, legs, signBatch(group).Operations[0].ListLegs())
	require.ErrorContains(t, group.AddApproval(chain.Approval{Approver: "FIRM-1"}), "more than 64 approvals")
}

func FuzzPaymentDecoders(f *testing.F) {
	var vectors paymentVectorFile
	require.NoError(f, json.Unmarshal(mustGet(os.ReadFile(paymentVectorsPath)), &vectors))
	for _, vector := range vectors.Operations {
		f.Add([]byte(vector.Encoded))
		f.Add([]byte(vector.Plaintext))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if operation, err := codec.Decode(data, chain.ReadOperation); err == nil {
			require.Equal(t, data, codec.Encode(&operation))
		}
		if details, err := chain.DecodeDetails(data); err == nil {
			require.Equal(t, data, mustGet(details.Encode()))
		}
	})
}
