package devnet

import (
	"errors"

	"github.com/wickerline/wickerline/internal/node/home"
	"github.com/wickerline/wickerline/internal/remotesigner"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/storage/signinglog"
)

// AcceptCopy lets a stopped network resume after its whole directory was copied, and reports whether it
// was. Otherwise every validator would treat its signing log as lost, and wait for the others.
func (n *Network) AcceptCopy() (isCopy bool, err error) {
	members, isCopy := n.Validators[:len(n.Genesis.Firms)], true
	for _, validator := range members {
		if err := validator.useDataDirectory(func(directory disk.FS) error {
			isCopy = signinglog.IsCopy(directory)
			return nil
		}); err != nil || !isCopy {
			return false, err
		}
	}
	for _, validator := range members {
		if err := validator.acceptCopiedSigningLogs(); err != nil {
			return false, err
		}
	}
	return true, nil
}

func (v *Validator) useDataDirectory(use func(disk.FS) error) error {
	validatorHome, err := home.LoadWithoutAccounts(v.Directory)
	if err != nil {
		return err
	}
	directory, err := disk.OpenDirectory(validatorHome.DataDirectory)
	if err != nil {
		return err
	}
	return errors.Join(use(directory), directory.Close())
}

func (v *Validator) acceptCopiedSigningLogs() error {
	options, keepLog := signinglog.Options{AcceptsCopy: true}, func(*signinglog.Signer) error { return nil }
	validatorHome, err := home.LoadWithoutAccounts(v.Directory)
	if err == nil {
		err = validatorHome.UseSigningLog(options, keepLog)
	}
	if err == nil && v.Signer != nil {
		err = remotesigner.UseLog(v.Signer.Directory, validatorHome.ChainID, options, keepLog)
	}
	return err
}
