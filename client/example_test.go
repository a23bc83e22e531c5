package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"

	"github.com/wickerline/wickerline/client"
)

func Example() {
	profile, err := client.ReadProfile("client.toml")
	if err != nil {
		log.Fatal(err)
	}
	config, err := profile.BuildConfig()
	if err != nil {
		log.Fatal(err)
	}
	c, err := client.New(config)
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	transfer := client.NewTransfer("firm-000/EUR", "firm-001/EUR", 1250, "EUR")
	receipt, err := c.Submit(context.Background(), transfer)
	if pending, isPending := errors.AsType[*client.PendingError](err); isPending {
		// The receipt of a cancel is either "cancelled" or the transfer's own outcome.
		receipt, err = c.Cancel(context.Background(), pending.Key.ID, pending.Key.CreatedAtMs)
	}
	if err != nil {
		fmt.Println(err)
		return
	}
	fmt.Println(receipt.Result.Outcome, receipt.Result.Reason, receipt.GetPosition())
}
