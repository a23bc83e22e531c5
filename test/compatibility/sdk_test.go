package compatibility

import (
	"bufio"
	"context"
	"fmt"
	"os/exec"
	"path/filepath"

	"github.com/stretchr/testify/require"
)

// startSDKPayers starts a program on each SDK of the latest release, and returns a loop of payments for each. Every
// second one has a chosen ID, and firstIndex selects how the programs begin. Those know only the genesis file.
func (u *upgrade) startSDKPayers(firstIndex int) (loops []*commandLoop) {
	directory := filepath.Dir(findRelease(u.t, latestRelease).path)
	for language, arguments := range map[string][]string{
		"go": {filepath.Join(directory, "sdkpayer-"+latestRelease), u.payer.GetProfilePath()},
		"typescript": append([]string{"node", "sdkpayer/sdk_payer.mjs", filepath.Join(directory, "typescript-"+latestRelease),
			u.GetGenesisPath(), u.payer.GetPaymentKeyPath()}, u.ListEndpoints(0)...),
	} {
		command := exec.CommandContext(u.t.Context(), arguments[0], arguments[1:]...)
		command.Stderr = u.t.Output()
		input, err := command.StdinPipe()
		require.NoError(u.t, err)
		output, err := command.StdoutPipe()
		require.NoError(u.t, err)
		require.NoError(u.t, command.Start())
		u.t.Cleanup(func() { _ = command.Wait() }) // The end of the test kills it.
		outcomes := bufio.NewScanner(output)
		loops = append(loops, startCommandLoop(u.t, func(_ context.Context, index int) error {
			id := []string{"", fmt.Sprintf("%s-%d-%d", language, firstIndex, index)}[(firstIndex+index)%2]
			if _, err := fmt.Fprintln(input, id); err != nil {
				return err
			}
			if !outcomes.Scan() || outcomes.Text() != "settled" {
				return fmt.Errorf("payment %d of the %s program has the outcome %q", index, language, outcomes.Text())
			}
			return nil
		}))
	}
	return loops
}
