package emulator

import (
	"context"
	"errors"
	"fmt"
	"net"
)

// Forward is a loopback port that reaches one of the cluster's addresses through
// a last mile, for clients such as browsers.
type Forward struct {
	// ID names the forward. Setting it again changes only Profile, for open connections too.
	ID string `json:"id"`
	// Destination is a host:port of a node.
	Destination string  `json:"destination"`
	Profile     Profile `json:"profile"`
	// LastMile, if set, is the ID of another forward whose link this one shares. Profile is then unused.
	LastMile string `json:"last_mile,omitempty"`
	// Address is the host:port that the emulator listens on. It is set in answers.
	Address string `json:"address,omitempty"`
}

type runningForward struct {
	Forward
	lastMile *LastMile
	stop     context.CancelFunc
}

// SetForward opens forward or changes its profile, and returns it with its Address.
func (s *Server) SetForward(forward Forward) (Forward, error) {
	if err := forward.Profile.validate(); err != nil {
		return forward, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if running := s.forwards[forward.ID]; running != nil {
		if running.Profile = forward.Profile; running.LastMile == "" {
			running.lastMile.SetProfile(forward.Profile)
		}
		return running.Forward, nil
	}
	lastMile := NewLastMile(forward.Profile)
	switch _, found := s.network.byAddress[forward.Destination]; {
	case forward.ID == "":
		return forward, errors.New("id is required")
	case !found:
		return forward, fmt.Errorf("destination %q is not the host:port of a node", forward.Destination)
	case forward.LastMile != "" && s.forwards[forward.LastMile] == nil:
		return forward, fmt.Errorf("last_mile %q is not the id of a forward", forward.LastMile)
	case forward.LastMile != "":
		lastMile = s.forwards[forward.LastMile].lastMile
	}
	ctx, stop := context.WithCancel(s.ctx)
	listener, err := listen(ctx, "")
	if err != nil {
		stop()
		return forward, err
	}
	forward.Address = listener.Addr().String()
	s.forwards[forward.ID] = &runningForward{forward, lastMile, stop}
	go acceptConnections(listener, func(client net.Conn) error {
		uplink, downlink := lastMile.getRoutes()
		if err := waitForHandshake(ctx, uplink, downlink); err != nil {
			return err
		}
		server, err := newServerDialer(true).DialContext(ctx, "tcp", forward.Destination)
		if err == nil {
			startRelay(ctx, client, server, uplink, downlink)
		}
		return err
	})
	return forward, nil
}

// RemoveForward closes the forward called id and its connections.
func (s *Server) RemoveForward(id string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if running := s.forwards[id]; running != nil {
		running.stop()
		delete(s.forwards, id)
	}
}
