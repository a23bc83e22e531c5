package audit

import (
	"regexp"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/wickerline/wickerline/internal/testbed/devnet"
)

// sessionTimeout is the silence after which a remote signer serves another process; see
// docs/operators/remote-signer.md.
const sessionTimeout = 3 * time.Second

// signerSection matches the table remote_signer of a config.toml.
var signerSection = regexp.MustCompile(`\[remote_signer][^[]*`)

func (i *injection) killSigner(v *devnet.Validator) {
	for range 1 + i.random.IntN(4) {
		i.sleepUpTo(*faultDuration / 3)
		assert.NoError(i.t, v.Signer.Kill())
		i.sleepUpTo(*faultDuration / 3)
		assert.NoError(i.t, v.Signer.Start())
	}
}

func (i *injection) pauseSigner(v *devnet.Validator) {
	assert.NoError(i.t, v.Signer.Pause())
	i.sleepUpTo(2 * sessionTimeout)
	assert.NoError(i.t, v.Signer.Resume())
}

// replaceSignerDisk wipes the data of v's signer, or restores a copy of it.
func (i *injection) replaceSignerDisk(v *devnet.Validator) {
	assert.NoError(i.t, v.Signer.CreateBackup())
	i.sleepUpTo(*faultDuration)
	assert.NoError(i.t, v.Signer.Kill())
	assert.NoError(i.t, []func() error{v.Signer.Wipe, v.Signer.Restore}[i.random.IntN(2)]())
	assert.NoError(i.t, v.Signer.Start())
	i.waitForHeightFence(v)
}

// failOverToStandby pauses v until a second process has taken its signer's session, kills that process and resumes v,
// whose memory is then old. Unlike a duplicate, the two processes must not contradict each other.
func (i *injection) failOverToStandby(v *devnet.Validator) {
	defer func() { assert.NoError(i.t, v.Resume()) }()
	i.runSecondProcess(v, sessionTimeout+2**faultDuration, func() { assert.NoError(i.t, v.Pause()) })
}

// failOverInStall leaves a bare quorum that includes the first target, so that its two processes vote at one height.
func (i *injection) failOverInStall() {
	var stake uint64
	for _, v := range i.targets {
		if i.record.Genesis.isQuorum(stake) {
			assert.NoError(i.t, v.Pause())
			defer func() { assert.NoError(i.t, v.Resume()) }()
		}
		stake += i.getStake(v)
	}
	i.failOverToStandby(i.targets[0])
	time.Sleep(*faultDuration)
}
