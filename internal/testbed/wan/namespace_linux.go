package wan

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"runtime"
	"unsafe"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netns"
	"golang.org/x/sys/unix"
)

const siteDeviceName = "wan0"

// siteHardwareAddress is shared by all sites. A device without ARP addresses its frames to itself,
// so a frame that leaves one site is valid at any other without being rewritten.
var siteHardwareAddress = net.HardwareAddr{0x02, 0x77, 0x6c, 0, 0, 1}

// parseMachineAddress is the inverse of GetMachineAddress.
func parseMachineAddress(address []byte) (site, machine int) {
	return int(address[3]) - 1, int(address[2])
}

// runAfterSwitch calls switchNamespace and then action on one thread, and returns that thread to
// its namespace. If the return fails, the thread ends with its goroutine.
func runAfterSwitch(switchNamespace, action func() error) error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread()
		original, err := netns.Get()
		if err != nil {
			result <- err
			return
		}
		if err = switchNamespace(); err == nil {
			err = action()
			if restoreErr := netns.Set(original); restoreErr != nil {
				result <- errors.Join(err, restoreErr, original.Close())
				return
			}
		}
		runtime.UnlockOSThread()
		result <- errors.Join(err, original.Close())
	}()
	return <-result
}

// runInNamespace calls action on a thread that is in namespace for the whole call.
func runInNamespace(namespace netns.NsHandle, action func() error) error {
	return runAfterSwitch(func() error { return netns.Set(namespace) }, action)
}

// createNamespace returns a network namespace that has no name. The kernel removes it, with its
// devices, when its last descriptor, socket and process are gone.
func createNamespace() (netns.NsHandle, error) {
	namespace := netns.None()
	err := runAfterSwitch(func() (err error) {
		namespace, err = netns.New()
		return err
	}, func() error { return nil })
	return namespace, err
}

// connectNamespace joins child, which gets address, to parent with a veth pair, and returns the parent's device.
func connectNamespace(parent, child netns.NsHandle, deviceName string, address netip.Addr) (netlink.Link, error) {
	parentDevice := &netlink.Veth{
		LinkAttrs: netlink.LinkAttrs{Name: deviceName, MTU: linkMTU, TxQLen: -1},
		PeerName:  siteDeviceName, PeerHardwareAddr: siteHardwareAddress, PeerNamespace: netlink.NsFd(child),
		PeerTxQLen: -1,
	}
	err := runInNamespace(parent, func() error {
		if err := netlink.LinkAdd(parentDevice); err != nil {
			return fmt.Errorf("create veth pair: %w", err)
		}
		return netlink.LinkSetUp(parentDevice)
	})
	if err != nil {
		return nil, err
	}
	return parentDevice, runInNamespace(child, func() error {
		device, err := netlink.LinkByName(siteDeviceName)
		if err != nil {
			return err
		}
		return errors.Join(
			netlink.LinkSetARPOff(device),
			netlink.AddrAdd(device, &netlink.Addr{IPNet: &net.IPNet{IP: address.AsSlice(), Mask: net.CIDRMask(16, 32)}}),
			netlink.LinkSetUp(device),
			netlink.LinkSetUp(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Name: "lo"}}),
		)
	})
}

// connectSite joins a site's namespace to hub and returns the index of the hub's device.
func connectSite(hub, namespace netns.NsHandle, site int) (deviceIndex int, err error) {
	device, err := connectNamespace(hub, namespace, fmt.Sprintf("site%d", site), GetSiteAddress(site))
	if err != nil {
		return 0, err
	}
	return device.Attrs().Index, runInNamespace(namespace, func() error { return disableSegmentationOffload(siteDeviceName) })
}

// connectMachine makes the namespace of a site the router of a machine's namespace.
func connectMachine(router, namespace netns.NsHandle, site, machine int) error {
	address := GetMachineAddress(site, machine)
	device, err := connectNamespace(router, namespace, fmt.Sprintf("machine%d", machine), address)
	if err != nil {
		return err
	}
	return runInNamespace(router, func() error {
		return errors.Join(
			netlink.LinkSetHardwareAddr(device, siteHardwareAddress),
			netlink.LinkSetARPOff(device),
			netlink.RouteAdd(&netlink.Route{
				LinkIndex: device.Attrs().Index, Scope: netlink.SCOPE_LINK, Src: GetSiteAddress(site).AsSlice(),
				Dst: &net.IPNet{IP: address.AsSlice(), Mask: net.CIDRMask(32, 32)},
			}),
			os.WriteFile("/proc/sys/net/ipv4/ip_forward", []byte("1"), 0), // The setting of this thread's namespace.
		)
	})
}

// disableSegmentationOffload makes the kernel split TCP's large segments into packets of at most
// linkMTU bytes before they reach the device. Netlink's route family has no such setting.
func disableSegmentationOffload(deviceName string) error {
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(descriptor)
	request := struct { // struct ifreq, pointing to a struct ethtool_value.
		name  [unix.IFNAMSIZ]byte
		value *[2]uint32
		_     [16]byte
	}{value: &[2]uint32{unix.ETHTOOL_STSO, 0}}
	copy(request.name[:], deviceName)
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(descriptor), unix.SIOCETHTOOL,
		uintptr(unsafe.Pointer(&request))); errno != 0 {
		return fmt.Errorf("disable TCP segmentation offload: %w", errno)
	}
	return nil
}
