// Package connect holds the set-up that the Go examples share.
package connect

import "github.com/wickerline/wickerline/client"

// OpenClient returns the client and the signer of the profile at profilePath. The caller closes the client.
func OpenClient(profilePath string) (connection *client.Client, signer string, err error) {
	profile, err := client.ReadProfile(profilePath)
	if err != nil {
		return nil, "", err
	}
	config, err := profile.BuildConfig()
	if err != nil {
		return nil, "", err
	}
	connection, err = client.New(config)
	return connection, profile.Signer, err
}
