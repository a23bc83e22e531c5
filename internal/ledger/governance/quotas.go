package governance

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/strict"
	"github.com/wickerline/wickerline/internal/ledger/quota"
)

func compareSettings(a, b chain.QuotaSetting) int {
	return cmp.Or(cmp.Compare(a.Member, b.Member), cmp.Compare(a.Name, b.Name))
}

// setQuota adds or replaces a setting. The value 0 removes it.
func setQuota(s *State, a *Action, _ changeContext) error {
	limit, err := quota.ParseLimit(a.Name)
	if err != nil {
		return err
	}
	s.Quotas = slices.DeleteFunc(slices.Clone(s.Quotas), func(q chain.QuotaSetting) bool {
		return q.Member == a.Member && q.Name == a.Name
	})
	switch {
	case limit == quota.DiskBudget && !s.Protocol.HasDiskBudget:
		return fmt.Errorf("quota %s requires protocol %d", limit, chain.ProtocolV5)
	case a.Value == 0 && (limit != quota.DiskBudget || a.Member != ""):
		return nil
	case a.Member != "" && !hasMember(s, a.Member):
		return fmt.Errorf("%q is not a member", a.Member)
	}
	setting := chain.QuotaSetting{Member: a.Member, Name: a.Name, Value: a.Value}
	index, _ := slices.BinarySearchFunc(s.Quotas, setting, compareSettings)
	s.Quotas = slices.Insert(s.Quotas, index, setting)
	return validateSetting(setting)
}

func validateSetting(setting chain.QuotaSetting) error {
	limit, err := quota.ParseLimit(setting.Name)
	if err != nil {
		return err
	} else if setting.Member != "" && !limit.IsPerMember() {
		return fmt.Errorf("quota %s applies to the whole network, not to member %s", limit, setting.Member)
	}
	return limit.ValidateValue(setting.Value)
}

// ValidateGenesis checks the quotas of a genesis that has passed its own Validate.
func ValidateGenesis(genesis *chain.Genesis) error {
	for index, setting := range genesis.Quotas {
		if err := validateSetting(setting); err != nil {
			return strict.WithPath(err, "quotas", index)
		}
	}
	return strict.WithPath(checkDiskBudget(NewState(genesis)), "quotas")
}

// SumVolumes returns the most that the members and proposers may add to the chain within the ID retention.
func (s *State) SumVolumes() int64 {
	retentionMs := s.Parameters.IDRetentionMs
	sum := s.GetQuotas("").ComputeMaxUse(quota.Replay, retentionMs)
	for name := range s.paymentKeys {
		sum += s.GetQuotas(name).ComputeMaxUse(quota.Volume, retentionMs)
	}
	return sum
}

// GetDiskBudget returns 0 if none is declared.
func (s *State) GetDiskBudget() int64 { return s.GetQuotas("")[quota.DiskBudget] }

func checkDiskBudget(s *State) error {
	if budget := s.GetDiskBudget(); budget > 0 && s.SumVolumes() > budget {
		return fmt.Errorf("the members could add %d bytes within id_retention, and the quota disk_budget is %d; lower "+
			"volume_per_second or volume_burst, or raise disk_budget once every validator has the disk", s.SumVolumes(), budget)
	} else if budget == 0 && len(s.Participants) > 0 {
		return errors.New("a chain with participants must set the quota disk_budget")
	}
	return nil
}

// indexQuotas derives limits from Quotas, in which the settings for all members come first.
func (s *State) indexQuotas() {
	s.limits = map[string]*quota.Limits{"": new(quota.GetDefaults())}
	s.hasVolumeRate = map[string]bool{}
	hasVolumeBurst := map[string]bool{}
	for _, setting := range s.Quotas {
		if s.limits[setting.Member] == nil {
			s.limits[setting.Member] = new(*s.limits[""])
		}
		if limit, err := quota.ParseLimit(setting.Name); err == nil {
			s.limits[setting.Member][limit] = int64(setting.Value)
			s.hasVolumeRate[setting.Member] = s.hasVolumeRate[setting.Member] || limit == quota.VolumeRate
			hasVolumeBurst[setting.Member] = hasVolumeBurst[setting.Member] || limit == quota.VolumeBurst
		}
	}
	for member, limits := range s.limits {
		if s.GetDiskBudget() > 0 && !hasVolumeBurst[""] && !hasVolumeBurst[member] {
			limits[quota.VolumeBurst] = quota.ComputeDefaultBurst(limits[quota.VolumeRate])
		}
	}
}

// GetQuotas returns the limits of a signer, or those for all signers if signer is empty.
func (s *State) GetQuotas(signer string) *quota.Limits { return cmp.Or(s.limits[signer], s.limits[""]) }

// SharesVolume reports whether the volume of signer refills from a common rate, as it does until a vote sets its own
// or declares a disk budget.
func (s *State) SharesVolume(signer string) bool {
	return s.Protocol.SharesVolumeRate && s.GetDiskBudget() == 0 && !s.hasVolumeRate[""] && !s.hasVolumeRate[signer]
}

// CountMembers returns the number of firms, issuers and participants.
func (s *State) CountMembers() int { return len(s.Firms) + len(s.Issuers) + len(s.Participants) }

// CountValidators returns the number of firms.
func (s *State) CountValidators() int { return len(s.Firms) }

// ListQuotas returns the value of every quota for all members, and then the settings for single members.
// Protocol 1 has none.
func (s *State) ListQuotas() (settings []chain.QuotaSetting) {
	if !s.Protocol.HasQuotas {
		return nil
	}
	for limit, value := range s.GetQuotas("") {
		if value > 0 {
			settings = append(settings, chain.QuotaSetting{Name: quota.Limit(limit).String(), Value: uint64(value)})
		}
	}
	return append(
		settings,
		slices.DeleteFunc(slices.Clone(s.Quotas), func(q chain.QuotaSetting) bool { return q.Member == "" })...)
}
