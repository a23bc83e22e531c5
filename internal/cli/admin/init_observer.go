package admin

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/wickerline/wickerline/internal/cli/commandline"
	"github.com/wickerline/wickerline/internal/cli/display"
	"github.com/wickerline/wickerline/internal/node/home"
	"github.com/wickerline/wickerline/internal/operator"
)

func newInitObserverCommand() *cobra.Command {
	var directory string
	config := home.GetDefaultConfig("")
	config.Observer = new(home.ObserverConfig)
	command := &cobra.Command{
		Use: "observer NAME", Short: "Create an observer's home, with a new key", Args: commandline.RequireArguments(1),
		Example: "  wickerline init observer acme-replica --home /var/lib/wickerline --site eu-west",
		RunE: func(command *cobra.Command, arguments []string) error {
			config.Name = arguments[0]
			key, err := operator.InitializeObserver(directory, config)
			if err != nil {
				return err
			}
			return display.WriteFields(command.OutOrStdout(), "key", key, "next", fmt.Sprintf(
				"copy genesis.json into the home, and propose: admit_observer %s %s %s",
				config.Name,
				config.Observer.Site,
				key,
			))
		},
	}
	flags := command.Flags()
	flags.StringVar(&directory, "home", "", "the observer's home `DIRECTORY`")
	flags.StringVar(&config.Observer.Site, "site", "", "`NAME` of the site whose validators serve it")
	flags.StringVar(&config.API.ListenAddress, "api-listen", config.API.ListenAddress, "listen `ADDRESS` of the API")
	flags.StringVar(
		&config.Admin.ListenAddress,
		"admin-listen",
		config.Admin.ListenAddress,
		"listen `ADDRESS` for monitoring",
	)
	flags.BoolVar(&config.Storage.Archive, "archive", false, "keep every block")
	return commandline.RequireFlags(command, "home", "site")
}
