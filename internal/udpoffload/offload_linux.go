package udpoffload

import (
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

func enableCoalescing(conn *net.UDPConn) error {
	raw, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	return raw.Control(func(descriptor uintptr) {
		// A kernel that refuses the option delivers single datagrams.
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_UDP, unix.UDP_GRO, 1)
	})
}

// hasSegmentation is false for a kernel that would ignore the segment size, and send one large datagram.
var hasSegmentation = sync.OnceValue(func() bool {
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer unix.Close(descriptor)
	_, err = unix.GetsockoptInt(descriptor, unix.IPPROTO_UDP, unix.UDP_SEGMENT)
	return err == nil
})

// parseSegmentSize returns 0 if the kernel has not coalesced datagrams.
func parseSegmentSize(control []byte) int {
	if len(control) == 0 {
		return 0
	}
	header, data, _, err := unix.ParseOneSocketControlMessage(control)
	if err != nil || header.Level != unix.IPPROTO_UDP || header.Type != unix.UDP_GRO {
		return 0
	}
	return int(binary.NativeEndian.Uint32(data))
}

func writeSegments(conn *net.UDPConn, batch []byte, segmentSize int, destination netip.AddrPort) error {
	if !hasSegmentation() {
		return errors.ErrUnsupported
	}
	control := make([]byte, unix.CmsgSpace(2))
	header := (*unix.Cmsghdr)(unsafe.Pointer(&control[0]))
	header.Level, header.Type = unix.IPPROTO_UDP, unix.UDP_SEGMENT
	header.SetLen(unix.CmsgLen(2))
	binary.NativeEndian.PutUint16(control[unix.CmsgLen(0):], uint16(segmentSize))
	_, _, err := conn.WriteMsgUDPAddrPort(batch, control, destination)
	if errors.Is(err, unix.EIO) {
		// The network device computes no checksums.
		return errors.ErrUnsupported
	}
	return err
}
