package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime/debug"

	"github.com/wickerline/wickerline/internal/testbed/devnet"
)

// RunOptions say where a load generator runs its validators and puts its output.
type RunOptions struct {
	OutputDirectory string
	// BinaryPath is the validators' program. The default is the running program.
	BinaryPath string
	// KeepLogs copies the validators' logs to OutputDirectory. A failed run always keeps them.
	KeepLogs bool
	Progress io.Writer
}

func (o RunOptions) findBinary() (string, error) {
	if o.BinaryPath == "" {
		return os.Executable()
	}
	return filepath.Abs(o.BinaryPath)
}

// Run makes a whole run on this machine. The validators' data lives in a temporary directory below
// dataDirectory, or below the output directory if that is empty, and is deleted afterwards.
func Run(ctx context.Context, plan Plan, dataDirectory string, options RunOptions) (report *Report, err error) {
	binaryPath, err := options.findBinary()
	if err = errors.Join(err, plan.resolve()); err != nil {
		return nil, err
	}
	w, err := plan.loadWorkload()
	if err != nil {
		return nil, err
	}
	plan.sizeForWorkload(w)
	networkOptions, err := plan.buildNetworkOptions(w)
	if err = errors.Join(err, prepareOutput(options.OutputDirectory)); err != nil {
		return nil, err
	}
	networkDirectory, err := os.MkdirTemp(cmp.Or(dataDirectory, options.OutputDirectory), "network-")
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(networkDirectory)) }()
	network, err := devnet.Create(networkDirectory, binaryPath, networkOptions)
	if err != nil {
		return nil, err
	}
	s := &session{plan: &plan, workload: w, network: network, progress: options.Progress}
	for index := range plan.ValidatorCount {
		s.validatorIndexes, s.clientIndexes = append(s.validatorIndexes, index), append(s.clientIndexes, index)
	}
	fmt.Fprintf(options.Progress, "starting %s\n", &plan)
	heapBytes := computeHeapLimit(&plan, w, readFreeBytes())
	if heapBytes > 0 {
		defer debug.SetMemoryLimit(debug.SetMemoryLimit(heapBytes))
		defer debug.SetGCPercent(debug.SetGCPercent(-1))
	}
	if err := prefaultMemory(&plan, w.RowCount, heapBytes); err != nil {
		s.addWarning("the machine's memory was not touched before the run: %v", err)
	}
	p, err := s.run(ctx)
	if err = errors.Join(err, network.Close()); err == nil {
		fmt.Fprintln(options.Progress, "auditing")
		report, err = writeOutput(options.OutputDirectory, w, []*part{p}, nil)
	}
	if options.KeepLogs || err != nil || len(report.Violations) > 0 {
		err = errors.Join(err, s.copyLogs(options.OutputDirectory))
	}
	return report, err
}

// copyLogs copies each local validator's log to logs/FIRM.log.
func (s *session) copyLogs(outputDirectory string) error {
	directory := filepath.Join(outputDirectory, logDirectoryName)
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	for name, validator := range s.localValidators {
		data, err := os.ReadFile(validator.GetLogPath())
		if err = errors.Join(err, os.WriteFile(filepath.Join(directory, name+logExtension), data, 0o644)); err != nil {
			return err
		}
	}
	fmt.Fprintf(s.progress, "the validators' logs are in %s\n", directory)
	return nil
}
