package transport

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"
)

const (
	// lookupTimeout lets the system's resolver try each of its nameservers, which takes 5 s for one that is down.
	lookupTimeout = 30 * time.Second
	// refreshTimeout is how long a dial waits for a lookup if the host's previous address is known.
	refreshTimeout = 100 * time.Millisecond
)

// resolver finds the one address of a host that a link uses for both TCP and UDP.
type resolver struct {
	lookup    func(ctx context.Context, network, host string) ([]netip.Addr, error)
	lookups   singleflight.Group
	addresses sync.Map // of host to the netip.Addr of its last successful lookup
}

// resolveAddress resolves the host of a host:port. A slow or failed lookup gives the previous
// result, which is safe because TLS verifies the peer. The lookup continues for later calls.
func (r *resolver) resolveAddress(ctx context.Context, address string) (netip.AddrPort, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return netip.AddrPort{}, err
	}
	resolved, err := netip.ParseAddr(host)
	if err != nil {
		if resolved, err = r.resolveHost(ctx, host); err != nil {
			return netip.AddrPort{}, fmt.Errorf("resolve the peer address: %w", err)
		}
	}
	portNumber, err := net.LookupPort("udp", port)
	return netip.AddrPortFrom(resolved.Unmap(), uint16(portNumber)), err
}

func (r *resolver) resolveHost(ctx context.Context, host string) (netip.Addr, error) {
	if _, isKnown := r.addresses.Load(host); isKnown {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, refreshTimeout)
		defer cancel()
	}
	var err error
	select {
	case result := <-r.lookups.DoChan(host, func() (any, error) { return nil, r.refreshHost(host) }):
		err = result.Err
	case <-ctx.Done():
		err = ctx.Err()
	}
	if address, isKnown := r.addresses.Load(host); isKnown {
		return address.(netip.Addr), nil
	}
	return netip.Addr{}, err
}

// refreshHost stores the first IPv4 address of host, or else its first address.
func (r *resolver) refreshHost(host string) error {
	ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
	defer cancel()
	addresses, err := r.lookup(ctx, "ip", host)
	if err == nil {
		r.addresses.Store(host, addresses[max(0, slices.IndexFunc(addresses, func(address netip.Addr) bool { return address.Unmap().Is4() }))])
	}
	return err
}
