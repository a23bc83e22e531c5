package devnet

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/wickerline/wickerline/internal/testbed/wan"
)

// maxRecordedCrashes bounds ListCrashes.
const maxRecordedCrashes = 100

// DialFunc has the signature of net.Dialer.DialContext.
type DialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// Network is a Layout that runs on this machine. Its methods are safe for concurrent use.
type Network struct {
	*Layout
	// Validators has one element per Layout.Members.
	Validators []*Validator
	// ObserverNodes has one element per Layout.Observers.
	ObserverNodes []*Validator
	standbys      []*Validator
	gateways      []*Validator

	reservation *portReservation
	emulator    *wan.Emulator // nil without emulated links.
	forwarders  []net.Listener
	isClosed    atomic.Bool

	mutex   sync.Mutex
	crashes []error
}

// Create generates a network in directory and opens it. binaryPath is the wickerline program.
func Create(directory, binaryPath string, options Options) (*Network, error) {
	n := &Network{reservation: new(portReservation)}
	var err error
	if options.isEmulated() { // Before any file is written, in case privileges are missing.
		n.emulator, err = wan.Start(options.Topology)
	}
	if err == nil {
		n.Layout, err = generateLayout(directory, options, n.reservation)
	}
	return n.finishOpening(binaryPath, err)
}

// Open prepares an existing network: it reserves the ports and creates the sites. It starts no validator.
// For a network on separate machines, start only the validators whose host is this machine.
func Open(directory, binaryPath string) (*Network, error) {
	layout, err := LoadLayout(directory)
	if err != nil {
		return nil, err
	}
	n := &Network{Layout: layout, reservation: new(portReservation)}
	if !layout.HasHosts {
		err = n.reserveMemberPorts()
	}
	if err == nil && layout.IsEmulated {
		n.emulator, err = wan.Start(layout.Topology)
	}
	return n.finishOpening(binaryPath, err)
}

func (n *Network) reserveMemberPorts() error {
	for _, member := range slices.Concat(n.Members, n.Observers) {
		addresses := []string{member.PeerAddress, member.APIAddress, member.AdminAddress, member.SignerAddress}
		for _, address := range addresses {
			if address == "" {
				continue
			}
			parsed, err := netip.ParseAddrPort(address)
			if err != nil {
				return fmt.Errorf("address of %s: %w", member.Name, err)
			}
			if err := n.reservation.reservePort(int(parsed.Port())); err != nil {
				return fmt.Errorf("open network %s: %w", n.Directory, err)
			}
		}
	}
	return nil
}

func (n *Network) finishOpening(binaryPath string, err error) (*Network, error) {
	if err == nil && n.IsEmulated {
		err = n.startForwarders()
	}
	if err != nil {
		return nil, errors.Join(err, n.Close())
	}
	for _, member := range n.Members {
		n.Validators = append(n.Validators, n.newNode(member, binaryPath))
	}
	if n.shouldPin() {
		_ = raiseOwnPriority() // A failure costs only latency.
	}
	for _, observer := range n.Observers {
		n.ObserverNodes = append(n.ObserverNodes, n.newNode(observer, binaryPath))
	}
	return n, nil
}

// StartAll starts the validators of the genesis file, then the observers, and waits until they are ready.
func (n *Network) StartAll(ctx context.Context) error {
	validators := n.Validators[:len(n.Genesis.Firms)]
	for _, validator := range validators {
		if err := validator.Start(); err != nil {
			return err
		}
	}
	if err := n.WaitUntilReady(ctx, validators...); err != nil {
		return err
	}
	return n.StartObservers(ctx)
}

// StopAll stops the gateways, then every node with SIGTERM, concurrently, and then the remote signers.
func (n *Network) StopAll() error { return n.endProcesses((*Validator).Stop) }

// KillAll kills every process, concurrently.
func (n *Network) KillAll() error { return n.endProcesses((*Validator).Kill) }

func (n *Network) endProcesses(end func(*Validator) error) error {
	gatewayErr := runOnEach(n.gateways, end)
	err := runOnEach(slices.Concat(n.Validators, n.ObserverNodes, n.standbys), end)
	return errors.Join(gatewayErr, err, runOnEach(n.listSigners(), end))
}

// ListProcesses returns the validators, observers, standbys and remote signers.
func (n *Network) ListProcesses() []*Validator {
	return slices.Concat(n.Validators, n.ObserverNodes, n.standbys, n.listSigners())
}

func runOnEach(validators []*Validator, action func(*Validator) error) error {
	results := make([]error, len(validators))
	var group sync.WaitGroup
	for index, validator := range validators {
		group.Go(func() { results[index] = action(validator) })
	}
	group.Wait()
	return errors.Join(results...)
}

// Close kills the validators that still run and releases the sites and ports. The files stay.
func (n *Network) Close() error {
	if n.isClosed.Swap(true) {
		return nil
	}
	err := n.KillAll()
	for _, forwarder := range n.forwarders {
		err = errors.Join(err, forwarder.Close())
	}
	if n.emulator != nil {
		err = errors.Join(err, n.emulator.Close())
	}
	n.reservation.release()
	return err
}

// RunInSite calls action on a thread inside site; see wan.Emulator.RunInSite. Without emulated links
// it only calls action.
func (n *Network) RunInSite(site string, action func() error) error {
	return n.runOnMachine(site, 0, action)
}

func (n *Network) runOnMachine(site string, machine int, action func() error) error {
	if n.emulator == nil {
		return action()
	}
	return n.emulator.RunOnMachine(site, machine, action)
}

// GetDialer returns the dialer of a client in site. Its traffic to other sites crosses the emulated links.
func (n *Network) GetDialer(site string) DialFunc { return n.getMachineDialer(site, 0) }

func (n *Network) getMachineDialer(site string, machine int) DialFunc {
	if n.emulator == nil {
		return new(net.Dialer).DialContext
	}
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		return n.emulator.DialFromMachine(ctx, site, machine, network, address)
	}
}

// ChangeLinks alters emulated links.
func (n *Network) ChangeLinks(change wan.Change) error {
	if n.emulator == nil {
		return fmt.Errorf("link action %s needs a network with emulated links; see --topology", change.Action)
	}
	return n.emulator.ApplyChange(change)
}

// GetLinkCounters returns the totals of each direction of each emulated link, and the emulator's accuracy.
func (n *Network) GetLinkCounters() ([]wan.LinkCounters, wan.Accuracy) {
	if n.emulator == nil {
		return nil, wan.Accuracy{}
	}
	return n.emulator.GetCounters()
}

// ListCrashes returns one error, with the end of the log, for each exit that no Stop or Kill caused.
func (n *Network) ListCrashes() []error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return slices.Clone(n.crashes)
}

// TakeCrashes is ListCrashes, and also empties the list.
func (n *Network) TakeCrashes() (crashes []error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	crashes, n.crashes = n.crashes, nil
	return crashes
}

func (n *Network) recordCrash(crash error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if len(n.crashes) < maxRecordedCrashes {
		n.crashes = append(n.crashes, crash)
	}
}
