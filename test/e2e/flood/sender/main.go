// Command sender floods a network that "wickerline bench prepare" has written.
//
// Prepare a run on separate machines with --set raising the API limits. Twenty seconds into it, start the flood in that
// firm's site:
//
//	go run ./test/e2e/flood/sender -directory run -firm firm-006 -kind settled -duration 300s
//	scripts/show-flood DIR firm-006 20 320   # after the merge
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/flood"
)

var (
	directory       = flag.String("directory", "run", "the prepared directory")
	firmName        = flag.String("firm", "firm-000", "the firm that floods")
	kind            = flag.String("kind", "settled", "settled, rejected, refused or repeated")
	batchOperations = flag.Int("batch-operations", 1000, "operations in each batch")
	duration        = flag.Duration("duration", 5*time.Minute, "duration of the flood")
)

func main() {
	flag.Parse()
	if err := runFlood(); err != nil {
		log.Fatal(err)
	}
}

func runFlood() (err error) {
	network, err := devnet.Open(*directory, os.Args[0]) // It starts no validator.
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, network.Close()) }()
	index, err := network.FindMember(*firmName)
	if err != nil {
		return err
	}
	f := &flood.Flood{Network: network, Firm: network.Members[index], Kind: *kind, BatchOperations: *batchOperations}
	if f.Accounts, err = findAccounts(network.Genesis); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), *duration)
	defer cancel()
	err = f.SubmitBatches(ctx)
	fmt.Printf("%.0f operations/s\n", float64(f.CountAccepted())/duration.Seconds())
	return err
}

func findAccounts(genesis *chain.Genesis) ([2]chain.GenesisAccount, error) {
	byCurrency := map[string]chain.GenesisAccount{}
	for _, account := range genesis.Accounts {
		if chain.GetAccountFirm(account.Account) != *firmName || account.Balance == 0 {
			continue
		}
		if first, found := byCurrency[account.Currency]; found {
			return [2]chain.GenesisAccount{first, account}, nil
		}
		byCurrency[account.Currency] = account
	}
	return [2]chain.GenesisAccount{}, fmt.Errorf("%s does not have two funded accounts in one currency", *firmName)
}
