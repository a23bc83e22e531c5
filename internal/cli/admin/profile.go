package admin

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/cli/commandline"
	"github.com/wickerline/wickerline/internal/cli/connection"
	"github.com/wickerline/wickerline/internal/crypto/pkcs11"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

func newProfileCommand() *cobra.Command {
	var profile client.Profile
	var observerKeys []string
	create := &cobra.Command{
		Use:   "create [FILE]",
		Short: "Write the profile that client commands read, by default ./" + connection.DefaultProfilePath,
		Example: "  wickerline profile create --genesis genesis.json --signer firm-000 --key payment.key --endpoint " +
			"10.0.0.1:7401 --endpoint 10.0.0.2:7401",
		Args: cobra.MaximumNArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error {
			profile.ObserverKeys = make([]client.PublicKey, len(observerKeys))
			for index, text := range observerKeys {
				if err := profile.ObserverKeys[index].UnmarshalText([]byte(text)); err != nil {
					return fmt.Errorf("--observer-key: %w", err)
				}
			}
			return createProfile(append(arguments, connection.DefaultProfilePath)[0], profile)
		},
	}
	flags := create.Flags()
	flags.StringVar(&profile.GenesisFile, "genesis", "", "genesis `FILE`")
	flags.StringVar(&profile.Signer, "signer", "", "`NAME` of your firm or issuer")
	flags.StringVar(&profile.KeyFile, "key", "", "payment key `FILE` or PKCS#11 URI")
	flags.StringArrayVar(&profile.EncryptionKeyFiles, "encryption-key", nil,
		"`FILE` of the firm's encryption key, unless it is beside the payment key; repeat it for retired keys")
	flags.StringSliceVar(&profile.Endpoints, "endpoint", nil,
		"validator API `HOST:PORT`; repeat it, in order of preference")
	flags.StringSliceVar(&observerKeys, "observer-key", nil,
		"public `KEY` of an observer among the endpoints; repeatable")
	return commandline.NewCommandGroup("profile", "Create client profiles",
		commandline.RequireFlags(create, "genesis", "signer", "key", "endpoint"))
}

func createProfile(path string, profile client.Profile) error {
	if _, err := os.Lstat(path); err == nil {
		return fmt.Errorf("%s exists; edit or remove it", path)
	}
	config, err := profile.BuildConfig()
	if err = cmp.Or(err, profile.ValidateEndpoints()); err != nil {
		return err
	}
	validated, err := client.New(config)
	if err != nil {
		return err
	}
	validated.Close()
	files := []*string{&profile.GenesisFile, &profile.KeyFile}
	for index := range profile.EncryptionKeyFiles {
		files = append(files, &profile.EncryptionKeyFiles[index])
	}
	for _, file := range files {
		if pkcs11.IsURI(*file) {
			continue
		}
		if *file, err = filepath.Abs(*file); err != nil {
			return err
		}
	}
	if err := client.WriteProfile(path, profile); err != nil {
		return err
	}
	return disk.SyncParentDirectory(path)
}
