package operator

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/strict"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/ledger/quota"
)

const (
	// DefaultDiskBudget is in bytes. Its equal shares give 120 firms 4,000 payments a second of the most costly kind.
	DefaultDiskBudget = 11_000_000_000_000
	// The default volumes leave room for a quarter more members, and for at least minSpareMembers.
	minSpareMembers = 4
)

// ParseQuota parses [MEMBER:]QUOTA=VALUE.
func ParseQuota(text string) (setting chain.QuotaSetting, err error) {
	name, value, hasValue := strings.Cut(text, "=")
	if setting.Value, err = strict.ParseUnsigned(value); err != nil || !hasValue {
		return setting, fmt.Errorf("quota %.80q must be [MEMBER:]QUOTA=VALUE, such as acme:volume_per_second=1000000", text)
	}
	setting.Name = name
	if member, name, hasMember := strings.Cut(name, ":"); hasMember {
		setting.Member, setting.Name = member, name
	}
	_, err = quota.ParseLimit(setting.Name)
	return setting, err
}

// ParseQuotas returns the settings of a genesis file, in an order that does not depend on that of texts.
func ParseQuotas(diskBudget uint64, texts []string) ([]chain.QuotaSetting, error) {
	settings := []chain.QuotaSetting{{Name: quota.DiskBudget.String(), Value: diskBudget}}
	for _, text := range slices.Sorted(slices.Values(texts)) {
		setting, err := ParseQuota(text)
		if err != nil {
			return nil, err
		}
		settings = append(settings, setting)
	}
	return settings, nil
}

// addDefaultVolume divides what remains of the disk budget among the members without their own volume, unless genesis
// has a volume for all members. None gets more than the built-in default.
func addDefaultVolume(genesis *chain.Genesis) {
	name := quota.VolumeRate.String()
	ownCount := 0
	for _, setting := range genesis.Quotas {
		if setting.Name == name && setting.Member == "" {
			return
		} else if setting.Name == name {
			ownCount++
		}
	}
	if len(genesis.Quotas) == 0 {
		return
	}
	genesis.Quotas = append(genesis.Quotas, chain.QuotaSetting{Name: name, Value: uint64(quota.VolumeRate.GetMinValue())})
	state := governance.NewState(genesis)
	sharerCount := state.CountMembers() - ownCount + max(minSpareMembers, state.CountMembers()/4)
	share := (state.GetDiskBudget() - state.SumVolumes()) / int64(sharerCount)
	rate := min(quota.ComputeVolumeRate(share, genesis.Parameters.IDRetentionMs), quota.GetDefaults()[quota.VolumeRate])
	genesis.Quotas[len(genesis.Quotas)-1].Value = uint64(max(rate, quota.VolumeRate.GetMinValue()))
}

func checkGenesisQuotas(genesis *chain.Genesis) error {
	if err := governance.ValidateGenesis(genesis); err != nil {
		return err
	}
	if genesis.Parameters.GetProtocol().HasDiskBudget && governance.NewState(genesis).GetDiskBudget() == 0 {
		return errors.New("quotas lack disk_budget, so other members could slow a firm that is within its volume")
	}
	return nil
}
