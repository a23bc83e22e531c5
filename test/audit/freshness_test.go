package audit

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"math/rand/v2"
	"slices"
	"time"
)

// This file has the freshness proofs of docs/reference/formats.md.

func encodeTagV5(name string) encoder { return encoder("wickerline/5/" + name + "\x00") }

// verifyFreshness checks that a quorum of the epoch of h.Height + 1 has signed, after nonce existed, a height of at
// most h.Height.
func (v *proofVerifier) verifyFreshness(h header, nonce hash, proof []byte) error {
	announced := header{Height: h.Height + v.genesis.PipelineDepth, EpochHash: h.NextEpochHash}
	if _, err := v.resolveEpoch(announced); err != nil {
		return err
	}
	e, _ := v.getEpoch(header{Height: h.Height + 1})
	remaining := slices.Clone(e.Firms)
	d := decoder{data: proof}
	for range d.readCount() {
		root := nonce
		for range d.readCount() {
			pair := []hash{root, d.readHash()}
			slices.SortFunc(pair, func(a, b hash) int { return bytes.Compare(a[:], b[:]) })
			root = sha256.Sum256(encodeTagV5("nonce-node").addBytes(pair[0][:]).addBytes(pair[1][:]))
		}
		for range d.readCount() {
			key := ed25519.PublicKey(d.readBytes(ed25519.PublicKeySize))
			height, signature := d.readUint64(), d.readBytes(ed25519.SignatureSize)
			message := encodeTagV5("read-statement").addBytes(v.chainID[:]).addBytes(root[:]).addInt64(int64(height))
			d.require(height <= h.Height, "a read statement has height %d, above the tip %d", height, h.Height)
			d.require(ed25519.Verify(key, message, signature), "invalid read statement of key %x", key)
			previousCount := len(remaining)
			remaining = slices.DeleteFunc(remaining, func(f firm) bool { return key.Equal(f.getConsensusKey()) })
			d.require(len(remaining) < previousCount, "key %x is repeated or not in epoch %d", key, e.Number)
		}
	}
	d.require(3*sumStake(remaining) < sumStake(e.Firms), "the read statements for height %d are no quorum", h.Height)
	return d.finish()
}

func (a *reader) pollFreshnessProofs(ctx context.Context, random *rand.Rand) {
	for sleepFor(ctx, 40*time.Millisecond) {
		validator := random.IntN(len(a.members))
		c := a.getLocalClient(validator)
		nonce := sha256.Sum256(encoder{}.addInt64(random.Int64()))
		var answer struct {
			Tip   tip
			Proof []byte
		}
		recordHeight := a.beginBarrierRead("freshness proof by " + describeRoute(validator))
		body := request{"nonce": nonce[:]}
		if c.callMethod(ctx, validator, "GetFreshnessProof", body, &answer) != nil {
			continue
		}
		if h, err := c.verifyCommit(validator, answer.Tip.Commit, answer.Tip.Height); err == nil {
			recordHeight(h.Height)
			a.update(func(r *record) { r.FreshnessProofCount++ })
			_ = c.recordInvalid(validator, a.verifier.verifyFreshness(h, nonce, answer.Proof))
		}
	}
}
