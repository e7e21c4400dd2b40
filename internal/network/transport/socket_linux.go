package transport

import (
	"errors"
	"math"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	maxSocketCount = 8
	maxPacketBytes = math.MaxUint16
)

func controlSocket(raw syscall.RawConn, control func(descriptor int) error) error {
	var controlErr error
	err := raw.Control(func(descriptor uintptr) { controlErr = control(int(descriptor)) })
	return errors.Join(err, controlErr)
}

// newSocketControl lets socketCount sockets share a port. It forbids fragmentation, so that probes find the path's MTU.
func newSocketControl(socketCount int) func(string, string, syscall.RawConn) error {
	return func(network, _ string, raw syscall.RawConn) error {
		return controlSocket(raw, func(descriptor int) error {
			err := unix.SetsockoptInt(descriptor, unix.IPPROTO_IP, unix.IP_MTU_DISCOVER, unix.IP_PMTUDISC_PROBE)
			if network == "udp6" {
				err = errors.Join(err, unix.SetsockoptInt(descriptor, unix.IPPROTO_IPV6, unix.IPV6_MTU_DISCOVER, unix.IPV6_PMTUDISC_PROBE))
			}
			if socketCount > 1 {
				err = errors.Join(err, unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1))
			}
			return err
		})
	}
}

// steerDatagrams selects a datagram's socket by its connection ID, because many peers may share a
// source address. A kernel that refuses the program selects by that address.
func steerDatagrams(first *net.UDPConn, socketCount int) {
	raw, err := first.SyscallConn()
	if err != nil || socketCount == 1 {
		return
	}
	program := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS},
		{Code: unix.BPF_ALU | unix.BPF_MOD | unix.BPF_K, K: uint32(socketCount)},
		{Code: unix.BPF_RET | unix.BPF_A},
	}
	_ = controlSocket(raw, func(descriptor int) error {
		return unix.SetsockoptSockFprog(descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_REUSEPORT_CBPF, &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
	})
}

// getReadBuffer returns the size that the kernel has granted, or 0.
func getReadBuffer(udp *net.UDPConn) (size int) {
	if raw, err := udp.SyscallConn(); err == nil {
		_ = controlSocket(raw, func(descriptor int) (err error) {
			size, err = unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF)
			return err
		})
	}
	// The kernel reports twice the size, for its own bookkeeping.
	return size / 2
}
