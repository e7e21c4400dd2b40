package cluster

import (
	"context"
	"encoding/json"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxCachedCount exceeds the number of channels that a node uses at once.
	maxCachedCount = 16_384
	// PageSize is the largest number of channels in a Page.
	PageSize = 2048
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
	// cache maps an ID that was looked up to its *Channel, and cachedCount counts the additions to it.
	// The media path reads cache and revision without mutex, because each writer would stop all readers.
	cache       sync.Map
	cachedCount atomic.Int64
	revision    atomic.Int64
	// changeCount counts the records that have been replaced or added.
	changeCount atomic.Uint64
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
	directory := &Directory{changeLog: newChangeLog(), settings: map[string]Setting{}, changed: make(chan struct{})}
	directory.members.Store(NewMembers(membership))
	return directory
}

// Members returns the current members.
func (d *Directory) Members() *Members { return d.members.Load() }

// findRecord returns the record of id, even a tombstone, or nil.
func (d *Directory) findRecord(id string) *Channel {
	if cached, found := d.cache.Load(id); found {
		return cached.(*Channel)
	}
	// The lock keeps a record that Apply replaces out of the cache.
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	channel := d.changeLog.findRecord(id)
	if channel == nil {
		return nil
	}
	if d.cachedCount.Add(1)%maxCachedCount == 0 {
		d.cache.Clear()
	}
	cached, _ := d.cache.LoadOrStore(id, channel)
	return cached.(*Channel)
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
	return d.readPage(Cursor{Revision: revision}, math.MaxInt).Update
}

// CountChangesSince returns an upper bound for the number of channels in ChangesSince, without reading them.
func (d *Directory) CountChangesSince(revision int64) int {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return len(d.changeLog.order) - d.changeLog.search(revision, "")
}

// CountRecords returns the number of channel records, tombstones included.
func (d *Directory) CountRecords() int {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return len(d.changeLog.order) - d.changeLog.replacedCount
}

// ListChannels returns the channels that are not deleted.
func (d *Directory) ListChannels() []*Channel {
	d.mutex.RLock()
	list, _ := d.changeLog.listAfter(0, "", math.MaxInt)
	d.mutex.RUnlock()
	list.records = slices.DeleteFunc(list.records, packedChannel.isDeleted)
	return list.unpack()
}

// Cursor is a position in a directory's changes. The zero value is their start.
type Cursor struct {
	// Revision and ID are those of the last record that was read. An empty ID stands for all records of Revision.
	Revision int64  `json:"revision"`
	ID       string `json:"id,omitempty"`
	// FinalRevision, if ID is set, is the directory's revision at the first page. A record that
	// arrives later may be behind the cursor, so the last page is complete only up to this revision.
	FinalRevision int64 `json:"final_revision,omitempty"`
}

// Page is a part of the changes after a Cursor. The first has the membership and the settings. Only the last has a Revision.
type Page struct {
	Update Update `json:"update,omitzero"`
	Next   Cursor `json:"next"`
}

// HasMore reports whether c is between two pages of one set of changes.
func (c Cursor) HasMore() bool { return c.ID != "" }

// ReadPage is ChangesSince for at most PageSize channels, so that no reader holds all records.
func (d *Directory) ReadPage(cursor Cursor) Page { return d.readPage(cursor, PageSize) }

func (d *Directory) readPage(cursor Cursor, limit int) Page {
	var update Update
	d.mutex.RLock()
	list, hasMore := d.changeLog.listAfter(cursor.Revision, cursor.ID, limit)
	if !cursor.HasMore() {
		if cursor.FinalRevision = d.Revision(); d.membershipRevision > cursor.Revision {
			update.Membership, update.MembershipRevision = &d.Members().Membership, d.membershipRevision
		}
		for _, setting := range d.settings {
			if setting.Revision > cursor.Revision {
				update.Settings = append(update.Settings, setting)
			}
		}
	}
	d.mutex.RUnlock()
	if update.Channels = list.unpack(); hasMore {
		last := update.Channels[limit-1]
		return Page{update, Cursor{last.Revision, last.ID, cursor.FinalRevision}}
	}
	update.Revision = cursor.FinalRevision
	return Page{update, Cursor{Revision: cursor.FinalRevision}}
}

// Apply stores each element of update that is newer than the directory's.
func (d *Directory) Apply(update Update) { d.apply(update, true) }

// ApplyPage is Apply for a Page of another directory. Watchers get the channels after the last one.
func (d *Directory) ApplyPage(page Page) {
	d.apply(page.Update, !page.Next.HasMore() || page.Update.Membership != nil)
}

func (d *Directory) apply(update Update, wakesWatchers bool) {
	channels := slices.SortedStableFunc(slices.Values(update.Channels), compareRecords)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if update.Membership != nil && update.MembershipRevision > d.membershipRevision {
		d.membershipRevision = update.MembershipRevision
		d.members.Store(NewMembers(*update.Membership))
	}
	for _, channel := range channels {
		if d.changeLog.add(channel) {
			d.cache.Delete(channel.ID)
			d.changeCount.Add(1)
		}
	}
	for _, setting := range update.Settings {
		if setting.Revision > d.settings[setting.Key].Revision {
			d.settings[setting.Key] = setting
		}
	}
	if d.revision.Store(max(d.Revision(), update.Revision)); wakesWatchers {
		close(d.changed)
		d.changed = make(chan struct{})
	}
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

// Watch calls onUpdate with the pages of the whole directory and then with each later
// change, until ctx ends. An element may be reported more than once.
func (d *Directory) Watch(ctx context.Context, onUpdate func(Update)) {
	for cursor := (Cursor{}); ; {
		changed := d.Changed()
		for hasMore := true; hasMore; hasMore = cursor.HasMore() && ctx.Err() == nil {
			page := d.ReadPage(cursor)
			cursor = page.Next
			onUpdate(page.Update)
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}
