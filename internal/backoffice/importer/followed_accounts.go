package importer

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
)

// maxAccountReads bounds a service's concurrent reads of accounts. Thousands of them delay the blocks that share their
// connection, and with those every request.
const maxAccountReads = 16

// followedAccounts holds the existing accounts that a service has read, without current balances. An element stays
// until a block changes the account's attributes.
type followedAccounts struct {
	accountCache
	// changedHeight is that of the last such block. accountCache.mutex guards it.
	changedHeight uint64
	// freeReads has maxAccountReads units for pages, and freeConfirmations as many for the reads with a barrier.
	freeReads, freeConfirmations *semaphore.Weighted
}

// maxCompleteBlockAge is far below the age at which a block can come from a history segment, which omits the operations
// of other firms.
const maxCompleteBlockAge = time.Minute

func (a *followedAccounts) removeChangedAccounts(block *client.CommittedBlock) {
	var names []string
	for _, batch := range block.Batches {
		for index := range batch.Operations {
			switch operation := &batch.Operations[index]; operation.Kind {
			case chain.KindCloseAccount, chain.KindRequireHolds, chain.KindAllowTransfers:
				names = append(names, operation.Debit, operation.Credit)
			}
		}
	}
	isOld := time.Since(time.UnixMilli(block.Header.TimeMs)) > maxCompleteBlockAge
	if names == nil && !isOld {
		return
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.changedHeight = block.Header.Height
	if isOld {
		a.accounts = nil
	}
	for _, name := range names {
		delete(a.accounts, name)
	}
}

func (a *followedAccounts) addAccounts(height uint64, accounts ...client.Account) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.accounts == nil || len(a.accounts) >= maxCachedAccounts {
		a.accounts = make(map[string]client.Account)
	}
	for index := 0; index < len(accounts) && height >= a.changedHeight; index++ {
		a.accounts[accounts[index].Name] = accounts[index]
	}
}

// readPage caches and returns up to limit accounts that follow after, at a height that the client has verified.
func (a *followedAccounts) readPage(
	ctx context.Context, payer *client.Client, after string, limit int,
) ([]client.Account, error) {
	page, height, err := payer.ListAccounts(client.WithMinHeight(ctx, payer.GetVerifiedHeight()), "", after, limit)
	if err != nil {
		return nil, fmt.Errorf("list accounts: %w", err)
	}
	a.addAccounts(height, page...)
	return page, nil
}

// PreloadAccounts fills half of a service's cache, so that a start under load needs no read for each request.
func (m *Importer) PreloadAccounts(ctx context.Context) error {
	for after, count := "", 0; count < maxCachedAccounts/2; {
		page, err := m.accounts.readPage(ctx, m.config.Client, after, maxAccountPageSize)
		if len(page) == 0 {
			return err
		}
		after = page[len(page)-1].Name
		count += len(page)
	}
	return nil
}

// loadAccount returns an account without a name if it does not exist. Only that answer needs a read barrier.
func (a *followedAccounts) loadAccount(ctx context.Context, payer *client.Client, name string) (client.Account, error) {
	account, isCached := a.findAccount(name)
	// readUnlessCached looks again once it has a unit of limit, since another call may have read the account meanwhile.
	readUnlessCached := func(limit *semaphore.Weighted, read func() error) error {
		if isCached {
			return nil
		}
		if err := limit.Acquire(ctx, 1); err != nil {
			return fmt.Errorf("wait to read the account %s: %w", name, err)
		}
		defer limit.Release(1)
		if account, isCached = a.findAccount(name); isCached {
			return nil
		}
		return read()
	}
	err := readUnlessCached(a.freeReads, func() error {
		_, err := a.readPage(ctx, payer, name[:len(name)-1], minAccountPageSize) // That text sorts just before name.
		account, isCached = a.findAccount(name)
		return err
	})
	if err == nil {
		err = readUnlessCached(a.freeConfirmations, func() (err error) {
			var height uint64
			if account, height, err = payer.GetAccount(ctx, name); err == nil {
				a.addAccounts(height, account)
			}
			return err
		})
	}
	if errors.Is(err, client.ErrAccountNotFound) {
		return client.Account{}, nil
	}
	return account, err
}
