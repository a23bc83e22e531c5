package devnet

import (
	"cmp"
	"path/filepath"
	"slices"
	"time"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/node/home"
)

const (
	profileFileName       = "client.toml"
	cacheFileName         = "client-cache.json"
	issuerProfileFileName = "issuer.toml"
)

// GetProfilePath returns the firm's client profile, for the --profile flag.
func (m *Member) GetProfilePath() string { return filepath.Join(m.Directory, profileFileName) }

// GetIssuerProfilePath returns the issuer's client profile.
func (l *Layout) GetIssuerProfilePath() string {
	return filepath.Join(l.Directory, issuerProfileFileName)
}

func (l *Layout) writeProfiles() error {
	for index, member := range l.Members {
		profile := l.buildProfile(index, "../"+home.GenesisFileName, member.Name, paymentKeyPath)
		if err := client.WriteProfile(member.GetProfilePath(), profile); err != nil {
			return err
		}
	}
	for _, participant := range l.Participants {
		profile := l.buildProfile(l.FindSponsor(participant.Index), "../"+home.GenesisFileName, participant.Name, paymentKeyPath)
		if err := client.WriteProfile(participant.GetProfilePath(), profile); err != nil {
			return err
		}
	}
	profile := l.buildProfile(0, home.GenesisFileName, IssuerName, issuerKeyFileName)
	return client.WriteProfile(l.GetIssuerProfilePath(), profile)
}

// buildProfile lists every validator if the sites are emulated, since their published addresses exist only inside them.
func (l *Layout) buildProfile(index int, genesisFile, signer, keyFile string) client.Profile {
	profile := client.Profile{
		GenesisFile: genesisFile, Signer: signer, KeyFile: keyFile, CacheFile: cacheFileName,
		Endpoints: l.ListProfileEndpoints(index), DisableFallback: l.IsEmulated,
	}
	for _, member := range l.Members[:len(l.Genesis.Firms)] {
		if address := "https://" + getForwardedAddress(member.APIAddress); l.IsEmulated &&
			!slices.Contains(profile.Endpoints, address) {
			profile.Endpoints = append(profile.Endpoints, address)
		}
	}
	return profile
}

// ListProfileEndpoints is ListEndpoints for a program outside the emulated sites.
func (l *Layout) ListProfileEndpoints(index int) []string {
	endpoints := l.ListEndpoints(index)
	if l.IsEmulated {
		for position, address := range endpoints {
			endpoints[position] = "https://" + getForwardedAddress(address)
		}
	}
	return endpoints
}

// GetClientConfig returns the SDK configuration of the firm or participant with the given index, located in its site.
func (n *Network) GetClientConfig(index int) client.Config {
	member := n.GetMember(index)
	return client.Config{
		Verifier: n.Verifier, Signer: member.Name, Key: member.PaymentKey,
		Endpoints: n.ListEndpoints(n.FindSponsor(index)), DialContext: n.GetDialer(member.Site),
		AcceptsIncompleteHistory: true, // The workloads repeat an ID only with its creation time.
	}
}

// ListEndpoints returns API addresses in the order in which the client of the firm with the given index
// should try them: its own validator, two more in its site, and one in each other site, nearest first.
// A network with few sites adds further validators. Different firms fail over to different validators.
func (l *Layout) ListEndpoints(index int) []string {
	const localEndpointCount, minEndpointCount = 3, 6
	own, validators := l.Members[index], l.Members[:len(l.Genesis.Firms)]
	nextIndex := min(index+1, len(validators))
	others := slices.Concat(validators[nextIndex:], validators[:min(index, len(validators))])
	slices.SortStableFunc(others, func(a, b *Member) int {
		return cmp.Compare(l.getDistance(own.Site, a.Site), l.getDistance(own.Site, b.Site))
	})
	endpoints, siteCounts := []string{own.APIAddress}, map[string]int{own.Site: 1}
	var remaining []string
	for _, other := range others {
		if siteCounts[other.Site]++; siteCounts[other.Site] == 1 ||
			other.Site == own.Site && siteCounts[other.Site] <= localEndpointCount {
			endpoints = append(endpoints, other.APIAddress)
		} else {
			remaining = append(remaining, other.APIAddress)
		}
	}
	return append(endpoints, remaining[:min(len(remaining), max(0, minEndpointCount-len(endpoints)))]...)
}

// getDistance orders sites by round trip. A site is nearer to itself than to any other.
func (l *Layout) getDistance(source, destination string) time.Duration {
	if source == destination {
		return -1
	}
	if l.Topology == nil {
		return 0
	}
	return l.Topology.RoundTrips[slices.Index(l.Topology.Sites, source)][slices.Index(l.Topology.Sites, destination)]
}
