package audit

import (
	"maps"
	"sync"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/chain/encryption"
)

// ChainChecker compares every block hash that a validator, a header or a receipt reports for a
// height. Each header names its parent, so equal hashes at one height imply equal chains below it,
// and a receipt whose block is on the final chain was neither lost nor changed.
// It is safe for concurrent use.
type ChainChecker struct {
	findings *Findings
	mutex    sync.Mutex
	claims   map[uint64]Claim
	// readyHeights is the last height that each validator reported while ready.
	readyHeights map[string]uint64
}

// Claim is the block hash that Source reported for a height.
type Claim struct {
	Hash   chain.Hash
	Source string
}

// NewChainChecker returns a checker that reports to findings.
func NewChainChecker(findings *Findings) *ChainChecker {
	return &ChainChecker{findings: findings, claims: make(map[uint64]Claim), readyHeights: make(map[string]uint64)}
}

// AddClaim compares claim with the first claim for height.
func (c *ChainChecker) AddClaim(height uint64, claim Claim) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if first, found := c.claims[height]; !found {
		c.claims[height] = claim
	} else if first.Hash != claim.Hash {
		c.findings.Add(KindFork, "height %d is block %s according to %s, and block %s according to %s",
			height, first.Hash, first.Source, claim.Hash, claim.Source)
	}
}

// ListClaims returns the first claim for each height.
func (c *ChainChecker) ListClaims() map[uint64]Claim {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return maps.Clone(c.claims)
}

// AddHeader adds the claims of a committed header: its own hash and its parent's.
func (c *ChainChecker) AddHeader(source string, header *chain.Header) {
	c.AddClaim(header.Height, Claim{header.ComputeHash(), source})
	if header.Height > 1 {
		c.AddClaim(header.Height-1, Claim{header.ParentHash, source})
	}
}

// AddStatus adds the last committed block of a ready validator, and checks that its height has not
// decreased.
func (c *ChainChecker) AddStatus(validator string, height uint64, hash chain.Hash) {
	if height > 0 {
		c.AddClaim(height, Claim{hash, validator})
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if previous := c.readyHeights[validator]; height < previous {
		c.findings.Add(KindHeightRegression, "%s reports ready at height %d after height %d",
			validator, height, previous)
	}
	c.readyHeights[validator] = height
}

// ResetHeight allows one lower height from a validator whose disk was wiped or restored. It may
// have been the first to commit its last block, so its peers can be below that height.
func (c *ChainChecker) ResetHeight(validator string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.readyHeights, validator)
}

// DecryptMemo returns signer's operation as it was before encryption, or unchanged if keyring cannot read it.
func DecryptMemo(signer string, keyring *encryption.Keyring, operation chain.Operation) chain.Operation {
	if details, _ := keyring.Decrypt(signer, &operation); details != nil {
		operation.Memo, operation.EncryptedDetails = details.Memo, ""
	}
	return operation
}

// CheckReceipt checks, independently of the SDK, that receipt proves a result for the operation that
// signer submitted. heightBefore is the highest receipt height that the client held when it submitted.
func (c *ChainChecker) CheckReceipt(
	signer string, keyring *encryption.Keyring, submitted *chain.Operation, heightBefore uint64, receipt *chain.Receipt,
) {
	header := receipt.Commit.Header
	if err := receipt.VerifyInclusion(); err != nil {
		c.findings.Add(KindForgedReceipt, "receipt of %s for ID %q: %v", signer, submitted.ID, err)
		return
	}
	if receipt.Signer != signer || DecryptMemo(signer, keyring, receipt.Operation) != *submitted {
		c.findings.Add(KindForgedReceipt, "receipt of %s for ID %q is for another operation: %s %+v",
			signer, submitted.ID, receipt.Signer, receipt.Operation)
	}
	if header.Height <= heightBefore {
		c.findings.Add(
			KindHeightRegression, "%s submitted the new ID %q after height %d, and its receipt has height %d",
			signer, submitted.ID, heightBefore, header.Height,
		)
	}
	c.AddClaim(header.Height, Claim{header.ComputeHash(), signer})
}

// CheckLookup compares the answer to a status query with the receipt that the client already held.
// actual is nil if a validator at or above the receipt's height answered pending.
func (c *ChainChecker) CheckLookup(expected, actual *chain.Receipt) {
	if actual == nil {
		c.findings.Add(KindChangedReceipt, "ID %q of %s has a receipt at %+v, and a later status query found none",
			expected.Operation.ID, expected.Signer, expected.GetPosition())
	} else if actual.Operation != expected.Operation || actual.Result != expected.Result ||
		actual.GetPosition() != expected.GetPosition() {
		c.findings.Add(KindChangedReceipt, "ID %q of %s was %s, and a later status query says %s",
			expected.Operation.ID, expected.Signer,
			NewRecord(expected.Result, expected.GetPosition()), NewRecord(actual.Result, actual.GetPosition()))
	}
}
