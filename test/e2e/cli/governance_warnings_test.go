package cli

import (
	"net/http"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/node/home"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

func TestRemovedFirmsBalancesAreShownFrozenAndPaidOutByAnAdministrator(t *testing.T) {
	t.Parallel()
	network := devnettest.Start(t, devnet.Options{})
	voter := network.Members[0]
	proposeChange := func(actionWords ...string) (path, output string) {
		path = filepath.Join(t.TempDir(), "change.json")
		genesisPath := filepath.Join(filepath.Dir(voter.GetProfilePath()), "..", home.GenesisFileName)
		return path, requireCommand(t,
			append([]string{"governance", "propose", "--genesis", genesisPath, "--output", path}, actionWords...)...)
	}
	// checkChange returns the error output of the check of an unsigned change.
	checkChange := func(path string) string {
		_, err := devnettest.RunCommand(t, "governance", "check", path, "--home", voter.Directory)
		require.Error(t, err)
		return err.Error()
	}
	proposeAdmission := func(name string) (path, output string) {
		directory := t.TempDir()
		requireCommand(t, "init", "firm", name, "--home", directory, "--site", "local", "--stake", "1",
			"--peer-address", "127.0.0.1:1", "--payment-key", filepath.Join(directory, "payment.key"))
		return proposeChange("admit_firm", filepath.Join(directory, "descriptor.json"))
	}
	const balance = "firm-003/EUR holds 1000000.00 EUR"
	removalPath, _ := proposeChange("remove_firm", "firm-003")
	require.Regexp(t, balance+`(?s:.*)the actions are valid.*stake 0 of 4 has signed`, checkChange(removalPath))
	invalidPath, _ := proposeChange("remove_firm", "firm-009")
	require.NotContains(t, checkChange(invalidPath), "the actions are valid")
	for _, authorization := range []string{"", "Bearer ", "Bearer wrong"} {
		url := "http://" + voter.AdminAddress + "/governance/funded-accounts?member=firm-003"
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
		require.NoError(t, err)
		request.Header.Set("Authorization", authorization)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusForbidden, response.StatusCode, "a local user has read balances with %q",
			authorization)
	}
	_, err := devnettest.RunCommand(t, "governance", "check", removalPath, "--admin", voter.AdminAddress)
	require.ErrorContains(t, err, "read the accounts of firm-003: balances require --home")
	applyVote := func(path string) {
		for _, member := range network.Members {
			requireCommand(t, "governance", "sign", path, "--key",
				filepath.Join(member.Directory, home.ConsensusKeyPath))
		}
		requireCommand(t, "governance", "submit", path, "--profile", voter.GetProfilePath())
	}
	showAccount := func() string {
		return requireCommand(t, "account", "show", "firm-003/EUR", "--profile", voter.GetProfilePath())
	}
	require.NotContains(t, showAccount(), "frozen")
	applyVote(removalPath)
	require.Contains(t, showAccount(), "frozen")

	admissionPath, output := proposeAdmission("firm-003")
	require.Contains(t, output, "removed member named firm-003")
	require.Regexp(t, balance+`(?s:.*)has the accounts of an earlier member`, checkChange(admissionPath))
	_, err = devnettest.RunCommand(t, "governance", "submit", admissionPath, "--profile", voter.GetProfilePath())
	require.ErrorContains(t, err, balance)

	unusedNamePath, _ := proposeAdmission("firm-00")
	require.NotContains(t, checkChange(unusedNamePath), "accounts of")

	keyPath := filepath.Join(t.TempDir(), "administrator.key")
	publicKey := regexp.MustCompile(`[0-9a-f]{64}`).FindString(requireCommand(t, "keys", "generate", keyPath))
	appointmentPath, _ := proposeChange("appoint_administrator", "firm-003", publicKey)
	require.Regexp(t, `gives the money in \d+ existing accounts of firm-003`, checkChange(appointmentPath))
	requireCommand(t, "governance", "sign", appointmentPath, "--key", keyPath)
	applyVote(appointmentPath)
	requireCommand(t, "transfer", "firm-003/EUR", "firm-000/EUR", "999999.00", "EUR",
		"--profile", voter.GetProfilePath(), "--signer", "firm-003", "--key", keyPath)
	require.Regexp(t, `balance:? +1\.00 EUR`, showAccount())
}
