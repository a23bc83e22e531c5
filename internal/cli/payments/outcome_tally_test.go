package payments

import (
	"context"
	"errors"
	"io"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
)

func TestSummaryAdvisesARepeatOnlyIfThatCanGiveAnOutcome(t *testing.T) {
	buildRefusal := func(reason client.Reason) error {
		return &client.RefusedCopyError{Receipt: &client.Receipt{
			Result: client.Result{Reason: reason}, Commit: client.Commit{Header: new(client.Header)},
		}}
	}
	advisesRepeat := func(receipt *client.Receipt, err error) bool {
		command := new(cobra.Command)
		command.SetOut(io.Discard)
		tally := outcomeTally{pendingCause: err, isRepeatUseful: canRepeatResolve(receipt, err)}
		text := tally.writeSummary(command, false).Error()
		return strings.Contains(text, "repeat the command") || strings.Contains(text, "submit it again")
	}
	for cause, expected := range map[error]bool{
		context.DeadlineExceeded: true, buildRefusal(chain.ReasonDailyLimitExceeded): true,
		buildRefusal(chain.ReasonCreatedTooLongAgo): false, client.ErrLinkedIdentifier: false, client.ErrPruned: false,
		new(client.HoldEndedError): false,
	} {
		require.Equal(t, expected, advisesRepeat(nil, &client.PendingError{Cause: cause}), cause)
	}
	require.False(t, advisesRepeat(new(client.Receipt), errors.New("possible duplicate")))
}
