// Command sdkpayer is a long-running user of the Go SDK, which scripts/build-previous-release builds on that of the
// latest release. For each input line it pays 1 EUR, verifies the receipt file from the genesis file, and prints the
// outcome. The line is the payment's ID, or empty for a generated one. sdk_payer.mjs does the same in TypeScript.
//
//	sdkpayer PROFILE
package main

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/wickerline/wickerline/client"
)

func main() {
	if err := payEachLine(os.Args[1]); err != nil {
		log.Fatal(err)
	}
}

func payEachLine(profilePath string) error {
	profile, err := client.ReadProfile(profilePath)
	if err != nil {
		return err
	}
	config, err := profile.BuildConfig()
	if err != nil {
		return err
	}
	config.Timeout = 3 * time.Minute
	config.AcceptsIncompleteHistory = true // No ID is used twice.
	payer, err := client.New(config)
	if err != nil {
		return err
	}
	defer payer.Close()
	lines := bufio.NewScanner(os.Stdin)
	for lines.Scan() {
		transfer := client.NewTransfer("firm-000/EUR", "firm-001/EUR", 100, "EUR")
		transfer.ID = cmp.Or(lines.Text(), transfer.ID)
		receipt, err := payer.Submit(context.Background(), transfer)
		if err != nil {
			return err
		}
		file, err := config.Verifier.ExportReceipt(receipt)
		if err != nil {
			return err
		}
		if receipt, err = verifyOffline(profile.GenesisFile, file); err != nil {
			return err
		}
		fmt.Println(receipt.Result.Outcome)
	}
	return lines.Err()
}

func verifyOffline(genesisPath string, receiptFile []byte) (*client.Receipt, error) {
	genesis, err := client.ReadGenesis(genesisPath)
	if err != nil {
		return nil, err
	}
	verifier, err := client.NewVerifier(genesis)
	if err != nil {
		return nil, err
	}
	return verifier.ImportReceipt(receiptFile)
}
