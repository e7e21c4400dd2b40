package api

import (
	"context"
	"encoding/json"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/system/periodic"
)

const (
	revocationInterval = time.Second
	// maxRevokedSecrets bounds the setting, which drops the oldest.
	maxRevokedSecrets = 1024
)

func (s *Server) listSecretFingerprints() []string {
	return slices.Concat(s.apiTokens.ListFingerprints(), s.playbackKeys.ListFingerprints())
}

// NewRevocationRecorder returns a service that stores in the registry which secrets leave this
// node's files from now on. With that, a restore refuses a directory that still has one of them.
func (s *Server) NewRevocationRecorder() func(context.Context) error {
	recorded := s.listSecretFingerprints()
	return func(ctx context.Context) error {
		// seen has every secret since the last commit, and so also those that come and go while the registry is down.
		seen := recorded
		periodic.Run(ctx, revocationInterval, func() {
			current := s.listSecretFingerprints()
			seen = slices.Compact(slices.Sorted(slices.Values(slices.Concat(seen, current))))
			isCurrent := func(fingerprint string) bool { return slices.Contains(current, fingerprint) }
			revoked := slices.DeleteFunc(slices.Clone(seen), isCurrent)
			if len(revoked) == 0 && slices.Equal(current, recorded) {
				return
			}
			// A failed commit is repeated at the next interval.
			if s.registry.UpdateSetting(ctx, cluster.RevokedSecretsSettingKey, func(value json.RawMessage) (json.RawMessage, error) {
				fingerprints := slices.DeleteFunc(cluster.ListRevokedSecrets(value), func(fingerprint string) bool { return slices.Contains(seen, fingerprint) })
				fingerprints = append(fingerprints, revoked...)
				return json.Marshal(fingerprints[max(0, len(fingerprints)-maxRevokedSecrets):])
			}) == nil {
				recorded, seen = current, current
			}
		})
		return nil
	}
}
