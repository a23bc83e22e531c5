package cli

import (
	"bytes"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/cli/display"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

func TestUnknownSubcommandIsAnError(t *testing.T) {
	for _, group := range newRootCommand().Commands() {
		if group.HasSubCommands() {
			root := newRootCommand()
			root.SetOut(io.Discard)
			root.SetArgs([]string{group.Name(), "misspelled"})
			require.ErrorContains(t, root.Execute(), "unknown command", group.Name())
		}
	}
}

func TestControlCharactersDoNotReachTheTerminal(t *testing.T) {
	var output bytes.Buffer
	require.NoError(t, display.WriteFields(&output, "detail", "é\x1b[2J\nready\ttrue\u202e\xff"))
	require.Equal(t, `detail  é\u001b[2J\nready\ttrue\u202e`+"\ufffd\n", output.String())

	_, err := devnettest.RunCommand(t, "keys", "show", strings.Repeat("\x1b[A", 2))
	require.ErrorContains(t, err, `\u001b[A\u001b[A`)
}
