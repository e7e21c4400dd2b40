package udpoffload

import (
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// message is the arguments and the result of one recvmsg or sendmsg. The socket
// never blocks, so the call bypasses the scheduler, as in package nonblocking.
type message struct {
	header unix.Msghdr
	vector unix.Iovec
	// control is a control message with the segment size. A received one may follow one with the arrival time.
	control struct {
		unix.Cmsghdr
		data [48]byte
	}
	// address is a sockaddr_in or a sockaddr_in6.
	address [unix.SizeofSockaddrInet6]byte
	// attempt reports false if the socket is not ready.
	attempt func(descriptor uintptr) bool
	size    int
	errno   syscall.Errno
}

func newMessage(call uintptr) *message {
	m := &message{}
	m.header.Iov, m.header.Control = &m.vector, (*byte)(unsafe.Pointer(&m.control))
	m.header.SetIovlen(1)
	m.attempt = func(descriptor uintptr) bool {
		size, _, errno := unix.RawSyscall(call, descriptor, uintptr(unsafe.Pointer(&m.header)), 0)
		m.size, m.errno = int(size), errno
		return errno != unix.EAGAIN
	}
	return m
}

// transfer attempts the call through wait, which is a method of syscall.RawConn.
func (m *message) transfer(name string, wait func(func(uintptr) bool) error, buffer []byte, controlSize int) error {
	m.vector.Base = unsafe.SliceData(buffer)
	m.vector.SetLen(len(buffer))
	m.header.SetControllen(controlSize)
	err := wait(m.attempt)
	if m.vector.Base = nil; err == nil && m.errno != 0 {
		return os.NewSyscallError(name, m.errno)
	}
	return err
}

func (m *message) setDestination(destination netip.AddrPort) {
	clear(m.address[:])
	family, offset, size := unix.AF_INET6, 8, unix.SizeofSockaddrInet6
	address := destination.Addr().Unmap()
	if address.Is4() {
		// A dual-stack socket accepts this family too.
		family, offset, size = unix.AF_INET, 4, unix.SizeofSockaddrInet4
	}
	binary.NativeEndian.PutUint16(m.address[:], uint16(family))
	binary.BigEndian.PutUint16(m.address[2:], destination.Port())
	copy(m.address[offset:], address.AsSlice())
	m.header.Name, m.header.Namelen = &m.address[0], uint32(size)
}

type receiver struct {
	raw syscall.RawConn
	*message
	// arrivalTime is that of the last batch, if timestamps are enabled.
	arrivalTime time.Time
}

func newReceiver(conn *net.UDPConn) (*receiver, error) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return nil, err
	}
	return &receiver{raw: raw, message: newMessage(unix.SYS_RECVMSG)}, raw.Control(func(descriptor uintptr) {
		// A kernel that refuses the option delivers single datagrams.
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_UDP, unix.UDP_GRO, 1)
	})
}

func (r *receiver) enableTimestamps() (err error) {
	controlErr := r.raw.Control(func(descriptor uintptr) {
		err = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1)
	})
	return errors.Join(controlErr, err)
}

// receive returns a segmentSize of 0 if the kernel has not coalesced datagrams.
func (r *receiver) receive(buffer []byte) (size, segmentSize int, err error) {
	if err := r.transfer("recvmsg", r.raw.Read, buffer, int(unsafe.Sizeof(r.control))); err != nil {
		return 0, 0, err
	}
	for control := unsafe.Slice(r.header.Control, r.header.Controllen); len(control) > 0; {
		header, data, rest, err := unix.ParseOneSocketControlMessage(control)
		if control = rest; err != nil {
			return 0, 0, err
		} else if header.Level == unix.IPPROTO_UDP && header.Type == unix.UDP_GRO {
			segmentSize = int(binary.NativeEndian.Uint32(data))
		} else if header.Level == unix.SOL_SOCKET && header.Type == unix.SCM_TIMESTAMPNS {
			r.arrivalTime = time.Unix((*unix.Timespec)(unsafe.Pointer(&data[0])).Unix())
		}
	}
	return r.size, segmentSize, nil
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

var outgoingMessages = sync.Pool{New: func() any { return newMessage(unix.SYS_SENDMSG) }}

// writeSegments leaves an IPv6 zone, which needs a look-up of the interface, to the net package.
func writeSegments(conn *net.UDPConn, batch []byte, segmentSize int, destination netip.AddrPort) error {
	if len(batch) == 0 || !hasSegmentation() || !destination.IsValid() || destination.Addr().Zone() != "" {
		return errors.ErrUnsupported
	}
	raw, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	outgoing, controlSize := outgoingMessages.Get().(*message), 0
	defer outgoingMessages.Put(outgoing)
	outgoing.setDestination(destination)
	if len(batch) > segmentSize {
		outgoing.control.Level, outgoing.control.Type, controlSize = unix.IPPROTO_UDP, unix.UDP_SEGMENT, unix.CmsgSpace(2)
		outgoing.control.SetLen(unix.CmsgLen(2))
		binary.NativeEndian.PutUint16(outgoing.control.data[:], uint16(segmentSize))
	}
	if err = outgoing.transfer("sendmsg", raw.Write, batch, controlSize); errors.Is(err, unix.EIO) {
		// The network device computes no checksums.
		return errors.ErrUnsupported
	}
	return err
}
