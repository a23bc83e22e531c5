package chain

// VerifiedCommit is a Commit whose certificate holds a quorum of the epoch that its header names. Only VerifyCommit
// returns one that is not empty.
type VerifiedCommit struct{ commit Commit }

// VerifyCommit is Commit.Verify with a result that proves the check. The caller must not change commit afterwards.
func VerifyCommit(domain VoteDomain, epoch *Epoch, commit Commit, verifier Verifier) (VerifiedCommit, error) {
	if err := commit.Verify(domain, epoch, verifier); err != nil {
		return VerifiedCommit{}, err
	}
	return VerifiedCommit{commit}, nil
}

// GetHeader returns the certified header, or nil for the zero value.
func (c VerifiedCommit) GetHeader() *Header { return c.commit.Header }

// GetCertificate returns the precommits, or nil for the zero value.
func (c VerifiedCommit) GetCertificate() *Certificate { return c.commit.Certificate }
