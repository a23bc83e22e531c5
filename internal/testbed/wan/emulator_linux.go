package wan

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"

	"github.com/vishvananda/netns"
	"golang.org/x/sync/semaphore"
)

// Emulator is a running topology. Its methods are safe for concurrent use.
//
// Each site's namespace has one veth device, whose other end is in a hub namespace without addresses.
// One forwarder per site captures that site's packets in the hub, delays them and injects them.
type Emulator struct {
	topology *Topology
	isClosed atomic.Bool
	threads  sync.WaitGroup

	mutex      sync.Mutex
	hub        netns.NsHandle
	namespaces []netns.NsHandle
	forwarders []*forwarder
	state      *LinkState
}

// Start creates the sites of topology. It changes nothing in the caller's network namespace.
func Start(topology *Topology) (*Emulator, error) {
	e := &Emulator{topology: topology, state: NewLinkState(topology)}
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
	e.namespaces = append(e.namespaces, namespace)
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

// RunInSite calls action on a thread that is inside site for the whole call. Sockets and processes
// that action creates belong to the site; those of goroutines that it starts do not.
func (e *Emulator) RunInSite(site string, action func() error) error {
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
		return netns.Set(e.namespaces[index])
	}, action)
}

// dialThreads bounds the dials in progress. Each locks a thread, and the runtime ends a process with 10,000.
var dialThreads = semaphore.NewWeighted(4096)

// Dial connects from inside site to address, which must be IP:PORT.
func (e *Emulator) Dial(ctx context.Context, site, network, address string) (connection net.Conn, err error) {
	// A host name would be resolved and dialed by other goroutines, outside the site.
	if _, err := netip.ParseAddrPort(address); err != nil {
		return nil, fmt.Errorf("dial %q from site %s: %w", address, site, err)
	}
	if err := dialThreads.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer dialThreads.Release(1)
	err = e.RunInSite(site, func() error {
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
	for _, namespace := range append(e.namespaces, e.hub) {
		if namespace.IsOpen() {
			err = errors.Join(err, namespace.Close())
		}
	}
	return err
}
