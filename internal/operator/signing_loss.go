package operator

import (
	"errors"
	"fmt"

	"github.com/wickerline/wickerline/internal/disk"
	"github.com/wickerline/wickerline/internal/home"
	"github.com/wickerline/wickerline/internal/signer"
	"github.com/wickerline/wickerline/internal/store"
	"github.com/wickerline/wickerline/internal/waiver"
)

// AcceptSigningLoss replaces the lost signing log of a stopped validator with one that signs above
// stallHeight, the last height that the stalled chain committed. The validator may then contradict
// votes that it has forgotten, so it counts as faulty at the heights that were in flight.
func AcceptSigningLoss(validatorHome *home.Home, stallHeight uint64) (err error) {
	directory, err := disk.OpenDirectory(validatorHome.DataDirectory)
	if err != nil {
		return fmt.Errorf("stop the validator first: %w", err)
	}
	defer func() { err = errors.Join(err, directory.Close()) }()

	blocks, err := store.Open(directory, validatorHome.ChainID, store.Options{})
	if err != nil {
		return err
	}
	_, height := blocks.GetRange()
	if err := blocks.Close(); err != nil {
		return err
	}
	if height != stallHeight {
		return fmt.Errorf("this validator has committed height %d, not the stall height %d; run it until it has caught up", height, stallHeight)
	}
	log, err := signer.Open(directory, validatorHome.ChainID, signer.Options{})
	if err != nil {
		return err
	}
	isLost := log.IsLost()
	if err := log.Close(); err != nil {
		return err
	}
	if !isLost {
		return errors.New("the signing log is intact; this validator needs no recovery")
	}

	if err := waiver.WriteStallHeight(directory, stallHeight); err != nil {
		return err
	}
	if err := directory.Remove(signer.LogPath); err != nil {
		return err
	}
	if log, err = signer.Open(directory, validatorHome.ChainID, signer.Options{}); err != nil {
		return err
	}
	log.SetFence(stallHeight)
	log.Prune(stallHeight)
	return log.Close()
}
