// Package replica runs the replication state machine on a regional node, and
// reads saved parts from any node.
package replica

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"github.com/sobel-market/livedge/internal/cluster"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/service"
)

// Registry is the part of the registry client that a Service uses.
type Registry interface {
	// GetRevision returns a revision that includes every change committed before the call.
	GetRevision(ctx context.Context) (int64, error)
	// UpdateChannel applies change to the current record by compare-and-swap.
	UpdateChannel(ctx context.Context, id string, change func(*cluster.Channel) error) (*cluster.Channel, error)
}

// Observer receives the live parts of every channel that this node replicates.
// Calls must not block.
type Observer interface {
	// OnPrefix reports the open video part so far, on the origin only.
	OnPrefix(key media.PartKey, epoch uint64, prefix []byte)
	// OnPart reports a part that this node holds and that may not be saved.
	OnPart(part media.Part, epoch uint64)
	// OnSaved reports a saved part, after its OnPart and after its entry's OnSaved.
	OnSaved(notice media.SaveNotice)
}

// NotOriginError names the node that a host must use instead of this one.
type NotOriginError struct{ Origin string }

func (e NotOriginError) Error() string { return fmt.Sprintf("the channel's origin is %s", e.Origin) }

var (
	// ErrAbsent reports a slot that is not saved or is past retention.
	ErrAbsent = errors.New("part is not saved")
	// ErrUnknown reports a slot whose state the reachable replicas cannot determine.
	ErrUnknown = errors.New("too few replicas can answer")
)

// Service is the replica on a regional node.
type Service struct{}

// New opens the part log. With a nil registry, replica sets never change.
func New(env *service.Environment, registry Registry) (*Service, error) { return &Service{}, nil }

// Run serves until ctx ends.
func (s *Service) Run(ctx context.Context) error { <-ctx.Done(); return nil }

// HandOverAll hands over every origin and returns when none is left or ctx ends.
func (s *Service) HandOverAll(ctx context.Context) {}

// OnOrigin sets the function that is called when this node becomes an origin. Call it before Run.
func (s *Service) OnOrigin(callback func(*Origin)) {}

// Observe adds observer. Call it before Run.
func (s *Service) Observe(observer Observer) {}

// Acquire returns the channel's Origin if this node is or may become it, or NotOriginError.
func (s *Service) Acquire(ctx context.Context, channel string) (*Origin, error) {
	return nil, ErrUnknown
}

// FindOrigin returns the node that this replica believes to be the channel's origin.
func (s *Service) FindOrigin(channel string) (string, bool) { return "", false }

// Recent returns the saved parts of the last 8 s from fromIndex on, ordered by index and track.
func (s *Service) Recent(channel string, fromIndex uint64) []media.Part { return nil }

// Origin is the right to append to a channel during one epoch.
type Origin struct{}

// Channel returns the channel's ID.
func (o *Origin) Channel() string { return "" }

// Epoch returns a number that increases with each origin of the channel.
func (o *Origin) Epoch() uint64 { return 0 }

// Tail returns the saved records of the last 30 s, oldest first.
func (o *Origin) Tail() []*media.IndexRecord { return nil }

// NextIndex returns the index of the next record to append.
func (o *Origin) NextIndex() uint64 { return 0 }

// IsSaved reports whether this node knows the slot to be saved.
func (o *Origin) IsSaved(track media.Track, index uint64) bool { return false }

// FindSaved returns the notice of a slot for which IsSaved holds.
func (o *Origin) FindSaved(track media.Track, index uint64) (media.SaveNotice, bool) {
	return media.SaveNotice{}, false
}

// Append starts to save part. Append an entry before the other slots of its index.
func (o *Origin) Append(part media.Part) {}

// AppendPrefix passes the open video part so far to the observers.
func (o *Origin) AppendPrefix(key media.PartKey, prefix []byte) {}

// OnSaved sets the function that is called for each slot that becomes saved.
func (o *Origin) OnSaved(callback func(media.SaveNotice)) {}

// SetReachable names the other replicas that the host can reach.
func (o *Origin) SetReachable(nodes []string) {}

// HandOver asks the replica called node to become the origin.
func (o *Origin) HandOver(node string) {}

// Done is closed when the origin is fenced, handed over or released.
func (o *Origin) Done() <-chan struct{} { return nil }

// Release lets any replica become the origin.
func (o *Origin) Release() {}

// Reader reads saved parts from any surviving replica.
type Reader struct{}

// NewReader returns a Reader that works on a node of any role.
func NewReader(env *service.Environment) *Reader { return &Reader{} }

// ReadPart returns the payload of a saved slot, ErrAbsent or ErrUnknown.
func (r *Reader) ReadPart(ctx context.Context, key media.PartKey) ([]byte, error) {
	return nil, ErrUnknown
}

// ScanIndex iterates over the records captured in [from, to). A zero time is no limit.
func (r *Reader) ScanIndex(ctx context.Context, channel string, from, to time.Time) iter.Seq2[*media.IndexRecord, error] {
	return func(func(*media.IndexRecord, error) bool) {}
}
