package compatibility

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

// The audit of this upgrade under load, with the current clients, is in test/promises.
func TestClientsAndGroupsOfProtocolV3OutlastTheUpgradeToProtocolV4(t *testing.T) {
	isolateCache(t)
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
	requireFailure := func(expected string, arguments ...string) {
		output, err := devnettest.RunProgram(t, u.previous.path, arguments...)
		require.Error(t, err)
		require.Contains(t, output, expected)
	}
	stopWatch := u.startWatch(u.previous)
	u.playDay()
	u.previous.runAs(u.payer, "prepared", "submit", prepareGroup("settled"))
	paths := map[string]string{}
	for _, id := range []string{"withdrawn-before", "withdrawn-after", "pending"} {
		paths[id] = prepareGroup(id)
	}
	u.previous.runAs(party, "cancel", "withdrawn-before")
	for _, validator := range u.Validators {
		u.replaceBinary(validator, u.current.path)
		u.waitUntilSigning(validator)
	}
	u.playDay()

	var declarations []string
	for _, member := range u.Members {
		declarations = append(declarations, "declare_protocol", member.Name, fmt.Sprint(chain.ProtocolV4))
	}
	u.activateProtocol(chain.ProtocolV4, declarations...)
	u.playDay()
	stopWatch()
	u.previous.runAs(party, "cancel", "withdrawn-after")
	for _, id := range []string{"withdrawn-before", "withdrawn-after"} {
		requireFailure("(withdrawn)", "prepared", "submit", paths[id], "--profile", u.payer.GetProfilePath())
	}
	u.previous.runAs(u.payer, "prepared", "submit", paths["pending"])
	for id, expected := range map[string]string{"settled": `"outcome": "settled"`, "pending": `"outcome": "conflict"`} {
		requireFailure(expected, "cancel", id, "--created-at", time.Now().Format(time.RFC3339Nano), "--json",
			"--profile", party.GetProfilePath())
	}
	u.checkFirmFiles()
}
