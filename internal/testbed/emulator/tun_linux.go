package emulator

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	deviceName           = "livedge0"
	lastMileDevicePrefix = "lastmile"
	// maxDeviceQueues bounds the cores that forward packets.
	maxDeviceQueues = 4
	// deviceQueueLength holds a burst until it is read, so that only the emulated queue drops packets.
	deviceQueueLength = 20000
)

// RunWithPackets runs a command in a new network namespace that has only
// loopback. An emulator that starts there forwards real packets through a TUN
// device. It requires CAP_SYS_ADMIN and CAP_NET_ADMIN.
func RunWithPackets(ctx context.Context, name string, arguments ...string) error {
	result := make(chan error)
	go func() {
		// The thread stays locked, so that it ends with this goroutine and no other one runs in the namespace.
		runtime.LockOSThread()
		if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
			result <- fmt.Errorf("create a network namespace, which requires root: %w", err)
			return
		}
		if err := configureInterface("lo", unix.SIOCSIFFLAGS, func(request *unix.Ifreq) { request.SetUint16(unix.IFF_UP) }); err != nil {
			result <- err
			return
		}
		command := exec.CommandContext(ctx, name, arguments...)
		command.Env = append(os.Environ(), packetModeVariable+"=1")
		command.Stdin, command.Stdout, command.Stderr = os.Stdin, os.Stdout, os.Stderr
		command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
		result <- command.Run()
	}()
	return <-result
}

func configureInterface(name string, operation uint, fill func(*unix.Ifreq)) error {
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(descriptor)
	request, err := unix.NewIfreq(name)
	if err == nil {
		fill(request)
		err = unix.IoctlIfreq(descriptor, operation, request)
	}
	if err != nil {
		return fmt.Errorf("configure interface %s with ioctl %#x: %w", name, operation, err)
	}
	return nil
}

// openNodeTUN creates the device between the nodes and returns its queues, also those opened before an error.
func openNodeTUN() ([]*os.File, error) {
	interfaces, err := net.Interfaces()
	if err != nil {
		return nil, err
	}
	for _, existing := range interfaces {
		if existing.Flags&(net.FlagUp|net.FlagLoopback) == net.FlagUp && !strings.HasPrefix(existing.Name, lastMileDevicePrefix) {
			return nil, fmt.Errorf("packet mode needs a network namespace of its own, but interface %s is up in this one", existing.Name)
		}
	}
	queues, name, err := createTUN(deviceName)
	if err != nil {
		return queues, err
	}
	return queues, configureTUN(name, gatewayPrefix)
}

// openNumberedTUN creates a device with the next free number, and gives it that /24 of prefix.
func openNumberedTUN(prefix netip.Prefix) ([]*os.File, netip.Prefix, error) {
	queues, name, err := createTUN(lastMileDevicePrefix + "%d")
	if err != nil {
		return queues, prefix, err
	}
	number, err := strconv.ParseUint(strings.TrimPrefix(name, lastMileDevicePrefix), 10, 8)
	address := prefix.Addr().As4()
	address[2] = byte(number)
	prefix = netip.PrefixFrom(netip.AddrFrom4(address), 24)
	return queues, prefix, errors.Join(err, configureTUN(name, prefix))
}

// createTUN lets the kernel replace a %d in pattern.
func createTUN(pattern string) (queues []*os.File, name string, err error) {
	name = pattern
	for range min(runtime.NumCPU(), maxDeviceQueues) {
		descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
		if err != nil {
			return queues, name, fmt.Errorf("open /dev/net/tun: %w", err)
		}
		request, _ := unix.NewIfreq(name)
		request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_MULTI_QUEUE)
		err = unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request)
		if name, queues = request.Name(), append(queues, os.NewFile(uintptr(descriptor), name)); err != nil {
			return queues, name, fmt.Errorf("create TUN device %s: %w", name, err)
		}
	}
	return queues, name, nil
}

// configureTUN routes prefix to the device called name, which gets its second address.
func configureTUN(name string, prefix netip.Prefix) error {
	return errors.Join(
		os.WriteFile("/proc/sys/net/ipv4/conf/"+name+"/route_localnet", []byte("1"), 0),
		configureInterface(name, unix.SIOCSIFTXQLEN, func(request *unix.Ifreq) { request.SetUint32(deviceQueueLength) }),
		configureInterface(name, unix.SIOCSIFADDR, func(request *unix.Ifreq) { _ = request.SetInet4Addr(prefix.Addr().Next().AsSlice()) }),
		configureInterface(name, unix.SIOCSIFNETMASK, func(request *unix.Ifreq) { _ = request.SetInet4Addr(net.CIDRMask(prefix.Bits(), 32)) }),
		configureInterface(name, unix.SIOCSIFFLAGS, func(request *unix.Ifreq) { request.SetUint16(unix.IFF_UP) }),
	)
}

// bindLoopback returns a net.Dialer's Control that binds to 127.0.0.1, and reports the port before the first packet.
func bindLoopback(reportPort func(port uint16)) func(string, string, syscall.RawConn) error {
	return func(_, _ string, raw syscall.RawConn) (err error) {
		controlErr := raw.Control(func(descriptor uintptr) {
			var bound unix.Sockaddr
			if err = unix.Bind(int(descriptor), &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}); err == nil {
				bound, err = unix.Getsockname(int(descriptor))
			}
			if err == nil {
				reportPort(uint16(bound.(*unix.SockaddrInet4).Port))
			}
		})
		return errors.Join(controlErr, err)
	}
}
