package cluster

import (
	"context"
	"encoding/json"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Update is a set of registry changes. Channels and settings are never
// removed, only replaced, so updates can be applied in any order and repeatedly.
type Update struct {
	// Revision is the registry revision up to which the receiver is complete
	// after it applies this update.
	Revision           int64       `json:"revision"`
	Membership         *Membership `json:"membership,omitempty"`
	MembershipRevision int64       `json:"membership_revision,omitempty"`
	Channels           []*Channel  `json:"channels,omitempty"`
	Settings           []Setting   `json:"settings,omitempty"`
}

// GetClusterID returns the ID in u, which must be a whole directory or a membership.
func (u Update) GetClusterID() uint64 {
	if u.Membership == nil {
		return 0
	}
	return u.Membership.ClusterID
}

// Setting is an operator's JSON value that every node can read, such as the
// placement policy.
type Setting struct {
	Key      string          `json:"key"`
	Revision int64           `json:"revision"`
	Value    json.RawMessage `json:"value"`
}

// Directory is a node's copy of the registry. Reads never wait for the network.
type Directory struct {
	members atomic.Pointer[Members]
	// channels, which maps an ID to its *Channel, and revision change only under mutex.
	// The media path reads them without it, because each writer would stop all readers.
	channels sync.Map
	revision atomic.Int64
	// currentUntil is nil in a directory that follows no source.
	currentUntil atomic.Pointer[time.Time]

	mutex              sync.RWMutex // guards the fields below
	membershipRevision int64
	changeLog          changeLog
	settings           map[string]Setting
	changed            chan struct{}
}

// NewDirectory returns a directory at revision 0 with no channels.
func NewDirectory(membership Membership) *Directory {
	directory := &Directory{settings: map[string]Setting{}, changed: make(chan struct{})}
	directory.members.Store(NewMembers(membership))
	return directory
}

// Members returns the current members.
func (d *Directory) Members() *Members { return d.members.Load() }

// findRecord returns the record of id, even a tombstone, or nil.
func (d *Directory) findRecord(id string) *Channel {
	value, _ := d.channels.Load(id)
	channel, _ := value.(*Channel)
	return channel
}

// FindChannel returns the channel called id, unless it is unknown or deleted.
func (d *Directory) FindChannel(id string) (*Channel, bool) {
	if channel := d.findRecord(id); channel != nil && !channel.Deleted {
		return channel, true
	}
	return nil, false
}

// GetChannelRecord returns a shallow copy of the record of id, even a
// tombstone. The record of an unknown channel has Revision 0.
func (d *Directory) GetChannelRecord(id string) Channel {
	if channel := d.findRecord(id); channel != nil {
		return *channel
	}
	return Channel{ID: id}
}

// GetMembership returns the membership and the revision of its last change.
func (d *Directory) GetMembership() (Membership, int64) {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.Members().Membership, d.membershipRevision
}

// GetRestore returns the membership's Restore, and the higher of Revision and the membership's revision at the same instant.
func (d *Directory) GetRestore() (Restore, int64) {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.Members().Restore, max(d.Revision(), d.membershipRevision)
}

// IsMembershipOlder reports whether the directory's membership precedes that of revision.
func (d *Directory) IsMembershipOlder(revision int64) bool {
	_, ownRevision := d.GetMembership()
	return ownRevision < revision
}

// FindSetting returns the setting called key, or the zero Setting.
func (d *Directory) FindSetting(key string) Setting {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.settings[key]
}

// Revision returns the registry revision that the directory is complete up to.
// It is 0 until the node has heard from the registry or loaded a saved copy.
func (d *Directory) Revision() int64 { return d.revision.Load() }

// IsCurrent reports whether the directory is receiving the changes of a registry
// quorum. If not, a channel that it lacks may exist, and any record may be outdated.
func (d *Directory) IsCurrent() bool {
	deadline := d.currentUntil.Load()
	return d.Revision() > 0 && (deadline == nil || time.Now().Before(*deadline))
}

// SetCurrentFor makes IsCurrent hold for duration from now. A duration of 0 marks the directory as stale.
func (d *Directory) SetCurrentFor(duration time.Duration) {
	wasCurrent := d.IsCurrent()
	if d.currentUntil.Store(new(time.Now().Add(duration))); d.IsCurrent() != wasCurrent {
		d.Apply(Update{}) // It wakes the callers of WaitUntil.
	}
}

// Changed returns a channel that is closed at the next change.
func (d *Directory) Changed() <-chan struct{} {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.changed
}

// ChangesSince returns everything newer than revision, tombstones included.
// ChangesSince(0) is the whole directory. Its cost is that of the changes.
func (d *Directory) ChangesSince(revision int64) Update {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	update := Update{Revision: d.Revision()}
	if d.membershipRevision > revision {
		update.Membership, update.MembershipRevision = &d.Members().Membership, d.membershipRevision
	}
	update.Channels = d.changeLog.listSince(revision)
	for _, setting := range d.settings {
		if setting.Revision > revision {
			update.Settings = append(update.Settings, setting)
		}
	}
	return update
}

// Apply stores each element of update that is newer than the directory's.
func (d *Directory) Apply(update Update) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if update.Membership != nil && update.MembershipRevision > d.membershipRevision {
		d.membershipRevision = update.MembershipRevision
		d.members.Store(NewMembers(*update.Membership))
	}
	for _, channel := range slices.SortedStableFunc(slices.Values(update.Channels), compareRevisions) {
		if current := d.findRecord(channel.ID); current == nil || channel.Revision > current.Revision {
			d.channels.Store(channel.ID, channel)
			d.changeLog.replace(current, channel)
		}
	}
	for _, setting := range update.Settings {
		if setting.Revision > d.settings[setting.Key].Revision {
			d.settings[setting.Key] = setting
		}
	}
	d.revision.Store(max(d.Revision(), update.Revision))
	close(d.changed)
	d.changed = make(chan struct{})
}

// WaitUntil blocks until condition holds, evaluating it after each change, and
// reports whether it held before ctx ended.
func (d *Directory) WaitUntil(ctx context.Context, condition func() bool) bool {
	for {
		changed := d.Changed()
		if condition() {
			return true
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return false
		}
	}
}

// Watch calls onUpdate with the whole directory and then with each later
// change, until ctx ends. An element may be reported more than once.
func (d *Directory) Watch(ctx context.Context, onUpdate func(Update)) {
	for revision := int64(0); ; {
		changed := d.Changed()
		update := d.ChangesSince(revision)
		revision = update.Revision
		onUpdate(update)
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}
