package wan

import (
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"net/netip"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A frame is a virtio header, an Ethernet header and an IPv4 packet. The virtio header carries the
// state of checksum offload from sender to receiver, so that nothing computes a TCP checksum.
const (
	virtioHeaderBytes   = 10
	ethernetHeaderBytes = 14
	ipOffset            = virtioHeaderBytes + ethernetHeaderBytes
	ipSourceOffset      = 12
	ipDestinationOffset = 16
	maxFrameBytes       = ipOffset + linkMTU

	ringSlotBytes  = 2048
	ringBlockBytes = 64 << 10
	ringSlotCount  = 8192
)

// packetSocket captures the packets that are addressed to one site and injects them into that site.
//
// The kernel copies captured packets into a shared ring and stamps their arrival time. Reading takes
// no system call, and the reader need not wake up for a packet until it is due.
type packetSocket struct {
	descriptor int
	ring       []byte
	nextSlot   int
	siteDevice unix.SockaddrLinklayer
}

// openPacketSocket must run in the hub namespace.
func openPacketSocket(destination netip.Addr, deviceIndex int) (*packetSocket, error) {
	descriptor, err := unix.Socket(unix.AF_PACKET, unix.SOCK_RAW|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0)
	if err != nil {
		return nil, fmt.Errorf("open packet socket: %w", err)
	}
	protocol := binary.NativeEndian.Uint16(binary.BigEndian.AppendUint16(nil, unix.ETH_P_IP))
	s := &packetSocket{
		descriptor: descriptor, siteDevice: unix.SockaddrLinklayer{Protocol: protocol, Ifindex: deviceIndex},
	}
	filter := []unix.SockFilter{ // Accept a packet if its IP destination is a machine of the site at destination.
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: ethernetHeaderBytes + ipDestinationOffset},
		{Code: unix.BPF_ALU | unix.BPF_AND | unix.BPF_K, K: 0xffff00ff},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: binary.BigEndian.Uint32(destination.AsSlice()), Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: ethernetHeaderBytes + linkMTU},
		{Code: unix.BPF_RET | unix.BPF_K, K: 0},
	}
	ringLayout := unix.TpacketReq{
		Block_size: ringBlockBytes, Block_nr: ringSlotCount * ringSlotBytes / ringBlockBytes,
		Frame_size: ringSlotBytes, Frame_nr: ringSlotCount,
	}
	err = errors.Join(
		unix.SetsockoptSockFprog(descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER,
			&unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}),
		unix.SetsockoptInt(descriptor, unix.SOL_PACKET, unix.PACKET_VNET_HDR, 1),
		unix.SetsockoptInt(descriptor, unix.SOL_PACKET, unix.PACKET_VERSION, unix.TPACKET_V2),
		unix.SetsockoptTpacketReq(descriptor, unix.SOL_PACKET, unix.PACKET_RX_RING, &ringLayout),
		unix.Bind(descriptor, &unix.SockaddrLinklayer{Protocol: protocol}), // Index 0 selects every device of the hub.
	)
	if err == nil {
		s.ring, err = unix.Mmap(descriptor, 0, ringSlotCount*ringSlotBytes, unix.PROT_READ|unix.PROT_WRITE,
			unix.MAP_SHARED)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("configure packet socket: %w", err), unix.Close(descriptor))
	}
	return s, nil
}

// readFrames yields the captured frames with their arrival times. A frame is valid during its iteration.
func (s *packetSocket) readFrames() iter.Seq2[[]byte, time.Time] {
	return func(yield func([]byte, time.Time) bool) {
		for range ringSlotCount {
			slot := s.ring[s.nextSlot*ringSlotBytes:]
			header := (*unix.Tpacket2Hdr)(unsafe.Pointer(&slot[0]))
			if atomic.LoadUint32(&header.Status)&unix.TP_STATUS_USER == 0 {
				return
			}
			frame := slot[header.Mac-virtioHeaderBytes : uint32(header.Mac)+header.Snaplen]
			shouldContinue := yield(frame, time.Unix(int64(header.Sec), int64(header.Nsec)))
			atomic.StoreUint32(&header.Status, unix.TP_STATUS_KERNEL)
			if s.nextSlot = (s.nextSlot + 1) % ringSlotCount; !shouldContinue {
				return
			}
		}
	}
}

// waitForFrame returns when a frame has been captured, a signal has arrived or timeout has passed.
func (s *packetSocket) waitForFrame(timeout time.Duration) {
	_, _ = unix.Poll([]unix.PollFd{{Fd: int32(s.descriptor), Events: unix.POLLIN}}, int(timeout.Milliseconds()))
}

func (s *packetSocket) writeFrame(frame []byte) error {
	return unix.Sendto(s.descriptor, frame, 0, &s.siteDevice)
}

// takeDropCount returns the number of packets that found the ring full since the previous call.
func (s *packetSocket) takeDropCount() uint64 {
	statistics, err := unix.GetsockoptTpacketStats(s.descriptor, unix.SOL_PACKET, unix.PACKET_STATISTICS)
	if err != nil {
		return 0
	}
	return uint64(statistics.Drops)
}

func (s *packetSocket) close() error {
	return errors.Join(unix.Munmap(s.ring), unix.Close(s.descriptor))
}
