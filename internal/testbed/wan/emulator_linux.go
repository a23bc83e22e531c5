package wan

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/vishvananda/netns"
	"golang.org/x/sync/semaphore"
)

// Emulator is a running topology. Its methods are safe for concurrent use.
//
// Each site's namespace has one veth device, whose other end is in a hub namespace without addresses.
// One forwarder per site captures that site's packets in the hub, delays them and injects them. A site's further
// machines are namespaces too, for which that of the site routes.
type Emulator struct {
	topology *Topology
	isClosed atomic.Bool
	threads  sync.WaitGroup

	mutex      sync.Mutex
	hub        netns.NsHandle
	namespaces map[netip.Addr]netns.NsHandle
	forwarders []*forwarder
	state      *LinkState
}

// Start creates the sites of topology. It changes nothing in the caller's network namespace.
func Start(topology *Topology) (*Emulator, error) {
	e := &Emulator{topology: topology, state: NewLinkState(topology), namespaces: map[netip.Addr]netns.NsHandle{}}
	var err error
	e.hub, err = createNamespace()
	for site := 0; site < len(topology.Sites) && err == nil; site++ {
		err = e.addSite(site)
	}
	if errors.Is(err, os.ErrPermission) {
		err = fmt.Errorf("%w: %w", ErrNoPrivileges, err)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("start link emulator: %w", err), e.Close())
	}
	return e, nil
}

func (e *Emulator) addSite(site int) error {
	namespace, err := createNamespace()
	if err != nil {
		return err
	}
	e.namespaces[GetSiteAddress(site)] = namespace
	deviceIndex, err := connectSite(e.hub, namespace, site)
	if err != nil {
		return err
	}
	return runInNamespace(e.hub, func() error {
		socket, err := openPacketSocket(GetSiteAddress(site), deviceIndex)
		if err != nil {
			return err
		}
		forwarder := newForwarder(socket, e.topology, site)
		e.forwarders = append(e.forwarders, forwarder)
		e.threads.Go(func() { forwarder.run(&e.isClosed) })
		return nil
	})
}

// AddMachine creates the machine of site with the given number, unless it exists.
func (e *Emulator) AddMachine(site string, machine int) error {
	index, err := e.topology.FindSite(site)
	if err != nil {
		return err
	}
	if machine < 0 || machine > MaxMachine {
		return fmt.Errorf("machine number %d in site %s must be from 0 to %d", machine, site, MaxMachine)
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	address := GetMachineAddress(index, machine)
	if _, exists := e.namespaces[address]; exists {
		return nil
	}
	namespace, err := createNamespace()
	if err != nil {
		return err
	}
	e.namespaces[address] = namespace
	return connectMachine(e.namespaces[GetSiteAddress(index)], namespace, index, machine)
}

// RunInSite is RunOnMachine for machine 0.
func (e *Emulator) RunInSite(site string, action func() error) error {
	return e.RunOnMachine(site, 0, action)
}

// RunOnMachine calls action on a thread that is inside a machine of site for the whole call. Sockets and processes
// that action creates belong to that machine; those of goroutines that it starts do not.
func (e *Emulator) RunOnMachine(site string, machine int, action func() error) error {
	index, err := e.topology.FindSite(site)
	if err != nil {
		return err
	}
	return runAfterSwitch(func() error {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		if e.isClosed.Load() {
			return net.ErrClosed
		}
		namespace, exists := e.namespaces[GetMachineAddress(index, machine)]
		if !exists {
			return fmt.Errorf("site %s has no machine %d", site, machine)
		}
		return netns.Set(namespace)
	}, action)
}

// dialThreads bounds the dials in progress. Each locks a thread, and the runtime ends a process with 10,000.
var dialThreads = semaphore.NewWeighted(4096)

// Dial is DialFromMachine for machine 0.
func (e *Emulator) Dial(ctx context.Context, site, network, address string) (net.Conn, error) {
	return e.DialFromMachine(ctx, site, 0, network, address)
}

// DialFromMachine connects from a machine of site to address, which must be IP:PORT.
func (e *Emulator) DialFromMachine(
	ctx context.Context, site string, machine int, network, address string,
) (connection net.Conn, err error) {
	// A host name would be resolved and dialed by other goroutines, outside the site.
	if _, err := netip.ParseAddrPort(address); err != nil {
		return nil, fmt.Errorf("dial %q from site %s: %w", address, site, err)
	}
	if err := dialThreads.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer dialThreads.Release(1)
	err = e.RunOnMachine(site, machine, func() error {
		connection, err = new(net.Dialer).DialContext(ctx, network, address)
		return err
	})
	return connection, err
}

// ApplyChange alters links. Packets that are already in flight keep their delivery times.
func (e *Emulator) ApplyChange(change Change) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if err := e.state.ApplyChange(change); err != nil {
		return err
	}
	for destination, forwarder := range e.forwarders {
		forwarder.mutex.Lock()
		for source := range forwarder.links {
			forwarder.links[source].setConditions(e.state.ComputeConditions(source, destination))
		}
		forwarder.mutex.Unlock()
	}
	return nil
}

// GetCounters returns the totals of each direction of each link, and the emulator's own accuracy.
func (e *Emulator) GetCounters() (links []LinkCounters, accuracy Accuracy) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for destination, forwarder := range e.forwarders {
		forwarder.mutex.Lock()
		forwarder.accuracy.OverloadDrops += forwarder.socket.takeDropCount()
		accuracy.add(forwarder.accuracy)
		for source, link := range forwarder.links {
			if source != destination {
				links = append(links, link.counters)
			}
		}
		forwarder.mutex.Unlock()
	}
	return links, accuracy
}

// Close stops forwarding and releases the namespaces.
func (e *Emulator) Close() (err error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.isClosed.Swap(true) {
		return nil
	}
	e.threads.Wait()
	for _, forwarder := range e.forwarders {
		err = errors.Join(err, forwarder.socket.close())
	}
	e.forwarders = nil
	for _, namespace := range append(slices.Collect(maps.Values(e.namespaces)), e.hub) {
		if namespace.IsOpen() {
			err = errors.Join(err, namespace.Close())
		}
	}
	return err
}
