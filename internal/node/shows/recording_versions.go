package shows

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/node/service"
)

// The archive has a copy of each final version of a recording, which outlives the one in the channel's record.

const (
	// Both methods take a versionRequest. methodFindVersion returns the stored AbsentParts, or nothing.
	methodFindVersion = "shows.find_recording_version.v1"
	methodPutVersion  = "shows.put_recording_version.v1"
)

type versionRequest struct {
	channelKey
	Version cluster.RecordingVersion `json:"version"`
}

// formatName returns the file that the cluster with clusterID writes. A test of a backup can share the archive with production.
func (r versionRequest) formatName(clusterID uint64) string {
	digest := sha256.Sum256(fmt.Append(nil, r.Version.From.UTC(), " ", r.Version.To.UTC(), " ", r.Version.Rendition))
	return fmt.Sprintf("recording-versions.%d.v1/%d-%x.json", r.FirstGeneration, clusterID, digest[:16])
}

// FindRecordingVersion returns the AbsentParts that the archive has for the range of key, or "".
func FindRecordingVersion(ctx context.Context, env *service.Environment, record *cluster.Channel, key cluster.RecordingVersion) (string, error) {
	absentParts, err := callReplicas(ctx, newEnvironment(env), record, methodFindVersion, versionRequest{newChannelKey(record), key})
	return string(absentParts), err
}

// PutRecordingVersion stores version in the archive, in place of any other for its range.
func PutRecordingVersion(ctx context.Context, env *service.Environment, record *cluster.Channel, version cluster.RecordingVersion) error {
	_, err := callReplicas(ctx, newEnvironment(env), record, methodPutVersion, versionRequest{newChannelKey(record), version})
	return err
}

func (s *Service) findArchivedChannel(key channelKey) (*channel, error) {
	if s.archive == nil {
		return nil, errNoArchive
	}
	return s.findReplicatedChannel(key)
}

func (s *Service) handleFindVersion(ctx context.Context, request versionRequest) ([]byte, error) {
	c, err := s.findArchivedChannel(request.channelKey)
	if err != nil {
		return nil, err
	}
	for _, clusterID := range slices.Backward(append(slices.Clone(s.env.Directory.ListAncestorIDs()), s.env.Directory.Members().ClusterID)) {
		content, err := c.fetchFile(ctx, "", request.formatName(clusterID))
		if err != nil {
			return nil, err
		} else if content != nil {
			var stored cluster.RecordingVersion
			err = json.Unmarshal(content, &stored)
			return []byte(stored.AbsentParts), err
		}
	}
	return nil, nil
}

func (s *Service) handlePutVersion(ctx context.Context, request versionRequest) ([]byte, error) {
	c, err := s.findArchivedChannel(request.channelKey)
	if err != nil {
		return nil, err
	}
	name := request.formatName(s.env.Directory.Members().ClusterID)
	content, err := json.Marshal(request.Version)
	if err != nil {
		return nil, err
	}
	versions, err := c.fetchVersions(ctx, "", name)
	if err != nil {
		return nil, err
	}
	return nil, c.putFile(ctx, versions, "", name, content)
}
