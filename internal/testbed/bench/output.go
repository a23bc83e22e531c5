package bench

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/testbed/audit"
	"github.com/wickerline/wickerline/internal/testbed/workload"
)

// Names in the output directory.
const (
	workloadDirectoryName = "workload"
	logDirectoryName      = "logs"
	logExtension          = ".log"
	resultsFileName       = "results.csv"
	balancesFileName      = "balances.csv"
	reportFileName        = "report.json"
	pageFileName          = "report.html"
)

// prepareOutput creates directory and removes the results of an earlier run, so that a run that
// fails cannot be mistaken for that one.
func prepareOutput(directory string) error {
	for _, name := range []string{resultsFileName, balancesFileName, reportFileName, pageFileName} {
		if err := os.Remove(filepath.Join(directory, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return os.MkdirAll(directory, 0o755)
}

// writeOutput audits the parts of one run and writes every output file. logsByFirm holds the logs of
// validators that no load generator ran.
func writeOutput(
	directory string, w *workload.Workload, parts []*part, logsByFirm map[string][]string,
) (*Report, error) {
	findings := new(audit.Findings)
	whole, err := combineParts(parts, w, findings)
	if err != nil {
		return nil, err
	}
	r := &Report{
		Version: reportVersion, Plan: &whole.Plan, Settings: parts[0].Settings, DurationMs: w.DurationMs,
		StartUnixMs: whole.StartUnixMs, Faults: append([]workload.Fault{}, w.Faults...),
		Warnings: append([]string{}, whole.Warnings...), Links: whole.Links, Emulator: whole.Emulator,
		PeerTraffic: sumPeerTraffic(w, parts),
	}
	for _, p := range parts {
		r.Generators = append(r.Generators, p.Generator)
		r.Gateways = append(r.Gateways, p.Gateways...)
		r.CallerRetries += p.Generator.CallerRetries
	}
	for _, link := range r.Links {
		r.CrossSiteBytes += link.Bytes
	}
	r.addValidators(whole, w, logsByFirm, findings)

	network, err := whole.Plan.describeNetwork()
	if err != nil {
		return nil, err
	}
	coverage := workload.ComputeCoverage(network, w.Faults)
	rows, err := writeResults(filepath.Join(directory, resultsFileName), w, whole.RowsByFirm, coverage)
	if err == nil {
		err = audit.Replay(w, audit.History{
			Records: rows.records, Balances: whole.Balances, FirstUnreadHeight: whole.FirstUnreadHeight,
		}, findings)
	}
	if err != nil {
		return nil, err
	}
	r.addRows(rows)
	r.checkObservations(whole, findings)
	r.Violations = append(findings.List(), whole.Violations...)
	commits := newCommitLog(whole.Commits)
	r.addCommits(commits)
	r.addMeasurements(whole.Validators)
	r.addRecoveries(commits, whole.Validators)

	var page bytes.Buffer
	encoded, err := json.MarshalIndent(r, "", " ")
	return r, errors.Join(
		err, r.writeHTML(&page), w.Write(filepath.Join(directory, workloadDirectoryName)),
		writeBalances(filepath.Join(directory, balancesFileName), whole.Balances),
		os.WriteFile(filepath.Join(directory, reportFileName), append(encoded, '\n'), 0o644),
		os.WriteFile(filepath.Join(directory, pageFileName), page.Bytes(), 0o644),
	)
}

// checkObservations fails a run whose audit had no headers to compare, or whose feeds were never read.
func (r *Report) checkObservations(whole *part, findings *audit.Findings) {
	if len(whole.Commits) == 0 {
		findings.Add(audit.KindIncomplete, "the run observed no height")
	}
	hasEvents := slices.ContainsFunc(r.Gateways, func(gateway GatewayReport) bool { return gateway.EventCount > 0 })
	if len(r.Gateways) > 0 && !hasEvents && r.Outcomes[chain.OutcomeSettled.String()] > 0 {
		findings.Add(audit.KindIncomplete, "payments have settled, and the run observed no event of any gateway")
	}
}

// combineParts returns the union of parts, and compares their block hashes.
func combineParts(parts []*part, w *workload.Workload, findings *audit.Findings) (*part, error) {
	first, checker := parts[0], audit.NewChainChecker(findings)
	whole := &part{
		Plan: first.Plan, Sites: first.Sites, StartUnixMs: first.StartUnixMs, Links: first.Links,
		Emulator:   first.Emulator,
		RowsByFirm: make(map[string]rowResults), Validators: make(map[string]*validatorMeasurement),
	}
	for _, p := range parts {
		if p.ChainID != first.ChainID || p.StartUnixMs != first.StartUnixMs {
			return nil, fmt.Errorf(
				"the parts of %s and %s belong to different runs: chain %s at start time %d ms, and chain %s at %d ms",
				first.Generator.Name, p.Generator.Name, first.ChainID, first.StartUnixMs, p.ChainID, p.StartUnixMs)
		}
		for firm, rows := range p.RowsByFirm {
			if _, isRepeated := whole.RowsByFirm[firm]; isRepeated {
				return nil, fmt.Errorf("two parts hold the client of %s", firm)
			}
			if len(rows) != w.RowCountByFirm[firm] {
				return nil, fmt.Errorf("a part has %d rows of %s; the workload has %d",
					len(rows), firm, w.RowCountByFirm[firm])
			}
			whole.RowsByFirm[firm] = rows
		}
		for firm, measurement := range p.Validators {
			if whole.Validators[firm] == nil || measurement.IsLocal {
				whole.Validators[firm] = measurement
			}
		}
		if p.FirstUnreadHeight != 0 {
			whole.FirstUnreadHeight = min(p.FirstUnreadHeight, cmp.Or(whole.FirstUnreadHeight, p.FirstUnreadHeight))
		}
		for height, claim := range p.Claims {
			checker.AddClaim(height, claim)
		}
		whole.Balances, whole.Commits = append(whole.Balances, p.Balances...), append(whole.Commits, p.Commits...)
		whole.Violations, whole.Warnings = append(whole.Violations, p.Violations...),
			append(whole.Warnings, p.Warnings...)
	}
	return whole, nil
}

// addValidators lists the firms, checks logsByFirm and notes what the parts lack.
func (r *Report) addValidators(
	whole *part, w *workload.Workload, logsByFirm map[string][]string, findings *audit.Findings,
) {
	var withoutVotes []string
	for index, firm := range whole.Plan.listFirms() {
		r.Validators = append(r.Validators, ValidatorReport{Name: firm, Site: whole.Sites[index]})
		if _, hasClient := whole.RowsByFirm[firm]; !hasClient {
			findings.Add(audit.KindIncomplete, "no part holds the client of %s", firm)
		}
		m := whole.Validators[firm]
		if m != nil && !m.IsLocal {
			checkVoteLogs(firm, logsByFirm[firm], w.Faults, time.UnixMilli(whole.StartUnixMs), m, findings)
		}
		if m == nil || m.VoteCount == 0 {
			withoutVotes = append(withoutVotes, firm)
		}
	}
	if len(withoutVotes) > 0 {
		r.Warnings = append(r.Warnings, fmt.Sprintf("no sent votes were found for %d validators: %s",
			len(withoutVotes), strings.Join(withoutVotes, " ")))
	}
}

func writeBalances(path string, balances []audit.Balance) error {
	accounts := make([]chain.GenesisAccount, len(balances))
	for index, balance := range balances {
		accounts[index] = balance.GenesisAccount
	}
	slices.SortFunc(accounts, func(a, b chain.GenesisAccount) int { return strings.Compare(a.Account, b.Account) })
	return workload.WriteAccounts(path, accounts)
}
