package cluster

import (
	"cmp"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/hex"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"time"
)

// DefaultBudget is the p99 capture-to-playout delay that a channel is allowed.
const DefaultBudget = 1500 * time.Millisecond

// Release is the policy that decides when push viewers may get a frame.
type Release string

const (
	// ReleaseSaved releases a frame once two regions have flushed it. It is the default.
	ReleaseSaved Release = "saved"
	// ReleaseImmediate releases a frame on arrival if its host can resend it.
	ReleaseImmediate Release = "immediate"
)

// Validate returns an error unless r is a known policy.
func (r Release) Validate() error {
	if r != ReleaseSaved && r != ReleaseImmediate {
		return fmt.Errorf("release %.80q must be %q or %q", string(r), ReleaseSaved, ReleaseImmediate)
	}
	return nil
}

// TranscodeMode decides when lower renditions are derived from the host's.
type TranscodeMode string

// The modes. TranscodeAuto, the default, derives renditions while viewers need them.
const (
	TranscodeAuto   TranscodeMode = "auto"
	TranscodeAlways TranscodeMode = "always"
	TranscodeOff    TranscodeMode = "off"
)

// Validate returns an error unless m is a known mode.
func (m TranscodeMode) Validate() error {
	if m != TranscodeAuto && m != TranscodeAlways && m != TranscodeOff {
		return fmt.Errorf("transcode %.80q must be %q, %q or %q", string(m), TranscodeAuto, TranscodeAlways, TranscodeOff)
	}
	return nil
}

// Channel is the registry's record of a channel. Treat a Channel from a
// Directory as immutable.
type Channel struct {
	ID string `json:"id"`
	// Revision is the registry revision of the last change, for compare-and-swap.
	Revision int64 `json:"revision"`
	// Region is the preferred origin region.
	Region string `json:"region"`
	// StreamKeyHash is HashStreamKey of the stream key, or empty if it is revoked.
	StreamKeyHash string `json:"stream_key_hash"`
	// StreamKeySuspended marks the key of a restored backup, which may have been revoked since.
	StreamKeySuspended bool `json:"stream_key_suspended,omitempty"`
	// Private channels need a playback token.
	Private bool `json:"private,omitempty"`
	// IsEndedByRestore marks a channel that is Ended only because a restore has undone its deletion.
	IsEndedByRestore bool `json:"ended_by_restore,omitempty"`
	// IsPublicAccessSuspended marks a channel that is Private only because a restore cannot tell whether it is still public.
	IsPublicAccessSuspended bool `json:"public_access_suspended,omitempty"`
	// MinTokenClusterID voids the playback tokens from before the restore that assigned this cluster ID.
	MinTokenClusterID uint64 `json:"min_token_cluster_id,omitempty"`
	// RevokedSubjects, which is sorted, has the subjects whose playback tokens are refused.
	RevokedSubjects []string `json:"revoked_subjects,omitempty"`
	// AccessVersion counts the changes of Private and the revocations of subjects. The origin
	// writes it into each entry, and an edge with an older record withholds the entry.
	AccessVersion uint64 `json:"access_version,omitempty"`
	// Ended channels accept no host and serve no live media.
	Ended bool `json:"ended,omitempty"`
	// EndedAt is the cluster time of the latest end, also after a reopening. No show or host session from before it continues.
	EndedAt time.Time `json:"ended_at,omitzero"`
	// IsDeleting marks a deleted channel whose replicas may still have to save frames for the archive. It
	// is ended, private and has no stream key. The API treats it as a tombstone, and edges get it as one.
	IsDeleting bool `json:"deleting,omitempty"`
	// Deleted marks a tombstone. A channel that is created again under the same
	// ID starts at the next generation.
	Deleted  bool          `json:"deleted,omitempty"`
	Budget   time.Duration `json:"budget"`
	Priority int           `json:"priority,omitempty"`
	// Release is empty for the default. See GetRelease.
	Release Release `json:"release,omitempty"`
	// Transcode is empty for the default. See GetTranscodeMode.
	Transcode TranscodeMode `json:"transcode,omitempty"`
	// LastDeletion is set once a channel with this ID has been deleted.
	LastDeletion *Deletion `json:"last_deletion,omitempty"`
	// DeletedHistories are those of the last deleted channels with this ID, oldest first. Only a restore reads them.
	DeletedHistories []History `json:"deleted_histories,omitempty"`
	// RecordingVersions has the recordings that were given as final while a lost node could return more of their frames.
	RecordingVersions []RecordingVersion `json:"recording_versions,omitempty"`
	// ReplicaSet holds the current generation.
	ReplicaSet
	// EarlierSets hold the recordings of earlier generations, oldest first.
	EarlierSets []ReplicaSet `json:"earlier_sets,omitempty"`
	// FirstGeneration is set once the record no longer has the set of the channel's first generation.
	FirstGeneration *uint32 `json:"first_generation,omitempty"`
}

// AppearsDeleted reports whether the channel does not exist for its users.
func (c *Channel) AppearsDeleted() bool { return c.Deleted || c.IsDeleting }

// GetRelease returns the channel's release policy.
func (c *Channel) GetRelease() Release { return cmp.Or(c.Release, ReleaseSaved) }

// GetTranscodeMode returns the channel's mode of transcoding.
func (c *Channel) GetTranscodeMode() TranscodeMode { return cmp.Or(c.Transcode, TranscodeAuto) }

// GetFirstGeneration returns the generation in which the channel was created. Earlier ones are of other channels with its ID.
func (c *Channel) GetFirstGeneration() uint32 {
	switch {
	case c.FirstGeneration != nil:
		return *c.FirstGeneration
	case len(c.EarlierSets) > 0:
		return c.EarlierSets[0].Generation
	}
	return c.Generation
}

// RecordingVersion has the parameters of a recording, with the absent_parts that repeat it.
type RecordingVersion struct {
	From        time.Time `json:"from,omitzero"`
	To          time.Time `json:"to"`
	Rendition   string    `json:"rendition"`
	AbsentParts string    `json:"absent_parts"`
}

// Deletion has the last generation of a deleted channel and the cluster time of its deletion.
type Deletion struct {
	Generation uint32    `json:"generation"`
	Time       time.Time `json:"time"`
	// Replicas are those of that generation, which know whether its last show had ended.
	Replicas []string `json:"replicas,omitempty"`
}

// ReplicaSet names the regional nodes that store one generation of a channel.
type ReplicaSet struct {
	Generation uint32 `json:"generation"`
	// ReplicaVersion is 0 for the initial set and increases with each change.
	ReplicaVersion uint64 `json:"replica_version"`
	// Replicas are three nodes in three regions, the preferred origin first.
	Replicas []string `json:"replicas"`
	// ProposedReplicas is the next set while a change is in progress.
	ProposedReplicas []string `json:"proposed_replicas,omitempty"`
	// FormerReplicas has the replica index of each replaced node whose history is not yet copied. Treat the map as immutable.
	FormerReplicas map[string]int `json:"former_replicas,omitempty"`
	// PreviousSession is the last host session of the earlier generations, or 0. It has replaced every older one.
	PreviousSession uint64 `json:"previous_session,omitempty"`
	// PreviousShowStartIndex is the ShowStartIndex of the last entry of the earlier generations.
	PreviousShowStartIndex uint64 `json:"previous_show_start_index,omitempty"`
	// PreviousBacklogDelay is the BacklogDelay of that entry.
	PreviousBacklogDelay time.Duration `json:"previous_backlog_delay,omitempty"`
	// CreatedAt is the cluster time at which the generation was created.
	CreatedAt time.Time `json:"created_at"`
}

// ListHolders returns the sorted names of the current, proposed and former replicas.
func (s *ReplicaSet) ListHolders() []string {
	names := slices.AppendSeq(slices.Concat(s.Replicas, s.ProposedReplicas), maps.Keys(s.FormerReplicas))
	slices.Sort(names)
	return slices.Compact(names)
}

var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_-]{0,62}$`)

// ValidateName checks a channel ID or the name of a node, site or region.
// Valid names need no escaping in URLs, playlists, headers or file names.
func ValidateName(parameter, name string) error {
	if !namePattern.MatchString(name) {
		return fmt.Errorf("%s %.80q must be 1 to 63 letters, digits, '-' or '_' and start with a letter or digit", parameter, name)
	}
	return nil
}

// HashStreamKey returns the form in which a stream key is stored.
func HashStreamKey(streamKey string) string {
	sum := sha256.Sum256([]byte(streamKey))
	return hex.EncodeToString(sum[:])
}

// SetStreamKeyHash replaces the stream key, or revokes it if hash is empty. Either ends its suspension, and a new key also that of public access.
// A key that differs from the previous one reopens a channel with IsEndedByRestore.
func (c *Channel) SetStreamKeyHash(hash string) {
	if c.IsEndedByRestore && hash != "" && hash != c.StreamKeyHash {
		c.SetEnded(false)
	}
	if c.StreamKeyHash, c.StreamKeySuspended = hash, false; hash != "" && c.IsPublicAccessSuspended {
		c.SetPrivate(false)
	}
}

// SetEnded sets Ended, which a stream key then does not change.
func (c *Channel) SetEnded(isEnded bool) { c.Ended, c.IsEndedByRestore = isEnded, false }

// SetPrivate sets Private, and ends a suspension of public access.
func (c *Channel) SetPrivate(isPrivate bool) { c.Private, c.IsPublicAccessSuspended = isPrivate, false }

// HasStreamKey reports whether streamKey is the channel's key, which may be suspended.
func (c *Channel) HasStreamKey(streamKey string) bool {
	return subtle.ConstantTimeCompare([]byte(c.StreamKeyHash), []byte(HashStreamKey(streamKey))) == 1
}

// AcceptsStreamKey reports whether a host with streamKey may publish.
func (c *Channel) AcceptsStreamKey(streamKey string) bool {
	return !c.Ended && !c.Deleted && !c.StreamKeySuspended && c.HasStreamKey(streamKey)
}
