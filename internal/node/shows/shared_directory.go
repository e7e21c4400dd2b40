package shows

import (
	"context"
	"errors"
	"fmt"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/network/transport"
	"github.com/sobel-market/livedge/internal/storage/archive"
)

// Before the cluster has written to its archive, no file shows whether a directory is the
// volume or an empty mount point. Only the volume is the same directory for another node.

const methodHasProbe = "shows.has_probe.v1"

type probeRequest struct {
	Archive string `json:"archive"`
	Name    string `json:"name"`
}

// handleHasProbe answers null if this node has another archive or none, and so cannot tell.
func (s *Service) handleHasProbe(_ context.Context, request probeRequest) ([]byte, error) {
	shared, isShared := s.archive.(archive.SharedDirectory)
	if !isShared || request.Archive != s.env.Config.Archive {
		return []byte("null"), nil
	}
	return fmt.Append(nil, shared.HasProbe(request.Name)), nil
}

// checkSharedDirectory returns nil once another regional node has the same directory, or if none can tell.
func (s *Service) checkSharedDirectory(ctx context.Context) error {
	shared, isShared := s.archive.(archive.SharedDirectory)
	if !isShared || s.isArchiveUsed.Load() {
		return nil
	}
	name, removeProbe, err := shared.CreateProbe()
	if err != nil {
		return err
	}
	defer removeProbe()
	var failures []error
	for _, node := range s.env.Directory.Members().WithRole(cluster.RoleRegional) {
		if node.Name == s.env.Self.Name {
			continue
		}
		callContext, cancel := context.WithTimeout(ctx, probeTimeout)
		hasProbe, err := callJSON[*bool](callContext, s.env, node.Name, methodHasProbe, probeRequest{s.env.Config.Archive, name})
		switch cancel(); {
		case transport.IgnoreUnknownMethod(err) != nil:
			failures = append(failures, fmt.Errorf("node %s does not answer: %w", node.Name, err))
		case hasProbe != nil && *hasProbe:
			return nil
		case hasProbe != nil:
			failures = append(failures, fmt.Errorf("node %s has another directory at that path", node.Name))
		}
	}
	if len(failures) == 0 {
		return nil
	}
	return fmt.Errorf("no other node sees this one's files in the archive %s: mount its volume on every regional node: %w", s.env.Config.Archive, errors.Join(failures...))
}
