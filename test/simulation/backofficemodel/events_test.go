package backofficemodel

import (
	"cmp"
	"context"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
)

const day = 24 * time.Hour

// passTime also lets the ledger forget, and the validators prune.
func (w *world) passTime() {
	duration := []time.Duration{time.Hour, day, 4 * day, 7*day - time.Minute, 8 * day, 30 * day}[w.IntN(6)]
	w.recordStep("pass %v", duration)
	lastHeight := w.commitBlock().Header.Height
	time.Sleep(duration)
	w.commitBlock()
	w.commitBlock()
	switch draw := w.IntN(100); {
	case duration < 7*day || draw < 20:
	case draw < 85:
		w.recordStep("prune")
		w.PruneWithHistory(lastHeight + 1)
	default:
		w.recordStep("prune without history")
		w.hasGap = true
		for _, validator := range w.Validators {
			validator.PruneBlocks(lastHeight + 1)
		}
	}
}

func (w *world) declareRules() {
	rules := []chain.IdentifierRules{0, chain.TxIDIsUniquePerDate, chain.TxIDMayRepeat}[w.IntN(3)]
	if w.drawChance(35) {
		rules |= chain.EndToEndIDIsUnique
	}
	w.commitDeclaration(rules)
}

func (w *world) commitDeclaration(rules chain.IdentifierRules) {
	w.recordStep("declare rules %03b", rules)
	nowMs := time.Now().UnixMilli()
	declaration, err := chain.BuildDeclaration(client.GenerateID(nowMs), nowMs, rules)
	require.NoError(w.t, err)
	require.True(w.t, w.commitOperations(0, declaration).IsApplied())
	w.declarationCount++
}

func (w *world) commitChange(keys []*chain.PrivateKey, actions ...governance.Action) {
	nowMs := time.Now().UnixMilli()
	change, err := ledgertest.BuildGovernance(w.ChainID, client.GenerateID(nowMs), nowMs, len(w.Genesis.Firms), keys,
		actions...)
	require.NoError(w.t, err)
	require.True(w.t, w.commitOperations(0, change).IsApplied())
}

// rotateEncryptionKey gives later sessions the new key too. A declaration then makes it the one that blinds keys.
func (w *world) rotateEncryptionKey() {
	w.recordStep("rotate the encryption key")
	key := ledgertest.DeriveKey(w.drawName("encryption-"))
	w.commitChange([]*chain.PrivateKey{key, ledgertest.GetPaymentKey(payerFirm)},
		governance.Action{Kind: governance.SetEncryptionKey, Name: payerFirm, Key: key.GetPublicKey()})
	w.encryptionKeys = append(w.encryptionKeys, key)
	if w.drawChance(70) {
		w.commitDeclaration(w.checker.rules)
	}
}

func (w *world) answerHold() {
	for _, hold := range w.checker.executions {
		if hold.hasPaid() || hold.operation.ExpiresAtMs <= time.Now().UnixMilli() || w.drawChance(30) {
			continue
		}
		buildAnswer := []func(client.Operation) (client.Operation, error){client.NewAccept, client.NewReject}[w.IntN(2)]
		answer, err := buildAnswer(hold.operation)
		require.NoError(w.t, err)
		w.recordStep("%s the hold %+v: %s", answer.Kind, hold.payment, w.commitOperations(1, answer).Outcome)
	}
}

// receivePayment gives the firm a payment to return.
func (w *world) receivePayment() {
	incoming := client.NewTransfer(payeeAccount, payerAccount, 1000, "EUR")
	incoming.ID = w.drawName("IN-")
	incoming.CheckedThroughMs = time.Now().UnixMilli()
	w.recordStep("receive %s", incoming.ID)
	require.True(w.t, w.commitOperations(1, incoming).IsApplied())
	w.receivedID = incoming.ID
}

// playEarlierRelease pays under protocol 4 as release 0.3.0 did, and activates protocol 5. One batch stays in flight.
func (w *world) playEarlierRelease() {
	for range 1 + w.IntN(5) {
		if batch := w.signEarlierPayment(); batch != nil {
			w.recordStep("  %s", w.commitBlock(batch).Results[0].Outcome)
		}
		if w.drawChance(15) {
			w.passTime()
		}
	}
	inFlight := w.signEarlierPayment()
	const activationDelay = 20
	height := w.commitBlock().Header.Height + activationDelay
	actions := []governance.Action{{Kind: governance.ActivateProtocol, Value: chain.ProtocolV5, Height: height}}
	for _, firm := range w.Genesis.Firms {
		actions = append(actions,
			governance.Action{Kind: governance.DeclareProtocol, Name: firm.Name, Value: chain.ProtocolV5})
	}
	w.commitChange(nil, actions...)
	for w.commitBlock().Header.Height <= height {
		continue
	}
	w.recordStep("activate protocol 5")
	w.checker.isActivated = true
	if inFlight != nil {
		w.delayStep("commit the batch from before the activation", func() { w.commitBlock(inFlight) })
	}
}

// signEarlierPayment returns nil for a payment that release 0.3.0 refused.
func (w *world) signEarlierPayment() *chain.Batch {
	f := file{createdAt: time.Now().Truncate(time.Second), format: []format{formatPacs008, formatCSV}[w.IntN(4)/3]}
	p := w.drawPayment(f.format)
	f.payments = []payment{p}
	operation := client.NewTransfer(payerAccount, payeeAccount, p.amount, "EUR")
	operation.ID = cmp.Or(p.id, p.uetr, p.transactionID)
	_, isPublicID := w.checker.publicForms[operation.ID]
	if operation.ID == "" || isPublicID {
		return nil
	}
	w.files = append(w.files, f)
	operation.CreatedAtMs = f.createdAt.UnixMilli()
	operation.Memo = p.memo
	isPublic := w.drawChance(40)
	w.recordStep("release 0.3.0 signs %+v%s", p, map[bool]string{true: " with a public memo"}[isPublic])
	if isPublic {
		p.endToEndID = "" // Nothing has recorded it.
		w.checker.publicForms[operation.ID] = p
	} else {
		operation = w.encryptDetails(operation, f)
	}
	precondition := chain.Precondition{Height: w.commitBlock().Header.Height, SecondKeys: []string{""}}
	if p.uetr != "" && p.transactionID != "" {
		precondition.SecondKeys[0] = chain.ComputeIDKey(payerFirm, p.transactionID)
	}
	require.NoError(w.t, operation.SetPrecondition(precondition))
	batch, err := chain.SignBatch(w.ChainID, payerFirm, ledgertest.GetPaymentKey(payerFirm),
		time.Now().Add(batchLifetime).UnixMilli(), []client.Operation{operation})
	require.NoError(w.t, err)
	return batch
}

func (w *world) encryptDetails(operation client.Operation, f file) client.Operation {
	p := f.payments[0]
	if f.format == formatPacs008 {
		operation.Details = new(chain.Details)
		for _, element := range [][2]string{
			{"PmtId/EndToEndId", cmp.Or(p.endToEndID, "NOTPROVIDED")}, {"PmtId/TxId", p.transactionID},
			{"PmtId/UETR", p.uetr}, {"IntrBkSttlmDt", p.date},
		} {
			if element[1] != "" {
				operation.Details.SetText(element[0], element[1])
			}
		}
	}
	s := w.openSession(0, 0)
	defer s.client.Close()
	var err error
	w.runCommand(func(ctx context.Context) { operation, err = s.client.EncryptDetails(ctx, operation) })
	require.NoError(w.t, err)
	return operation
}
