package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sort"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/testbed/audit"
	"github.com/wickerline/wickerline/internal/testbed/workload"
)

const (
	accountPageSize = 10_000
	// maxBalanceReaders is below a signer's limit of subscriptions.
	maxBalanceReaders = 10
	readTimeout       = 20 * time.Second
	scanTimeout       = 2 * time.Minute
	// minLevelWaitMs allows for a few polls even if the wait for receipts used up the drain timeout.
	minLevelWaitMs = 3000
)

// waitUntilCaughtUp waits until the watched validators hold every block that a client has seen, and
// returns that height.
func (s *session) waitUntilCaughtUp(ctx context.Context, l *load, o *observer) uint64 {
	if s.isPartial() {
		// Transfers of other machines' clients may still change this machine's accounts.
		s.waitUntil(ctx, s.getDrainEndMs(), o.isIdle)
	}
	height := o.getLatestCommit().Height
	for _, firm := range l.firms {
		height = max(height, firm.GetVerifiedHeight())
	}
	isLinked := func() bool { return o.getLatestCommit().Height >= height }
	// A machine with only clients needs one validator to read from. Each other one is awaited by its own machine.
	isLevel := func() bool {
		laggingCount := len(o.listLaggingValidators(height))
		return laggingCount == 0 || len(s.localValidators) == 0 && laggingCount < len(o.watched)
	}
	s.waitUntil(ctx, max(s.getDrainEndMs(), s.getOffsetMs()+minLevelWaitMs), func() bool {
		return isLinked() && isLevel()
	})
	if lagging := o.listLaggingValidators(height); !isLevel() {
		s.addWarning("%d validators were not ready at height %d within %d s: %s",
			len(lagging), height, drainTimeoutMs/1000, strings.Join(lagging, " "))
	}
	if !isLinked() {
		s.findings.Add(audit.KindIncomplete,
			"no header stream reached height %d, so the last receipts are not linked to the chain", height)
	}
	return height
}

// readFinalState reads the balances of this session's firms, the outcomes of its pending rows and the
// evidence on chain. A read that fails is a finding, and no error.
func (s *session) readFinalState(ctx context.Context, l *load, o *observer, height uint64, p *part) error {
	config := s.network.GetClientConfig(o.findMostAdvanced())
	config.Timeout = readTimeout
	reader, err := client.New(config)
	if err != nil {
		return err
	}
	defer reader.Close()
	reader.AdvanceHeight(height)
	if p.Balances, err = s.readBalances(ctx, reader); err != nil {
		s.findings.Add(audit.KindIncomplete, "only %d balances could be read: %v", len(p.Balances), err)
	}
	scanCtx, cancel := context.WithTimeout(ctx, scanTimeout)
	defer cancel()
	if p.FirstUnreadHeight, err = l.resolvePendingRows(scanCtx, reader, o.listCommits()); err != nil {
		s.findings.Add(audit.KindIncomplete, "the blocks from height %d could not be searched for pending rows: %v",
			p.FirstUnreadHeight, err)
	}
	if err := s.checkEvidence(ctx, reader); err != nil {
		s.findings.Add(audit.KindIncomplete, "the evidence of conflicting votes could not be read: %v", err)
	}
	return nil
}

func (s *session) readBalances(ctx context.Context, reader *client.Client) ([]audit.Balance, error) {
	prefixes := []string{""}
	if len(s.clientIndexes) < s.plan.ValidatorCount {
		prefixes = nil
		for _, index := range s.plan.addParticipants(s.clientIndexes) {
			prefixes = append(prefixes, s.network.GetMember(index).Name+"/")
		}
	}
	// Each page waits for a read barrier, which concurrent reads share.
	readers, ctx := errgroup.WithContext(ctx)
	readers.SetLimit(maxBalanceReaders)
	balancesByPrefix := make([][]audit.Balance, len(prefixes))
	for index, prefix := range prefixes {
		readers.Go(func() (err error) {
			balancesByPrefix[index], err = listBalances(ctx, reader, prefix)
			return err
		})
	}
	err := readers.Wait()
	return slices.Concat(balancesByPrefix...), err
}

// listBalances returns the accounts with prefix, and after an error those that it has read.
func listBalances(ctx context.Context, reader *client.Client, prefix string) (balances []audit.Balance, err error) {
	for after := ""; ; {
		page, height, err := reader.ListAccounts(ctx, prefix, after, accountPageSize)
		if err != nil {
			return balances, fmt.Errorf("list accounts: %w", err)
		}
		if len(page) == 0 {
			return balances, nil
		}
		for _, account := range page {
			balances = append(balances, audit.Balance{
				GenesisAccount: chain.GenesisAccount{
					Account: account.Name, Currency: account.Currency, Balance: account.Balance,
				}, Height: height,
			})
		}
		after = page[len(page)-1].Name
	}
}

func (s *session) checkEvidence(ctx context.Context, reader *client.Client) error {
	records, err := reader.ListEvidence(ctx)
	for _, record := range records {
		vote := record.Evidence.First
		s.findings.Add(audit.KindConflictingVotes,
			"block %d holds evidence that %s signed two %s messages at height %d round %d",
			record.Height, record.Firm, vote.Step, vote.Height, vote.Round)
	}
	return err
}

func (s *session) stopValidators() {
	for _, crash := range append(s.network.ListCrashes(), s.network.StopAll()) {
		if crash != nil {
			s.findings.Add(audit.KindUnexpectedExit, "%v", crash)
		}
	}
}

// checkVoteLogs audits the logs of one validator, and adds its vote count and the delay of its first
// vote after each start action to m.
func checkVoteLogs(
	firm string, paths []string, faults []workload.Fault, start time.Time, m *validatorMeasurement,
	findings *audit.Findings,
) {
	checker := audit.NewVoteChecker(firm, findings)
	for _, path := range paths {
		file, err := os.Open(path)
		if err == nil {
			err = errors.Join(checker.ReadLog(file), file.Close())
		}
		if err != nil {
			findings.Add(audit.KindIncomplete, "the votes of %s were not checked: %v", firm, err)
		}
	}
	m.VoteCount, m.FirstVoteDelaysMs = len(checker.Times), make(map[int64]int64)
	for _, fault := range faults {
		if fault.Action != workload.ActionStart || fault.Target != firm {
			continue
		}
		startedAt := start.Add(time.Duration(fault.OffsetMs) * time.Millisecond)
		if index := sort.Search(m.VoteCount, func(index int) bool {
			return checker.Times[index].After(startedAt)
		}); index < m.VoteCount {
			m.FirstVoteDelaysMs[fault.OffsetMs] = checker.Times[index].Sub(startedAt).Milliseconds()
		}
	}
}
