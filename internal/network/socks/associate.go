package socks

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/netip"
	"slices"
)

// The values of RFC 1928.
const (
	version                  = 5
	methodNone, methodUser   = 0, 2
	commandAssociate         = 3
	addressIPv4, addressIPv6 = 1, 4
)

// Associate makes a UDP association (RFC 1928, section 7), which lasts until control is closed.
// Datagrams go to relay, each behind the result of AppendDatagramHeader.
func Associate(ctx context.Context, proxyAddress, user, password string) (control net.Conn, relay netip.AddrPort, err error) {
	if control, err = new(net.Dialer).DialContext(ctx, "tcp", proxyAddress); err != nil {
		return nil, relay, err
	}
	defer context.AfterFunc(ctx, func() { control.Close() })()
	if err = authenticate(control, user, password); err == nil {
		relay, err = requestRelay(control)
	}
	if err != nil {
		control.Close()
		return control, relay, fmt.Errorf("UDP ASSOCIATE at the proxy %s: %w", proxyAddress, err)
	}
	return control, relay, nil
}

// AppendDatagramHeader appends the header of a datagram for destination.
func AppendDatagramHeader(buffer []byte, destination netip.AddrPort) []byte {
	addressType := byte(addressIPv6)
	if destination.Addr().Is4() {
		addressType = addressIPv4
	}
	return binary.BigEndian.AppendUint16(append(append(buffer, 0, 0, 0, addressType), destination.Addr().AsSlice()...), destination.Port())
}

func exchange(control net.Conn, request []byte, replyBytes int) ([]byte, error) {
	reply := make([]byte, replyBytes)
	if _, err := control.Write(request); err != nil {
		return nil, err
	}
	_, err := io.ReadFull(control, reply)
	return reply, err
}

func authenticate(control net.Conn, user, password string) error {
	reply, err := exchange(control, []byte{version, 2, methodNone, methodUser}, 2)
	switch {
	case err != nil || reply[1] == methodNone:
		return err
	case reply[1] != methodUser || max(len(user), len(password)) > math.MaxUint8:
		return errors.New("no authentication method is acceptable")
	}
	// RFC 1929, section 2.
	reply, err = exchange(control, slices.Concat([]byte{1, byte(len(user))}, []byte(user), []byte{byte(len(password))}, []byte(password)), 2)
	if err == nil && reply[1] != 0 {
		return fmt.Errorf("user %q is refused", user)
	}
	return err
}

func requestRelay(control net.Conn) (netip.AddrPort, error) {
	reply, err := exchange(control, []byte{version, commandAssociate, 0, addressIPv4, 0, 0, 0, 0, 0, 0}, 4)
	if err != nil {
		return netip.AddrPort{}, err
	}
	addressBytes := map[byte]int{addressIPv4: net.IPv4len, addressIPv6: net.IPv6len}[reply[3]]
	if !bytes.HasPrefix(reply, []byte{version, 0}) || addressBytes == 0 {
		return netip.AddrPort{}, fmt.Errorf("the reply has code %d and address type %d", reply[1], reply[3])
	}
	bound := make([]byte, addressBytes+2)
	if _, err := io.ReadFull(control, bound); err != nil {
		return netip.AddrPort{}, err
	}
	address, _ := netip.AddrFromSlice(bound[:addressBytes])
	if address.IsUnspecified() {
		address = control.RemoteAddr().(*net.TCPAddr).AddrPort().Addr()
	}
	return netip.AddrPortFrom(address.Unmap(), binary.BigEndian.Uint16(bound[addressBytes:])), nil
}
