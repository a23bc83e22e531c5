package consensus

import (
	"slices"

	"github.com/wickerline/wickerline/chain"
)

// After a fork a height can have a certificate of each branch, and a faulty peer can replay the abandoned one. Its block
// never becomes valid, so a machine that waited for that block alone would never decide.

// DeferCommitCertificate sets the commit certificate aside until its block is valid. Meanwhile the machine continues
// with its rounds, and accepts another one.
func (m *Machine) DeferCommitCertificate() {
	certificate := m.commitCertificate
	if certificate == nil || m.getValidity(certificate.BlockHash) == Valid {
		return
	}
	m.commitCertificate = nil
	m.deferredCertificates = slices.DeleteFunc(m.deferredCertificates, func(known *chain.Certificate) bool {
		return known.BlockHash == certificate.BlockHash
	})
	// Each branch has at most one certified block at a height.
	m.deferredCertificates = append(m.deferredCertificates, certificate)
	m.deferredCertificates = m.deferredCertificates[max(0, len(m.deferredCertificates)-maxBlockQuorums):]
}

func (m *Machine) restoreDeferredCertificate() {
	for _, certificate := range m.deferredCertificates {
		if m.getValidity(certificate.BlockHash) == Valid {
			m.commitCertificate = certificate
		}
	}
}
