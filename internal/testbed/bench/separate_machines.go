package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
)

const (
	planFileName = "plan.json"
	planVersion  = 1
	// DefaultLinger is the PartOptions.Linger that covers the other machines' wait for receipts and for catch-up.
	DefaultLinger = drainTimeoutMs*time.Millisecond + 5*time.Second
)

type planFile struct {
	Version int `json:"version"`
	Plan
}

// Prepare writes the homes, the genesis file and the plan of a run on plan.Hosts into directory, and
// returns the chain ID. All keys derive from keySeed, so equal arguments give equal networks. No part applies
// link actions, so progress lists them for the tools of the network.
func Prepare(plan Plan, keySeed, directory string, progress io.Writer) (chainID chain.Hash, err error) {
	if len(plan.Hosts) == 0 {
		return chainID, errors.New("the list of hosts is empty")
	}
	if err := plan.resolve(); err != nil {
		return chainID, err
	}
	w, err := plan.loadWorkload()
	if err != nil {
		return chainID, err
	}
	plan.sizeForWorkload(w)
	options, err := plan.buildNetworkOptions(w)
	if err != nil {
		return chainID, err
	}
	options.KeySeed, options.GenesisTime = keySeed, time.Date(2025, 1, 1, 0, 0, 0, 0, time.UTC)
	layout, err := devnet.Generate(directory, options)
	if err != nil {
		return chainID, err
	}
	for _, fault := range w.Faults {
		if fault.Action.IsLinkAction() {
			fmt.Fprintf(progress, "apply with the network's tools at offset %d ms: %s\n", fault.OffsetMs, fault)
		}
	}
	encoded, err := json.MarshalIndent(planFile{planVersion, plan}, "", " ")
	return layout.ChainID, errors.Join(err, os.WriteFile(filepath.Join(directory, planFileName), encoded, 0o644))
}

// PartOptions select one machine's share of a prepared run. Validators and Clients hold firm names,
// firm indexes, site names, host names or "all".
type PartOptions struct {
	RunOptions
	Directory           string
	Validators, Clients []string
	Start               time.Time
	// Linger is how long validators stay up, once the chain is idle, while other machines catch up and read.
	Linger time.Duration
}

// RunPart runs one machine's share, and returns the path of the part that it wrote.
func RunPart(ctx context.Context, options PartOptions) (string, error) {
	s, err := openSession(options)
	if err != nil {
		return "", err
	}
	p, err := s.run(ctx)
	var path string
	if err = errors.Join(err, s.network.Close()); err == nil {
		if len(s.validatorIndexes) == 0 {
			p.Generator.Name = "clients-" + p.Generator.Name
		}
		path = filepath.Join(options.OutputDirectory, p.Generator.Name+partExtension)
		err = p.writeFile(path)
	}
	if len(s.localValidators) > 0 && (options.KeepLogs || err != nil || len(p.Violations) > 0) {
		err = errors.Join(err, s.copyLogs(options.OutputDirectory))
	}
	return path, err
}

func openSession(options PartOptions) (*session, error) {
	var file planFile
	planPath := filepath.Join(options.Directory, planFileName)
	encoded, err := os.ReadFile(planPath)
	if err != nil {
		return nil, fmt.Errorf("directory %s holds no prepared run: %w", options.Directory, err)
	}
	if err := json.Unmarshal(encoded, &file); err != nil || file.Version != planVersion || file.ValidatorCount < 1 ||
		len(file.Hosts) == 0 {
		return nil, errors.Join(fmt.Errorf("%s is not a plan of version %d", planPath, planVersion), err)
	}
	if len(options.Validators)+len(options.Clients) == 0 {
		return nil, errors.New("neither validators nor clients are selected")
	}
	s := &session{plan: &file.Plan, start: options.Start, linger: options.Linger, progress: options.Progress}
	if s.workload, err = s.plan.loadWorkload(); err != nil {
		return nil, err
	}
	binaryPath, err := options.findBinary()
	if err = errors.Join(err, os.MkdirAll(options.OutputDirectory, 0o755)); err != nil {
		return nil, err
	}
	if s.network, err = devnet.Open(options.Directory, binaryPath); err != nil {
		return nil, err
	}
	if s.validatorIndexes, err = s.selectFirms(options.Validators); err == nil {
		s.clientIndexes, err = s.selectFirms(options.Clients)
	}
	if err != nil {
		return nil, errors.Join(err, s.network.Close())
	}
	return s, nil
}

// selectFirms returns the indexes of the firms that match any of selectors, in increasing order.
func (s *session) selectFirms(selectors []string) (indexes []int, err error) {
	for _, selector := range selectors {
		count := len(indexes)
		for index, member := range s.network.Members {
			if slices.Contains([]string{
				"all", member.Name, strconv.Itoa(index), member.Site, s.plan.Hosts[index%len(s.plan.Hosts)],
			}, selector) {
				indexes = append(indexes, index)
			}
		}
		if len(indexes) == count {
			return nil, fmt.Errorf(`%q matches no firm; expected a firm's name, index, site or host, or "all"`,
				selector)
		}
	}
	slices.Sort(indexes)
	return slices.Compact(indexes), nil
}

// Merge audits the parts found at or below paths, and writes the output of the whole run. It also
// reads the files FIRM.log and FIRM.*.log there as the logs of validators that were started by hand. A non-empty
// workloadDirectory replaces the path in the plan.
func Merge(paths []string, workloadDirectory, outputDirectory string) (*Report, error) {
	parts, logPaths, err := findParts(paths)
	if err != nil {
		return nil, err
	}
	plan := &parts[0].Plan
	if workloadDirectory != "" {
		plan.WorkloadDirectory = workloadDirectory
	}
	w, err := plan.loadWorkload()
	if err = errors.Join(err, prepareOutput(outputDirectory)); err != nil {
		return nil, err
	}
	logsByFirm := make(map[string][]string)
	for _, path := range logPaths {
		firm, _, _ := strings.Cut(filepath.Base(path), ".")
		logsByFirm[firm] = append(logsByFirm[firm], path)
	}
	return writeOutput(outputDirectory, w, parts, logsByFirm)
}

func findParts(paths []string) (parts []*part, logPaths []string, err error) {
	for _, root := range paths {
		err := filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
			if err == nil && filepath.Ext(path) == partExtension {
				var p *part
				p, err = readPart(path)
				parts = append(parts, p)
			} else if filepath.Ext(path) == logExtension {
				logPaths = append(logPaths, path)
			}
			return err
		})
		if err != nil {
			return nil, nil, err
		}
	}
	if len(parts) == 0 {
		return nil, nil, fmt.Errorf("found no *%s file in %s", partExtension, strings.Join(paths, ", "))
	}
	return parts, logPaths, nil
}
