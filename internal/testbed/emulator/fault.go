// Package emulator imposes the delay, loss, capacity and partitions of wide-area
// links on a cluster that runs on one machine. docs/reference/emulator.md describes it.
package emulator

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/sobel-market/livedge/internal/control/cluster"
)

// defaultQueue is the size of a bottleneck's queue, as time at its rate.
const defaultQueue = 200 * time.Millisecond

// Duration is a time.Duration that is text such as "150ms" in JSON.
type Duration time.Duration

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(time.Duration(d).String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) error {
	parsed, err := time.ParseDuration(string(text))
	*d = Duration(parsed)
	return err
}

// Conditions apply to each direction of a link by itself.
type Conditions struct {
	// Partition stops all traffic and resets no connection.
	Partition bool `json:"partition,omitempty"`
	// Delay is one-way, and Jitter a uniform random addition that keeps order.
	Delay  Duration `json:"delay,omitempty"`
	Jitter Duration `json:"jitter,omitempty"`
	// Loss is the fraction of packets that is lost.
	Loss float64 `json:"loss,omitempty"`
	// Mbps is a cap in Mbit/s that all affected connections share. Zero means none.
	Mbps float64 `json:"mbps,omitempty"`
	// Queue is the size of the queue before the cap, as time at Mbps. The default is 200 ms.
	Queue Duration `json:"queue,omitempty"`
}

func (c Conditions) validate() error {
	switch {
	case min(c.Delay, c.Jitter, c.Queue) < 0:
		return errors.New("delay, jitter and queue must not be negative")
	case c.Loss < 0 || c.Loss >= 1:
		return fmt.Errorf("loss %v must be at least 0 and below 1", c.Loss)
	case c.Mbps != 0 && c.Mbps < 0.001:
		return fmt.Errorf("mbps %v must be 0 or at least 0.001", c.Mbps)
	}
	return nil
}

func (c Conditions) getQueue() time.Duration { return cmp.Or(time.Duration(c.Queue), defaultQueue) }

// The values of Fault.Direction, seen from Fault.Target. Empty means both.
const (
	Inbound  = "inbound"
	Outbound = "outbound"
)

// Fault imposes Conditions on a set of links. The effects of several faults add up.
type Fault struct {
	// ID names the fault. A fault with the same ID replaces it.
	ID string `json:"id"`
	// Target and Peer are node/NAME, site/NAME, region/NAME or role/NAME. The
	// fault applies to the links between them, or without Peer to the links
	// between Target and everything outside it. A region contains its regional
	// site, its edge sites and its hosts.
	Target    string `json:"target"`
	Peer      string `json:"peer,omitempty"`
	Direction string `json:"direction,omitempty"`
	Conditions
	// With On, the fault applies for On and lapses for Off, repeatedly.
	On  Duration `json:"on,omitempty"`
	Off Duration `json:"off,omitempty"`
	// For removes the fault after that time. Zero means never.
	For Duration `json:"for,omitempty"`
}

func (f Fault) validate(nodes []cluster.Node) error {
	for _, selector := range []string{f.Target, cmp.Or(f.Peer, f.Target)} {
		if !selectsAny(selector, nodes) {
			return fmt.Errorf("%q must be node/NAME, site/NAME, region/NAME or role/NAME, with a NAME of this cluster", selector)
		}
	}
	switch {
	case f.Direction != "" && f.Direction != Inbound && f.Direction != Outbound:
		return fmt.Errorf("direction %q must be %s, %s or empty", f.Direction, Inbound, Outbound)
	case min(f.On, f.Off, f.For) < 0 || (f.On == 0) != (f.Off == 0):
		return errors.New("on and off must both be positive or both be absent, and for must not be negative")
	}
	return f.Conditions.validate()
}

// classifyLink returns Outbound or Inbound if f applies to traffic from source to destination, and else "".
func (f Fault) classifyLink(source, destination cluster.Node) string {
	leaves := func(inside, outside cluster.Node) bool {
		if f.Peer == "" {
			return Selects(f.Target, inside) && !Selects(f.Target, outside)
		}
		return Selects(f.Target, inside) && Selects(f.Peer, outside) && (f.Peer != f.Target || inside.Site != outside.Site)
	}
	switch {
	case f.Direction != Inbound && leaves(source, destination):
		return Outbound
	case f.Direction != Outbound && leaves(destination, source):
		return Inbound
	}
	return ""
}

// Selects reports whether selector, in the form of Fault.Target, contains node.
func Selects(selector string, node cluster.Node) bool {
	kind, name, _ := strings.Cut(selector, "/")
	return name != "" && name == map[string]string{"node": node.Name, "site": node.Site, "region": node.Region, "role": string(node.Role)}[kind]
}

func selectsAny(selector string, nodes []cluster.Node) bool {
	for _, node := range nodes {
		if Selects(selector, node) {
			return true
		}
	}
	return false
}
