package connection

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/wickerline/wickerline/chain"
)

func (s *Session) SelectFirm(firmFlag string) (string, error) {
	if firm := cmp.Or(firmFlag, s.Profile.Signer); firm != "" {
		return firm, chain.ValidateName("firm", firm)
	}
	return "", errors.New("no firm: pass --firm NAME or set signer in the profile")
}

// CheckFirmExists fails unless firm is or was a member. It needs a connection only if the genesis file lacks firm.
func (s *Session) CheckFirmExists(ctx context.Context, firm string, connectErr error) error {
	if s.Genesis.HasMember(firm) {
		return nil
	}
	if connectErr != nil {
		return connectErr
	}
	members, err := s.ListMembers(ctx)
	if _, isMember := members[firm]; err != nil || isMember {
		return err
	}
	if _, err := s.FetchLatestEpoch(ctx); err != nil {
		return err
	}
	for _, change := range s.Verifier.ListEpochChanges(math.MaxUint64) {
		if _, wasMember := change.Epoch.FindValidator(firm); wasMember {
			return nil
		}
	}
	return fmt.Errorf("unknown firm %q: it is no member of this chain, and no former validator", firm)
}
