package devnet

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/node/home"
	"github.com/wickerline/wickerline/internal/node/monitor"
)

const admissionLifetime = time.Hour

// listObserverSites returns one element per observer.
func (o Options) listObserverSites() []string {
	var sites []string
	for index := range o.ValidatorCount {
		if site := o.Sites[index%len(o.Sites)]; !slices.Contains(sites, site) {
			sites = append(sites, site)
		}
	}
	return slices.Repeat(sites, o.ObserversPerSite)
}

// createObservers writes the observers' homes.
func (o Options) createObservers(directory string, ports []int) (observers []*Member, err error) {
	for index, site := range o.listObserverSites() {
		o.Sites = []string{site}
		member, config, err := o.buildMember(0, ports[index*portsPerValidator:])
		if err != nil {
			return nil, err
		}
		member.Name, config.Observer = fmt.Sprintf("observer-%03d", index), &home.ObserverConfig{Site: site}
		config.Name = member.Name
		if err := home.Create(
			filepath.Join(directory, member.Name),
			config,
			o.deriveKey(member.Name, "observer"),
		); err != nil {
			return nil, err
		}
		observers = append(observers, member)
	}
	return observers, nil
}

// ReadConsensusKey returns a validator's first consensus key, or an observer's key.
func (m *Member) ReadConsensusKey() (*chain.PrivateKey, error) {
	if m.SignerAddress != "" {
		return home.ReadKey(filepath.Join(m.GetSignerDirectory(), home.ConsensusKeyPath))
	}
	return home.ReadKey(filepath.Join(m.Directory, home.ConsensusKeyPath))
}

// StartObservers admits the observers that are not admitted, starts all and waits until they are ready. The validators
// must be running.
func (n *Network) StartObservers(ctx context.Context) error {
	if len(n.ObserverNodes) == 0 {
		return nil
	}
	if err := n.admitObservers(ctx); err != nil {
		return fmt.Errorf("admit the observers: %w", err)
	}
	if err := runOnEach(n.ObserverNodes, (*Validator).Start); err != nil {
		return err
	}
	return n.WaitUntilReady(ctx, n.ObserverNodes...)
}

func (n *Network) admitObservers(ctx context.Context) error {
	snapshot, err := monitor.FetchGovernance(ctx, n.Members[0].AdminAddress)
	if err != nil {
		return err
	}
	for _, observer := range n.Observers {
		key, err := observer.ReadConsensusKey()
		if err == nil && snapshot.State.FindObserver(observer.Name) == nil {
			err = n.ApplyVote(ctx, governance.Action{
				Kind: governance.AdmitObserver, Name: observer.Name, Site: observer.Site, Key: key.GetPublicKey(),
			}, key)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// ApplyVote settles action with the approval of every firm of the genesis file, and the signatures of newKeys.
func (n *Network) ApplyVote(ctx context.Context, action governance.Action, newKeys ...*chain.PrivateKey) error {
	change, err := governance.NewChange(n.ChainID, "", time.Now().Add(admissionLifetime), action)
	if err != nil {
		return err
	}
	for _, member := range n.Members[:len(n.Genesis.Firms)] {
		key, err := member.ReadConsensusKey()
		if err != nil {
			return err
		}
		change.Sign(key)
	}
	for _, key := range newKeys {
		change.Sign(key)
	}
	firmClient, err := client.New(n.GetClientConfig(0))
	if err != nil {
		return err
	}
	defer firmClient.Close()
	operation := client.NewOperation(client.KindGovern)
	operation.Payload = change.EncodePayload()
	receipt, err := firmClient.Submit(ctx, operation)
	if err == nil && receipt.Result.Outcome != client.OutcomeSettled {
		err = fmt.Errorf("action %s has the result %v", action.Kind, receipt.Result)
	}
	return err
}

// GetObserverClientConfig returns the SDK configuration of a reader that asks only observer, with the observer's key.
func (n *Network) GetObserverClientConfig(observer *Member) (client.Config, error) {
	key, err := observer.ReadConsensusKey()
	if err != nil {
		return client.Config{}, err
	}
	return client.Config{
		Verifier: n.Verifier, Signer: observer.Name, Key: key, ObserverKeys: []chain.PublicKey{key.GetPublicKey()},
		Endpoints: []string{observer.APIAddress}, DisableFallback: true, DialContext: n.GetDialer(observer.Site),
	}, nil
}
