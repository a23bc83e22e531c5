package devnet

import (
	"context"
	"io"
	"net"
	"slices"
)

// startForwarders makes the API and admin ports inside the sites reachable from this machine's
// loopback address, under the same port numbers, without a route or device in the host's namespace.
func (n *Network) startForwarders() error {
	for _, member := range slices.Concat(n.Members, n.Observers) {
		if err := n.emulator.AddMachine(member.Site, member.Machine); err != nil {
			return err
		}
		for _, address := range []string{member.APIAddress, member.AdminAddress} {
			if err := n.startForwarder(member, address); err != nil {
				return err
			}
		}
	}
	return nil
}

func (n *Network) startForwarder(member *Member, address string) error {
	listener, err := net.Listen("tcp", getForwardedAddress(address))
	if err == nil {
		n.forwarders = append(n.forwarders, listener)
		go acceptAndForward(listener, n.getMachineDialer(member.Site, member.Machine), address)
	}
	return err
}

func getForwardedAddress(address string) string {
	_, port, _ := net.SplitHostPort(address)
	return net.JoinHostPort(loopbackHost, port)
}

func acceptAndForward(listener net.Listener, dial DialFunc, address string) {
	for {
		outer, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			defer outer.Close()
			inner, err := dial(context.Background(), "tcp", address)
			if err != nil {
				return
			}
			go func() {
				defer inner.Close()
				_, _ = io.Copy(inner, outer) // Either side's error or end of stream ends the connection.
			}()
			_, _ = io.Copy(outer, inner)
		}()
	}
}
