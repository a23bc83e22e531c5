package governance

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
)

func buildObserverAdmission(name, site, keyLabel string) *Change {
	action := Action{Kind: AdmitObserver, Name: name, Site: site, Key: deriveKey(keyLabel).GetPublicKey()}
	return buildChange("", append(slices.Clip(allFirms), keyLabel), action)
}

func TestVoteAdmitsAndRemovesAnObserver(t *testing.T) {
	admission, key := buildObserverAdmission("regulator", "site", "regulator"), deriveKey("regulator").GetPublicKey()
	requireReason(t, chain.ReasonInvalidChange, buildState(), admission, testTime) // Protocol 1.
	state := buildState().StartProtocol(chain.GetProtocol(chain.ProtocolV2))
	requireReason(t, chain.ReasonInsufficientApproval, state, buildChange("", allFirms, admission.Actions...), testTime)

	state, err := codec.Decode(codec.Encode(requireReason(t, chain.ReasonNone, state, admission, testTime)), ReadState)
	require.NoError(t, err)
	require.Equal(t, []Observer{{"regulator", "site", key}}, state.Observers)
	require.True(t, state.CanRead("regulator", key))
	require.False(t, state.HasPaymentKey("regulator", key) || state.CanRead("a", key))

	for _, invalid := range []*Change{
		buildObserverAdmission("regulator", "site", "other"), buildObserverAdmission("a", "site", "other"),
		buildObserverAdmission("bank", "site", "other"), buildObserverAdmission("other", "site", "regulator"),
		buildObserverAdmission("other", "site", "a"), buildObserverAdmission("other", "elsewhere", "other"),
		buildObserverAdmission("Not A Name", "site", "other"),
		buildChange("", append(slices.Clip(allFirms), "regulator", "regulator-payment"),
			NewAdmission(buildFirm("regulator", 1))),
	} {
		requireReason(t, chain.ReasonInvalidChange, state, invalid, testTime)
	}
	removal := buildChange("", allFirms, Action{Kind: RemoveObserver, Name: "regulator"})
	require.False(t, requireReason(t, chain.ReasonNone, state, removal, testTime).CanRead("regulator", key))
}

func TestSiteHasALimitOfObservers(t *testing.T) {
	state := buildState().StartProtocol(chain.GetProtocol(chain.ProtocolV2))
	for index := range MaxSiteObservers {
		name := fmt.Sprint("observer-", index)
		state = requireReason(t, chain.ReasonNone, state, buildObserverAdmission(name, "site", name), testTime)
	}
	requireReason(t, chain.ReasonInvalidChange, state, buildObserverAdmission("last", "site", "last"), testTime)
}
