package audit

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"
)

const (
	// returnInterval is the number of the hub's payments for each one that it receives and returns.
	returnInterval = 15
	// Any two returns of a payment fit its amount, and no three. No other payment of the hub has such an amount.
	originalAmount, minReturnAmount = 1_000_000, 400_000
	returnWaveCount, returnWaveSize = 3, 2
	gatewayReturnFormat             = `<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.004.001.09"><PmtRtr>` +
		`<GrpHdr><MsgId>m%d</MsgId><CreDtTm>%s</CreDtTm><NbOfTxs>1</NbOfTxs></GrpHdr>` +
		`<TxInf><RtrId>%s</RtrId><OrgnlTxId>%s</OrgnlTxId><OrgnlClrSysRef>%d-%d</OrgnlClrSysRef>` +
		`<RtrdIntrBkSttlmAmt Ccy="USD">%s</RtrdIntrBkSttlmAmt></TxInf></PmtRtr></Document>`
)

// returnInParts has the firm pay the hub, which then sends waves of concurrent returns. With a short ID retention,
// they fall on both sides of its end, after which only the gateways bound their sum.
func (h *hub) returnInParts(ctx context.Context, random *rand.Rand, number int) {
	answer := <-h.submitBySDK(operation{Signer: gatewayPayee, ID: fmt.Sprint("returned-", number), Kind: kindTransfer,
		CreatedAtMs: time.Now().UnixMilli(), Debit: gatewayCreditAccount, Credit: getGatewayDebitAccount(),
		Currency: gatewayCurrency, Amount: originalAmount})
	if answer.Receipt == nil || !answer.Receipt.Result.isApplied() {
		return
	}
	maxDelay := *faultDuration
	if *idRetention < time.Minute {
		maxDelay = 2 * *idRetention
	}
	var returns sync.WaitGroup
	defer returns.Wait()
	for wave := range returnWaveCount {
		if !sleepFor(ctx, time.Duration(random.Int64N(int64(maxDelay)))) {
			return
		}
		maxDelay /= 2
		for index := range 1 + random.IntN(returnWaveSize) {
			serial := (number*returnWaveCount+wave)*returnWaveSize + index
			p := gatewayPayment{ID: fmt.Sprint("return-", serial), Amount: int64(minReturnAmount + serial),
				CreatedAt: time.Now().UTC(), OriginalID: answer.Operation.ID,
				OriginalPosition: answer.Receipt.Position, IsRepeated: true}
			addEntry(&h.recorder, &h.record.GatewayPayments, p)
			returns.Go(func() { h.sendUntilFinal(ctx, p) })
		}
	}
}
