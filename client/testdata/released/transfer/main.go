// Command transfer pays an invoice exactly once with the Go SDK.
//
//	go run ./examples/transfer wickerline-devnet/firm-000/client.toml
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/client/testdata/released/connect"
)

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: transfer PROFILE")
	}
	if err := payInvoice(context.Background(), os.Args[1]); err != nil {
		log.Fatal(err)
	}
}

func payInvoice(ctx context.Context, profilePath string) error {
	payer, firm, err := connect.OpenClient(profilePath)
	if err != nil {
		return err
	}
	defer payer.Close()

	// A real system stores the operation, with its ID and creation time, before it submits it. After a
	// crash it submits the stored operation again, which never pays twice.
	transfer := client.NewTransfer(firm+"/EUR", "firm-001/EUR", 1250, "EUR")
	transfer.Memo = "invoice 17"
	receipt, err := payer.Submit(ctx, transfer)
	if _, isPending := errors.AsType[*client.PendingError](err); isPending {
		// A timeout is not a failure. Cancel gives the definite answer: cancelled, or the transfer's outcome.
		receipt, err = payer.Cancel(ctx, transfer.ID, transfer.CreatedAtMs)
	}
	if err != nil {
		return err
	}
	fmt.Println(receipt.Result.Outcome, "at height", receipt.GetPosition().Height, receipt.Result.Reason)
	return nil
}
