package devnet

import (
	"errors"

	"github.com/wickerline/wickerline/internal/server/home"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/storage/signer"
)

// AdoptCopy lets a stopped network resume after its whole directory was copied, and reports whether it
// was. Otherwise every validator would treat its signing log as lost, and wait for the others.
func (n *Network) AdoptCopy() (isCopy bool, err error) {
	members, isCopy := n.Validators[:len(n.Genesis.Firms)], true
	for _, validator := range members {
		if err := validator.useDataDirectory(func(_ *home.Home, directory disk.FS) error {
			isCopy = signer.IsCopy(directory)
			return nil
		}); err != nil || !isCopy {
			return false, err
		}
	}
	for _, validator := range members {
		if err := validator.useDataDirectory(adoptSigningLog); err != nil {
			return false, err
		}
	}
	return true, nil
}

func (v *Validator) useDataDirectory(use func(*home.Home, disk.FS) error) error {
	validatorHome, err := home.LoadWithoutAccounts(v.Directory)
	if err != nil {
		return err
	}
	directory, err := disk.OpenDirectory(validatorHome.DataDirectory)
	if err != nil {
		return err
	}
	return errors.Join(use(validatorHome, directory), directory.Close())
}

func adoptSigningLog(validatorHome *home.Home, directory disk.FS) error {
	watermark, err := validatorHome.OpenWatermark()
	if err != nil || watermark == nil {
		return err
	}
	log, err := signer.Open(directory, validatorHome.ChainID, signer.Options{Watermark: watermark, AdoptsCopy: true})
	if err == nil {
		err = log.Close()
	}
	return errors.Join(err, watermark.Close())
}
