package history

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
)

// A validator's history proves each operation, but not that it omits none. The state proves the balances and, from
// protocol 6 on, the number of the firm's operations. Entries from a history count only once they add up to those. See
// journal/bugs/history/sponsor-omits-entry-pays-twice.md.

// ErrOmittedEntries means that an index has read a history that lacks some of the firm's entries.
var ErrOmittedEntries = errors.New("the history of the firm's validator or sponsor has omitted entries")

const balancePageSize = 10_000

// CheckBalanced returns an error that matches ErrOmittedEntries if the index is known to lack entries.
func (s State) CheckBalanced() error {
	difference := "the firm's operations in the index do not add up to their proven number"
	if s.UnbalancedAccount != "" {
		difference = "those of " + s.UnbalancedAccount + " in the index do not add up to its proven balance"
	} else if !s.HasCountMismatch {
		return nil
	}
	return fmt.Errorf("%w: %s; move the index away, and restore a backup or build a new one with an archive validator "+
		"as --endpoint", ErrOmittedEntries, difference)
}

// HasCheckedHeight reports whether the index has reached height, and has no entries left to compare.
func (s State) HasCheckedHeight(height uint64) bool {
	return s.Height >= height && s.UncheckedFromMs == 0
}

// provenBalances is the open accounts of a firm. Each page of them is proven at a height of its own.
type provenBalances struct {
	accounts map[string]client.Account
	// heights has the height of each page, and lastNames the last name of each page but the final, empty one.
	heights   []uint64
	lastNames []string
}

func fetchProvenBalances(ctx context.Context, c *client.Client, firm string, minHeight uint64) (*provenBalances, error) {
	proven := &provenBalances{accounts: make(map[string]client.Account)}
	for after := ""; ; {
		page, height, err := c.ListAccounts(client.WithMinHeight(ctx, minHeight), firm+"/", after, balancePageSize)
		if err != nil {
			return nil, fmt.Errorf("read the proven balances of %s: %w", firm, err)
		}
		if proven.heights = append(proven.heights, height); len(page) == 0 {
			return proven, nil
		}
		for _, account := range page {
			proven.accounts[account.Name] = account
		}
		after = page[len(page)-1].Name
		proven.lastNames = append(proven.lastNames, after)
	}
}

// subtractBlock undoes the entries of block that the proven balances include.
func (p *provenBalances) subtractBlock(block *client.CommittedBlock, firm string) {
	block.VisitEntries(firm, func(entry client.Entry, _ *client.Operation) {
		if pageIndex, _ := slices.BinarySearch(p.lastNames, entry.Account); block.Header.Height > p.heights[pageIndex] {
			return
		}
		account, exists := p.accounts[entry.Account]
		if !exists { // It is closed by now. The strings of entry share memory with the whole block.
			account.Name = strings.Clone(entry.Account)
		}
		if account.Currency == "" {
			account.Currency = strings.Clone(entry.Currency)
		}
		account.Balance -= entry.Amount
		p.accounts[account.Name] = account
	})
}

// deriveAccounts returns the accounts of firm before the block at firstHeight: the proven balances, less the entries
// from that block on. It omits accounts that are closed and have no such entry. It calls onBlock with each block.
func deriveAccounts(
	ctx context.Context, reader client.FirmReader, firstHeight uint64, onBlock func(*client.CommittedBlock),
) (map[string]client.Account, error) {
	proven, err := fetchProvenBalances(ctx, reader.Client, reader.Firm, firstHeight-1)
	if err != nil {
		return nil, err
	}
	query := client.BlockRange{FromHeight: firstHeight, ToHeight: slices.Max(proven.heights)}
	if query.FromHeight <= query.ToHeight {
		err = reader.ReadBlocks(ctx, query, func(block *client.CommittedBlock) error {
			proven.subtractBlock(block, reader.Firm)
			onBlock(block)
			return nil
		})
	}
	return proven.accounts, err
}

// deriveTotals returns the proven accounts and the proven count of firm before the block at firstHeight.
func deriveTotals(
	ctx context.Context, source Source, firm string, firstHeight uint64,
) (map[string]client.Account, chain.OperationCount, error) {
	var count chain.OperationCount
	var countHeight uint64
	if source.findProtocol(firstHeight - 1).CountsMemberOperations {
		var err error
		count, countHeight, err = client.SchemeReader{Client: source.Client}.GetOperationCount(
			client.WithMinHeight(ctx, firstHeight-1), firm)
		if err != nil {
			return nil, count, fmt.Errorf("read the proven number of the operations of %s: %w", firm, err)
		}
	}
	reader := client.FirmReader{Client: source.Client, Firm: firm}
	accounts, err := deriveAccounts(ctx, reader, firstHeight, func(block *client.CommittedBlock) {
		if block.Header.Height <= countHeight {
			count.Count -= chain.CountMemberOperations(block, firm)
		}
	})
	return accounts, count, err
}

// compareCount adopts proven, which is the count at the height of s, if s has not counted all of its blocks.
func (s *State) compareCount(proven chain.OperationCount) {
	if proven.FirstHeight != 0 && proven.FirstHeight < s.CountedFromHeight {
		s.OperationCount = proven.Count
		s.CountedFromHeight = proven.FirstHeight
	}
	s.HasCountMismatch = s.OperationCount != proven.Count
}

// checkBalances compares the committed changes with the proven balances and count, and commits the result.
func (c *changes) checkBalances(ctx context.Context, source Source) error {
	expected, count, err := deriveTotals(ctx, source, c.state.Firm, c.state.Height+1)
	if errors.Is(err, client.ErrPruned) { // Callers would take that for the end of the blocks, and use those before it.
		err = errors.New(err.Error())
	}
	if err != nil {
		return fmt.Errorf("compare the entries from a validator's history with the balances: %w", err)
	}
	c.index.mutex.Lock()
	defer c.index.mutex.Unlock()
	var unbalanced string
	err = c.index.tree.Ascend([]byte{prefixAccount}, nil, func(key, value []byte) (bool, error) {
		account := decodeAccount(string(key[1:]), value)
		if account.Balance != expected[account.Name].Balance {
			unbalanced = account.Name
		}
		delete(expected, account.Name)
		return unbalanced == "", nil
	})
	if err != nil {
		return explainDamage(err)
	}
	for name, account := range expected {
		if account.Balance != 0 {
			unbalanced = cmp.Or(unbalanced, name)
		}
	}
	c.state.UnbalancedAccount = unbalanced
	c.state.compareCount(count)
	if c.state.CheckBalanced() == nil {
		c.state.UncheckedFromMs = 0
	}
	return cmp.Or(explainDamage(c.commit()), c.state.CheckBalanced())
}

// mayPrecedeHistory reports whether blocks of firm may have been pruned by a release that kept no history. That
// excludes participants, whose sponsor could otherwise hide any entry in the opening balances.
func (s Source) mayPrecedeHistory(firm string) bool {
	_, isFirm := s.Verifier.GetLatestEpoch().FindValidator(firm)
	return isFirm && s.Genesis.Parameters.ProtocolVersion < chain.ProtocolV5
}

// startAtHistory gives a new index the opening balances of the history that follows the pruned start of query. It
// returns the height to read next, or 0 if there is no such history. Unless mayPrecedeHistory, each balance must be 0.
func (c *changes) startAtHistory(ctx context.Context, source Source, query client.BlockRange) (uint64, error) {
	latest, err := source.Client.GetCommit(ctx, 0)
	if err != nil {
		return 0, err
	}
	lastHeight := min(query.ToHeight, latest.Header.Height)
	for prunedHeight := query.FromHeight; prunedHeight < lastHeight; {
		reader := client.FirmReader{Client: source.Client, Firm: c.state.Firm}
		if prunedHeight, err = findLastPrunedHeight(ctx, reader, prunedHeight, lastHeight); err != nil {
			return 0, err
		}
		first, err := reader.FindHistoryCommit(ctx, prunedHeight+1)
		if IsPrunedEverywhere(err) {
			break
		} else if err != nil {
			return 0, err
		}
		firstHeight := prunedHeight + 1
		prunedHeight++
		accounts, err := deriveAccounts(ctx, reader, firstHeight, func(block *client.CommittedBlock) {
			if prunedHeight = block.Header.Height + 1; source.OnProgress != nil {
				source.OnProgress(block.Header.Height, lastHeight)
			}
		})
		if IsPrunedEverywhere(err) {
			continue // The history has a later gap.
		} else if err != nil {
			return 0, err
		}
		for _, account := range accounts {
			if account.Balance != 0 && !source.mayPrecedeHistory(c.state.Firm) {
				return 0, nil
			}
		}
		c.replaceAccounts(accounts)
		c.state.StartMs, c.state.StartsAtGenesis = first.Header.TimeMs, false
		return firstHeight, nil
	}
	return 0, nil
}

// replaceAccounts replaces the genesis accounts of a new index.
func (c *changes) replaceAccounts(accounts map[string]client.Account) {
	clear(c.accounts)
	c.changedAccounts, c.state.AccountCount = nil, 0
	for _, account := range accounts {
		c.addAccount(account)
	}
}
