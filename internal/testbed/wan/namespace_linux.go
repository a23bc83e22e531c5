package wan

import (
	"errors"
	"fmt"
	"net"
	"runtime"
	"unsafe"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netns"
	"golang.org/x/sys/unix"
)

const (
	linkMTU        = 1500
	siteDeviceName = "wan0"
)

// siteHardwareAddress is shared by all sites. A device without ARP addresses its frames to itself,
// so a frame that leaves one site is valid at any other without being rewritten.
var siteHardwareAddress = net.HardwareAddr{0x02, 0x77, 0x6c, 0, 0, 1}

// getSiteIndex is the inverse of GetSiteAddress.
func getSiteIndex(address []byte) int { return int(address[3]) - 1 }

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

// connectSite joins a site's namespace to hub with a veth pair and returns the index of the hub's device.
func connectSite(hub, namespace netns.NsHandle, site int) (deviceIndex int, err error) {
	hubDevice := &netlink.Veth{
		LinkAttrs: netlink.LinkAttrs{Name: fmt.Sprintf("site%d", site), MTU: linkMTU, TxQLen: -1},
		PeerName:  siteDeviceName, PeerHardwareAddr: siteHardwareAddress, PeerNamespace: netlink.NsFd(namespace),
		PeerTxQLen: -1,
	}
	err = runInNamespace(hub, func() error {
		if err := netlink.LinkAdd(hubDevice); err != nil {
			return fmt.Errorf("create veth pair: %w", err)
		}
		return netlink.LinkSetUp(hubDevice)
	})
	if err != nil {
		return 0, err
	}
	return hubDevice.Index, runInNamespace(namespace, func() error {
		device, err := netlink.LinkByName(siteDeviceName)
		if err != nil {
			return err
		}
		address := &netlink.Addr{IPNet: &net.IPNet{IP: GetSiteAddress(site).AsSlice(), Mask: net.CIDRMask(24, 32)}}
		return errors.Join(
			netlink.LinkSetARPOff(device),
			disableSegmentationOffload(siteDeviceName),
			netlink.AddrAdd(device, address),
			netlink.LinkSetUp(device),
			netlink.LinkSetUp(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Name: "lo"}}),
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
