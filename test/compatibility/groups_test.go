package compatibility

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

func TestClientsAndGroupsOfProtocolV3OutlastTheUpgrade(t *testing.T) {
	t.Parallel()
	u := startUpgrade(t, "0.3.0-dev")
	party := u.Members[2]
	// prepareGroup returns the file of a group of the payer in which party pays too.
	prepareGroup := func(id string) (path string) {
		path = u.getPath(id + ".json")
		u.previous.runAs(u.payer, "transfer", "firm-000/USD", "firm-003/USD", "1", "USD", "--prepare", path+".first")
		u.previous.runAs(party, "transfer", "firm-002/USD", "firm-000/USD", "2", "USD", "--prepare", path+".second")
		u.previous.runAs(u.payer, "group", path+".first", path+".second", "--id", id, "--expires-in", "1h", "--prepare", path)
		u.previous.runAs(party, "prepared", "approve", path)
		return path
	}
	requireFailure := func(p program, expected string, member *devnet.Member, arguments ...string) {
		output, err := devnettest.RunProgram(t, p.path, append(arguments, "--profile", member.GetProfilePath())...)
		require.Error(t, err)
		require.Contains(t, fmt.Sprint(output, err), expected)
	}
	stopWatch := u.startWatch(u.previous)
	u.playDay()
	u.previous.runAs(u.payer, "prepared", "submit", prepareGroup("settled"))
	paths := map[string]string{}
	for _, id := range []string{"withdrawn-before", "withdrawn-after", "pending"} {
		paths[id] = prepareGroup(id)
	}
	u.previous.runAs(party, "cancel", "withdrawn-before")
	u.replaceBinaries(findRelease(t, "0.3.0"))
	u.activateEarlierProtocol(chain.ProtocolV4)
	u.playDay()
	stopWatch()
	u.previous.runAs(party, "cancel", "withdrawn-after")
	requireFailure(u.previous, `"outcome": "settled"`, party,
		"cancel", "settled", "--created-at", time.Now().Format(time.RFC3339Nano), "--json")
	u.previousDebits = u.listDebits(u.previous)

	u.replaceBinaries(u.current)
	u.activateLatestProtocol(idleActivationDelay)
	for _, id := range []string{"withdrawn-before", "withdrawn-after"} {
		requireFailure(u.current, "(withdrawn)", u.payer, "prepared", "submit", paths[id])
	}
	u.current.runAs(u.payer, "prepared", "submit", paths["pending"])
	for _, id := range []string{"settled", "pending"} {
		requireFailure(u.current, "settled", party, "prepared", "withdraw", u.getPath(id+".json"))
	}
	require.Contains(t, u.current.runAs(party, "account", "show", "firm-002/USD"), "999996.00")
	u.checkFirmFiles()
}
