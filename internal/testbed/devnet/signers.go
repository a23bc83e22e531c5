package devnet

import (
	"path/filepath"

	"github.com/wickerline/wickerline/internal/operator"
)

// GetSignerDirectory returns the home of the firm's remote signer.
func (m *Member) GetSignerDirectory() string { return m.Directory + "-signer" }

// createSigner moves the firm's consensus key to a remote signer on loopback, which is that of its site.
func (m *Member) createSigner(port int) error {
	m.SignerAddress = joinAddress(loopbackHost, port)
	_, err := operator.MoveKeysToSigner(m.Directory, m.GetSignerDirectory(), m.SignerAddress, m.SignerAddress)
	return err
}

// newNode returns the control of a validator or an observer, and of its remote signer if it has one.
func (n *Network) newNode(member *Member, binaryPath string) *Validator {
	v := &Validator{Member: member, network: n, binaryPath: binaryPath, arguments: []string{"node"}}
	if member.SignerAddress != "" {
		directory := member.GetSignerDirectory()
		v.Signer = &Validator{
			Member:  &Member{Name: filepath.Base(directory), Site: member.Site, Machine: member.Machine, Directory: directory},
			network: n, binaryPath: binaryPath, arguments: []string{"signer", "run"},
		}
	}
	return v
}

// listSigners returns the remote signers.
func (n *Network) listSigners() (signers []*Validator) {
	for _, validator := range n.Validators {
		if validator.Signer != nil {
			signers = append(signers, validator.Signer)
		}
	}
	return signers
}

// AddStandby returns the control of a second process of validator, whose home and addresses are in
// member. It shares the validator's remote signer. Call it before any concurrent use of n.
func (n *Network) AddStandby(validator *Validator, member *Member) *Validator {
	standby := &Validator{Member: member, network: n, binaryPath: validator.binaryPath, arguments: validator.arguments}
	n.standbys = append(n.standbys, standby)
	return standby
}
