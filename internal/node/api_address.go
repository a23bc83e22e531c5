package node

import (
	"cmp"
	"crypto"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/crypto/credential"
	"github.com/wickerline/wickerline/internal/crypto/externalkey"
	"github.com/wickerline/wickerline/internal/node/home"
)

// signAPIAddresses returns the statement of this validator's API address, once for each of its consensus keys that
// signs now. The mesh adds the others later.
// The default is the listen address, in which a wildcard stands for the host of the peer address.
func signAPIAddresses(validatorHome *home.Home, keys []crypto.Signer) (records []*chain.APIAddress, err error) {
	config := validatorHome.Config
	if config.API.PublicAddress == home.NoPublicAddress || config.Observer != nil {
		return nil, nil
	}
	host, port, err := net.SplitHostPort(cmp.Or(config.API.PublicAddress, config.API.ListenAddress))
	if err != nil {
		return nil, fmt.Errorf("api.public_address: %w", err)
	}
	scheme := "https://"
	if credential.IsLoopbackHost(host) && !config.API.RequireTLS {
		scheme = "http://"
	}
	url := scheme + net.JoinHostPort(cmp.Or(host, net.IPv4zero.String()), port)
	var failures error
	for _, signer := range keys {
		var attempt externalkey.Attempt
		key := attempt.Wrap(signer)
		record, err := chain.SignAPIAddress(validatorHome.ChainID, config.Name, url, time.Now().UnixMilli(), key)
		if err != nil {
			return nil, fmt.Errorf("api.public_address: %w", err)
		}
		if attempt.Err != nil {
			failures = errors.Join(failures, fmt.Errorf("sign with consensus key %s: %w", key.GetPublicKey(), attempt.Err))
			continue
		}
		records = append(records, record)
	}
	if len(records) == 0 {
		return nil, failures
	}
	return records, nil
}
