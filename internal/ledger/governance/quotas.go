package governance

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/wickerline/wickerline/internal/codec"
	"github.com/wickerline/wickerline/internal/ledger/quota"
)

// QuotaSetting replaces the default of one quota, for one member or, if Member is empty, for all.
type QuotaSetting struct {
	Member string `json:"member,omitempty"`
	Name   string `json:"name"`
	Value  uint64 `json:"value"`
}

// EncodeTo appends the setting.
func (q QuotaSetting) EncodeTo(w *codec.Writer) {
	w.PutString8(q.Member)
	w.PutString8(q.Name)
	w.PutUint64(q.Value)
}

func readQuotaSetting(r *codec.Reader) QuotaSetting {
	return QuotaSetting{r.ReadString8(), r.ReadString8(), r.ReadUint64()}
}

// setQuota adds or replaces a setting. The value 0 removes it.
func setQuota(s *State, a *Action, _ uint64) error {
	limit, err := quota.ParseLimit(a.Name)
	if err != nil {
		return err
	}
	s.Quotas = slices.DeleteFunc(slices.Clone(s.Quotas), func(q QuotaSetting) bool {
		return q.Member == a.Member && q.Name == a.Name
	})
	switch {
	case a.Value == 0:
		return nil
	case a.Member != "" && s.FindFirm(a.Member) == nil && s.FindIssuer(a.Member) == nil:
		return fmt.Errorf("%q is neither a firm nor an issuer", a.Member)
	case a.Member != "" && limit == quota.BlockOperations:
		return fmt.Errorf("quota %s applies to whole blocks, not to member %s", limit, a.Member)
	}
	s.Quotas = append(s.Quotas, QuotaSetting{a.Member, a.Name, a.Value})
	slices.SortFunc(s.Quotas, func(a, b QuotaSetting) int {
		return cmp.Or(cmp.Compare(a.Member, b.Member), cmp.Compare(a.Name, b.Name))
	})
	return limit.ValidateValue(a.Value)
}

// indexQuotas derives limits from Quotas, in which the settings for all members come first.
func (s *State) indexQuotas() {
	s.limits = map[string]*quota.Limits{"": new(quota.GetDefaults())}
	s.hasVolumeRate = map[string]bool{}
	for _, setting := range s.Quotas {
		if s.limits[setting.Member] == nil {
			s.limits[setting.Member] = new(*s.limits[""])
		}
		if limit, err := quota.ParseLimit(setting.Name); err == nil {
			s.limits[setting.Member][limit] = int64(setting.Value)
			if limit == quota.VolumeRate {
				s.hasVolumeRate[setting.Member] = true
			}
		}
	}
}

// GetQuotas returns the limits of a signer, or those for all signers if signer is empty.
func (s *State) GetQuotas(signer string) *quota.Limits { return cmp.Or(s.limits[signer], s.limits[""]) }

// SharesVolume reports whether the volume of signer refills from a common rate, as it does until a vote sets its own.
func (s *State) SharesVolume(signer string) bool {
	return s.Protocol.SharesVolumeRate && !s.hasVolumeRate[""] && !s.hasVolumeRate[signer]
}

// CountMembers returns the number of firms and issuers.
func (s *State) CountMembers() int { return len(s.Firms) + len(s.Issuers) }

// CountValidators returns the number of firms.
func (s *State) CountValidators() int { return len(s.Firms) }

// ListQuotas returns the value of every quota for all members, and then the settings for single members.
// Protocol 1 has none.
func (s *State) ListQuotas() (settings []QuotaSetting) {
	if !s.Protocol.HasQuotas {
		return nil
	}
	for limit, value := range s.GetQuotas("") {
		settings = append(settings, QuotaSetting{Name: quota.Limit(limit).String(), Value: uint64(value)})
	}
	return append(
		settings,
		slices.DeleteFunc(slices.Clone(s.Quotas), func(q QuotaSetting) bool { return q.Member == "" })...)
}
