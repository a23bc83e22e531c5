// Package signaturecache skips the second check of a signature. Its key is the whole input of that check: the signed
// bytes, the public key and the signature. An entry therefore never becomes wrong, and eviction costs only time.
package signaturecache

import (
	"bytes"
	"sync"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/recent"
)

// generationSize is the minimum number of recent messages whose valid signatures are remembered.
const generationSize = 128

// Cache is a chain.Verifier for messages that many keys sign, such as ballots. It holds one signature for each
// message and key, so the caller bounds its size by taking the keys from a validator set. It is safe for concurrent
// use if its verifier is.
type Cache struct {
	verifier chain.Verifier
	mutex    sync.Mutex
	messages recent.Map[string, *messageSignatures]
}

// messageSignatures holds the valid signatures of one message. Its mutex makes concurrent callers wait for the first
// and then reuse its results.
type messageSignatures struct {
	mutex sync.Mutex
	byKey map[chain.PublicKey]chain.Signature
}

// New returns an empty cache in front of verifier.
func New(verifier chain.Verifier) *Cache { return &Cache{verifier: verifier} }

// VerifyEach implements chain.Verifier. Consecutive checks of one message are verified as one batch.
func (c *Cache) VerifyEach(checks []chain.SignatureCheck) []bool {
	validity := make([]bool, len(checks))
	for start := 0; start < len(checks); {
		message := checks[start].Message
		end := start + 1
		for end < len(checks) && bytes.Equal(checks[end].Message, message) {
			end++
		}
		c.getSignatures(message).verifyChecks(c.verifier, checks[start:end], validity[start:end])
		start = end
	}
	return validity
}

func (c *Cache) getSignatures(message []byte) *messageSignatures {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	signatures, found := c.messages.Get(string(message))
	if !found {
		signatures = &messageSignatures{byKey: map[chain.PublicKey]chain.Signature{}}
		c.messages.Rotate(generationSize)
		c.messages.Put(string(message), signatures)
	}
	return signatures
}

// verifyChecks writes the result of each of checks, which all have the message of s, to validity.
func (s *messageSignatures) verifyChecks(verifier chain.Verifier, checks []chain.SignatureCheck, validity []bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var newChecks []chain.SignatureCheck
	for index, check := range checks {
		signature, found := s.byKey[check.Key]
		validity[index] = found && signature == check.Signature
		if !validity[index] {
			newChecks = append(newChecks, check)
		}
	}
	if len(newChecks) == 0 {
		return
	}
	results := verifier.VerifyEach(newChecks)
	for index, check := range checks {
		if validity[index] {
			continue
		}
		validity[index] = results[0]
		results = results[1:]
		if validity[index] {
			s.byKey[check.Key] = check.Signature
		}
	}
}
