package main

import (
	"crypto/sha256"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/operator"
	"github.com/wickerline/wickerline/internal/server/home"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

func TestAppliedChangeIsARepeatWithMoreSignaturesAndForAnotherMember(t *testing.T) {
	t.Parallel()
	network := devnettest.Start(t, devnet.Options{})
	path := filepath.Join(t.TempDir(), "change.json")
	_, err := devnettest.RunCommand(t, "governance", "propose", "--genesis", network.GetGenesisPath(), "--output", path,
		"add_currency", "KWD", "3")
	require.NoError(t, err)
	var position any
	for index, expected := range []string{"", "rejected", "settled", "settled"} {
		_, err := devnettest.RunCommand(t, "governance", "sign", path,
			"--key", filepath.Join(network.Members[index].Directory, home.ConsensusKeyPath))
		require.NoError(t, err)
		if expected == "" {
			continue
		}
		output, _ := runClientCommand(t, network.Members[0].GetProfilePath(), "governance", "submit", path)
		require.Equal(t, expected, output["outcome"])
		position = output["position"]
	}
	output := requireOutcome(t, "settled", 0, network.Members[1].GetProfilePath(), "governance", "submit", path)
	require.NotNil(t, position)
	require.Equal(t, position, output["position"])
}

func TestChangeThatAppliedUnderTheIDOfAnEarlierReleaseIsARepeat(t *testing.T) {
	t.Parallel()
	network := devnettest.Start(t, devnet.Options{ValidatorCount: 1})
	member, path := network.Members[0], filepath.Join(t.TempDir(), "change.json")
	for _, arguments := range [][]string{
		{"propose", "--genesis", network.GetGenesisPath(), "--output", path, "add_currency", "KWD", "3"},
		{"sign", path, "--key", filepath.Join(member.Directory, home.ConsensusKeyPath)},
	} {
		_, err := devnettest.RunCommand(t, append([]string{"governance"}, arguments...)...)
		require.NoError(t, err)
	}
	change, err := operator.ReadChange(path)
	require.NoError(t, err)
	operation := client.NewOperation(client.KindGovern)
	operation.Payload = change.EncodePayload()
	payloadHash := sha256.Sum256([]byte(operation.Payload))
	operation.ID = fmt.Sprintf("change-%x-1", payloadHash[:10])
	submitter, err := client.New(network.GetClientConfig(0))
	require.NoError(t, err)
	defer submitter.Close()
	receipt, err := submitter.Submit(devnettest.NewContext(t), operation)
	require.NoError(t, err)
	require.True(t, receipt.Result.IsApplied())
	requireOutcome(t, "settled", 0, member.GetProfilePath(), "governance", "submit", path)
}

func TestVoteUndoesARetentionThatIsShorterThanTheBlockInterval(t *testing.T) {
	t.Parallel()
	parameters := chain.GetDefaultParameters()
	parameters.IDRetentionMs = 1000
	parameters.MinBlockIntervalMs = chain.IdleBlockIntervalMs
	network := devnettest.Start(t, devnet.Options{ValidatorCount: 1, Parameters: parameters})
	member := network.Members[0]
	path := filepath.Join(t.TempDir(), "change.json")
	for _, arguments := range [][]string{
		{"propose", "--genesis", network.GetGenesisPath(), "--output", path, "set_parameter", "id_retention_ms", "60000"},
		{"sign", path, "--key", filepath.Join(member.Directory, home.ConsensusKeyPath)},
	} {
		_, err := devnettest.RunCommand(t, append([]string{"governance"}, arguments...)...)
		require.NoError(t, err)
	}
	requireOutcome(t, "settled", 0, member.GetProfilePath(), "governance", "submit", path)
}
