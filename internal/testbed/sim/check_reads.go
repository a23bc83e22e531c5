package sim

import (
	"encoding/binary"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/readbarrier"
)

const promiseFreshness = "freshness"

// barrierRead is a read of the present. Its result is nil until the barrier ends.
type barrierRead struct {
	result   *readbarrier.Result
	duration time.Duration
}

// startRead requests a read barrier on m, which must be running. A result must include every block that any replica
// had committed at the request, and have a proof that a client accepts.
func (c *cluster) startRead(m *machine) *barrierRead { return c.startReadAs("", m) }

func (c *cluster) startReadAs(signer string, m *machine) *barrierRead {
	c.coverage["reads"]++
	// A mutated frame must not turn a nonce into that of a later read.
	nonce := chain.ComputeHash("read nonce", binary.BigEndian.AppendUint64(nil, uint64(c.coverage["reads"])))
	p := m.process
	read := new(barrierRead)
	startedAt := c.now
	committedHeight := c.history.getHeight()
	c.writeTrace("%s starts a read with nonce %.16s", m, nonce)
	checkResult := func(result readbarrier.Result) {
		*read = barrierRead{&result, c.now - startedAt}
		if result.Err != nil || !p.isAlive() {
			return
		}
		c.coverage["reads that pass the barrier"]++
		nextEpoch := c.history.getEpoch(result.Height + 1)
		err := result.Proof.Verify(c.chainID, nonce, result.Height, nextEpoch, fakeVerifier{})
		if err != nil || result.Height < committedHeight || result.Height > m.getHeight() {
			c.reportViolation(promiseFreshness, "%s at height %d proved height %d for a read after block %d; error: %v",
				m, m.getHeight(), result.Height, committedHeight, err)
		}
	}
	p.deliverInput(func() { p.replica.ReadBarrier.RequestProof(signer, nonce, checkResult) })
	return read
}

// startReadLoad reads from a random machine at each interval, until the run ends.
func (c *cluster) startReadLoad(interval time.Duration) {
	if m := drawElement(c.random, c.machines...); m.process != nil && m.process.replica != nil {
		c.startRead(m)
	}
	c.scheduleAfter(interval, func() { c.startReadLoad(interval) })
}
