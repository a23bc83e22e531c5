package chain_test

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/ledger"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

const (
	paymentStatesPath        = "testdata/payment_states.json"
	vectorPayer, vectorPayee = "firm-000", "firm-001"
)

// paymentStateVectors holds answers of one ledger of protocol 3. Every proof is against the header.
type paymentStateVectors struct {
	Height    uint64               `json:"height,string"`
	TimeMs    int64                `json:"time_ms,string"`
	StateHash chain.Hash           `json:"state_hash"`
	Payments  []paymentStateVector `json:"payments"`
	HoldPages []holdPageVector     `json:"hold_pages"`
	// MembersProof proves Roles, which are those of vectorPayer.
	MembersProof string          `json:"members_proof"`
	Roles        []chain.KeyRole `json:"roles"`
	EncodedRoles []string        `json:"encoded_roles"`
}

// paymentStateVector has receipts whose paths are valid, and whose certificates have no signer.
type paymentStateVector struct {
	Name           string   `json:"name"`
	Signer         string   `json:"signer"`
	ID             string   `json:"id"`
	Receipt        string   `json:"receipt"`
	EventReceipts  []string `json:"event_receipts"`
	Proof          string   `json:"proof"`
	Status         string   `json:"status"` // Empty if the evidence is invalid.
	ReturnedAmount int64    `json:"returned_amount,string"`
	IsExact        bool     `json:"is_returned_amount_exact"`
}

type holdPageVector struct {
	Firm         string   `json:"firm"`
	IsIncoming   bool     `json:"is_incoming"`
	IsExpired    bool     `json:"is_expired"`
	After        string   `json:"after"`
	Proof        string   `json:"proof"`
	IsValid      bool     `json:"is_valid"`
	IDs          []string `json:"ids"`
	Cursors      []string `json:"cursors"`
	IsLast       bool     `json:"is_last"`
	MayOmitHolds bool     `json:"may_omit_holds"`
}

// vectorLedger commits one block per call of commit, a second apart.
type vectorLedger struct {
	*ledger.Ledger
	t      *testing.T
	timeMs int64
	blocks []*chain.CommittedBlock
}

func (l *vectorLedger) commit(signer string, operations ...chain.Operation) {
	batch := mustGet(chain.SignBatch(chainID, signer, ledgertest.GetPaymentKey(signer), l.timeMs, operations))
	input := ledger.Input{Height: l.GetHeight() + 1, TimeMs: l.timeMs, Batches: []*chain.Batch{batch}}
	execution := mustGet(l.Execute(nil, input))
	header := &chain.Header{
		ChainID: chainID, Height: input.Height, TimeMs: input.TimeMs, OperationCount: len(operations),
		StateHash: execution.StateHash, ResultsRoot: execution.Tree.GetRoot(),
	}
	require.NoError(l.t, l.Commit(execution, header))
	ballot := chain.Ballot{Step: chain.StepPrecommit, Height: header.Height, BlockHash: header.ComputeHash()}
	l.blocks = append(l.blocks, &chain.CommittedBlock{
		Block:       &chain.Block{Manifest: &chain.Manifest{Header: header}, Batches: input.Batches},
		Certificate: &chain.Certificate{Ballot: ballot}, Results: execution.Results,
	})
	l.timeMs += 1000
}

func (l *vectorLedger) buildPayment(id string, lifetimeMs int64) chain.Operation {
	payment := chain.Operation{
		Kind: chain.KindTransfer, ID: id, CreatedAtMs: l.timeMs, Debit: vectorPayer + "/account-0",
		Credit: vectorPayee + "/account-0", Currency: "EUR", Amount: 100,
	}
	if lifetimeMs > 0 {
		payment.Kind = chain.KindHold
		payment.ExpiresAtMs = l.timeMs + lifetimeMs
	}
	return payment
}

func (l *vectorLedger) commitPayments() {
	transfer := l.buildPayment("transfer", 0)
	accepted := l.buildPayment("accepted", 9000)
	rejected := l.buildPayment("rejected", 9000)
	l.commit(vectorPayer, transfer, accepted, rejected, l.buildPayment("expired", 500),
		l.buildPayment("expired 2", 900),
		l.buildPayment("open", 9000), l.buildPayment("open 2", 9000), l.buildPayment("open 3", 9000),
		chain.Operation{Kind: chain.KindCancel, ID: "cancelled", CreatedAtMs: l.timeMs})
	l.commit(vectorPayee, mustGet(chain.BuildAccept("a", l.timeMs, accepted)),
		mustGet(chain.BuildReject("b", l.timeMs, rejected)), mustGet(chain.BuildReturn("c", l.timeMs, accepted, 30)),
		mustGet(chain.BuildReturn("d", l.timeMs, transfer, 1)), mustGet(chain.BuildReturn("e", l.timeMs, transfer, 2)),
		chain.Operation{Kind: chain.KindCancel, ID: "withdrawn", CreatedAtMs: l.timeMs})
	buildGroup := func(id string) chain.Operation {
		return mustGet(chain.BuildGroup(id, l.timeMs, l.timeMs+1, []chain.Operation{l.buildPayment(id+" leg", 0)}))
	}
	approved := buildGroup("group")
	key := ledgertest.GetPaymentKey(vectorPayer)
	signature := key.Sign(chain.BuildApprovalMessage(chainID, approved.ComputeDigest(vectorPayee), vectorPayer))
	require.NoError(l.t,
		approved.AddApproval(chain.Approval{Approver: vectorPayer, Key: key.GetPublicKey(), Signature: signature}))
	withdrawn := buildGroup("withdrawn")
	l.commit(vectorPayee, approved)
	l.commit(vectorPayer, withdrawn)
}

func (l *vectorLedger) commitRoles(roles []chain.KeyRole) {
	keys := []*chain.PrivateKey{ledgertest.GetPaymentKey(vectorPayer)}
	actions := []governance.Action{
		{Kind: governance.SetPaymentKeys, Name: vectorPayer, PaymentKeys: []chain.PublicKey{keys[0].GetPublicKey()}},
	}
	for index := 1; index < len(roles); index++ {
		keys = append(keys, ledgertest.DeriveKey(fmt.Sprint(index)))
		key := keys[index].GetPublicKey()
		actions[0].PaymentKeys = append(actions[0].PaymentKeys, key)
		actions = append(actions,
			governance.Action{Kind: governance.SetKeyRole, Name: vectorPayer, Key: key, Role: &roles[index]})
	}
	l.commit(vectorPayer, mustGet(ledgertest.BuildGovernance(chainID, "roles", l.timeMs, 4, keys, actions...)))
}

func (l *vectorLedger) encodeReceipt(position chain.Position) string {
	return hex.EncodeToString(codec.Encode(l.blocks[position.Height-1].BuildReceipt(position.Index)))
}

func (l *vectorLedger) buildPaymentVector(id string) paymentStateVector {
	position, _, err := l.LookUpID(vectorPayer, id)
	require.NoError(l.t, err)
	vector := paymentStateVector{Name: id, Signer: vectorPayer, ID: id, Receipt: l.encodeReceipt(position)}
	if state := mustGet(vector.beginState()); state.HasRecords() {
		keys := chain.GetPaymentKeys(&state.Operation)
		vector.Proof = hex.EncodeToString(mustGet(l.ProveRecord(keys.List()...)).Encoded)
		for _, position := range mustGet(l.ListPaymentEvents(keys.Digest)) {
			vector.EventReceipts = append(vector.EventReceipts, l.encodeReceipt(position))
		}
	}
	return vector
}

func getProtocolV3(uint64) chain.Protocol { return chain.GetProtocol(chain.ProtocolV3) }

func decodeReceipt(text string) *chain.Receipt {
	return mustGet(codec.Decode(mustGet(hex.DecodeString(text)), chain.ReadReceipt))
}

func (v *paymentStateVector) beginState() (*chain.PaymentState, error) {
	return chain.NewPaymentState(getProtocolV3(0), v.Signer, v.ID, decodeReceipt(v.Receipt))
}

func (v *paymentStateVector) setAnswer(header *chain.Header) {
	state, err := v.beginState()
	if err == nil && state.HasRecords() {
		proof := chain.PaymentProof{Header: header, Records: mustGet(hex.DecodeString(v.Proof))}
		for _, text := range v.EventReceipts {
			proof.Events = append(proof.Events, decodeReceipt(text))
		}
		err = state.ApplyProof(proof, getProtocolV3)
	}
	if err == nil {
		v.Status = state.Status.String()
		v.ReturnedAmount = state.ReturnedAmount
		v.IsExact = state.IsReturnedAmountExact
	}
}

func (l *vectorLedger) listPaymentVectors(header *chain.Header) (vectors []paymentStateVector) {
	addVector := func(expectedStatus string, vector paymentStateVector) {
		vector.setAnswer(header)
		require.Equal(l.t, expectedStatus, vector.Status, vector.Name)
		vectors = append(vectors, vector)
	}
	for _, pair := range [][2]string{
		{"transfer", "settled"}, {"cancelled", "cancelled"}, {"open", "hold_open"}, {"accepted", "hold_accepted"},
		{"rejected", "hold_rejected"}, {"expired", "hold_expired"}, {"group leg", "settled"}, {"group", "settled"},
		{"withdrawn leg", "rejected"},
	} {
		addVector(pair[1], l.buildPaymentVector(pair[0]))
	}
	addEdited := func(name, id string, edit func(*paymentStateVector)) {
		vector := l.buildPaymentVector(id)
		vector.Name = name
		edit(&vector)
		addVector("", vector)
	}
	addEdited("answer withheld", "rejected", func(v *paymentStateVector) { v.EventReceipts = nil })
	addEdited("answer of another hold", "rejected", func(v *paymentStateVector) {
		v.EventReceipts = l.buildPaymentVector("accepted").EventReceipts
	})
	addEdited("return repeated", "transfer", func(v *paymentStateVector) { v.EventReceipts[1] = v.EventReceipts[0] })
	addEdited("receipt of another ID", "transfer", func(v *paymentStateVector) { v.ID = "open" })
	addEdited("group ID of a payee", "withdrawn leg", func(v *paymentStateVector) {
		v.Signer = vectorPayee
		v.ID = "withdrawn"
	})
	addEdited("trailing byte", "open", func(v *paymentStateVector) { v.Proof += "00" })
	return vectors
}

func (l *vectorLedger) listHoldPageVectors(header *chain.Header) (vectors []holdPageVector) {
	addVector := func(isValid bool, list chain.HoldList, after string, proof []byte) {
		page, err := chain.VerifyHoldPage(header, list, after, proof)
		require.Equal(l.t, isValid, err == nil, err)
		vector := holdPageVector{
			Firm: list.Firm, IsIncoming: list.IsIncoming, IsExpired: list.IsExpired,
			After: hex.EncodeToString([]byte(after)), Proof: hex.EncodeToString(proof), IsValid: isValid,
			IsLast: page.IsLast, MayOmitHolds: page.MayOmitHolds,
		}
		for _, hold := range page.Holds {
			vector.IDs = append(vector.IDs, hold.ID)
			vector.Cursors = append(vector.Cursors, hex.EncodeToString([]byte(list.GetSuffix(hold))))
		}
		vectors = append(vectors, vector)
	}
	outgoing := chain.HoldList{Firm: vectorPayer}
	expired := chain.HoldList{Firm: vectorPayee, IsIncoming: true, IsExpired: true}
	lists := []chain.HoldList{outgoing, {Firm: vectorPayee, IsIncoming: true}, {Firm: vectorPayee}, expired}
	for _, list := range lists {
		addVector(true, list, "", mustGet(l.ProveHolds(list, "", 2)).Encoded)
	}
	laterProof := mustGet(l.ProveHolds(outgoing, "open 2", 2)).Encoded
	addVector(true, outgoing, "open 2", laterProof)
	addVector(false, expired, "", laterProof)
	return vectors
}

func TestPaymentStateVectorsAreCurrent(t *testing.T) {
	genesis := ledgertest.NewGenesis(4, 4)
	genesis.PipelineDepth = 6 // The published vectors do not follow the default.
	genesis.Parameters.ProtocolVersion = chain.ProtocolV3
	l := &vectorLedger{
		Ledger: mustGet(ledger.Open(disk.NewMemory(), genesis, chainID, ledger.Options{})), t: t,
		timeMs: ledgertest.StartTimeMs,
	}
	defer l.Close()
	roles := []chain.KeyRole{
		{}, {IsScreeningOnly: true}, {Limits: []chain.KeyLimit{{Currency: "EUR", MaxAmount: 5}}},
		{Limits: []chain.KeyLimit{{Currency: "EUR", MaxAmount: 5, DailyAmount: 100}, {Currency: "JPY"}}},
	}
	l.commitPayments()
	l.commitRoles(roles)
	members := mustGet(l.ProveMembers())
	header := members.Header
	require.Equal(t, roles, mustGet(chain.VerifyMembers(header, members.Encoded))[vectorPayer].Roles)
	vectors := paymentStateVectors{
		Height: header.Height, TimeMs: header.TimeMs, StateHash: header.StateHash,
		Payments:  l.listPaymentVectors(header),
		HoldPages: l.listHoldPageVectors(header), MembersProof: hex.EncodeToString(members.Encoded), Roles: roles,
	}
	for _, role := range roles {
		vectors.EncodedRoles = append(vectors.EncodedRoles, hex.EncodeToString(codec.Encode(role)))
	}
	expected := append(mustGet(json.MarshalIndent(vectors, "", "  ")), '\n')
	if *rewriteVectors {
		require.NoError(t, os.WriteFile(paymentStatesPath, expected, 0o644))
	}
	require.True(t, slices.Equal(expected, mustGet(os.ReadFile(paymentStatesPath))),
		"%s differs: a released protocol has changed, or run go test ./chain -run PaymentStateVectors -rewrite",
		paymentStatesPath)
}
