package devnet

import (
	"os"
	"path/filepath"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/node/home"
)

func (o Options) buildParticipants() (participants []chain.Participant) {
	for offset := range o.ParticipantCount {
		name := GetFirmName(o.countHomes() + offset)
		participants = append(participants, chain.Participant{
			Name: name, Sponsor: GetFirmName(offset % o.ValidatorCount),
			PaymentKeys: []chain.PublicKey{o.deriveKey(name, "payment").GetPublicKey()},
		})
	}
	return participants
}

func (o Options) writeParticipantKeys(directory string, genesis *chain.Genesis) error {
	for _, participant := range genesis.Participants {
		path := filepath.Join(directory, participant.Name, paymentKeyPath)
		if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
			return err
		}
		if err := home.WriteKey(path, o.deriveKey(participant.Name, "payment")); err != nil {
			return err
		}
	}
	return nil
}

func (l *Layout) loadParticipants() (err error) {
	for offset, participant := range l.Genesis.Participants {
		member := &Member{
			Name: participant.Name, Index: len(l.Members) + offset, Directory: filepath.Join(l.Directory, participant.Name),
		}
		member.Site = l.Members[l.FindSponsor(member.Index)].Site
		if member.PaymentKey, err = home.ReadKey(member.GetPaymentKeyPath()); err != nil {
			return err
		}
		l.Participants = append(l.Participants, member)
	}
	return nil
}

// GetMember returns the firm or participant with index.
func (l *Layout) GetMember(index int) *Member {
	if index < len(l.Members) {
		return l.Members[index]
	}
	return l.Participants[index-len(l.Members)]
}

// FindSponsor returns the index of the firm whose validator serves the member with index. A firm is its own.
func (l *Layout) FindSponsor(index int) int {
	if index < len(l.Members) {
		return index
	}
	return (index - len(l.Members)) % len(l.Genesis.Firms)
}
