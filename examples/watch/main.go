// Command watch waits for a firm's next credit after a cursor, with the Go SDK. Cursor 0 is the start of the chain.
//
//	go run ./examples/watch wickerline-devnet/firm-001/client.toml 0
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/examples/connect"
)

var errCreditFound = errors.New("credit found")

func main() {
	if len(os.Args) != 3 {
		log.Fatal("usage: watch PROFILE CURSOR")
	}
	if err := waitForCredit(context.Background(), os.Args[1], os.Args[2]); !errors.Is(err, errCreditFound) {
		log.Fatal(err)
	}
}

func waitForCredit(ctx context.Context, profilePath, cursorText string) error {
	after, err := client.ParseCursor(cursorText)
	if err != nil {
		return err
	}
	payee, firm, err := connect.OpenClient(profilePath)
	if err != nil {
		return err
	}
	defer payee.Close()

	return payee.StreamEntries(ctx, firm, after, func(_ *client.CommittedBlock, entries []client.Entry) error {
		for _, entry := range entries {
			if entry.Amount > 0 {
				// A real system books the entry and stores its cursor in one database transaction, and returns nil.
				fmt.Printf("%s: %d minor units of %s from %s, memo %q\n",
					entry.Cursor, entry.Amount, entry.Currency, entry.Counterparty, entry.Memo)
				return errCreditFound
			}
		}
		return nil
	})
}
