// Package feed brings channels to an edge node: from a regional relay if the
// node owns the channel in its site, and otherwise from another node of the site.
package feed

import (
	"context"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/planclient"
	"github.com/sobel-market/livedge/internal/node/service"
	"github.com/sobel-market/livedge/internal/protocol/hls"
)

// Sink receives the saved media of one channel, each item once. Calls are
// serialized and must not block. They may call the methods of Subscription.
type Sink interface {
	// PutEntry is called in index order, with no gap unless the feed was cut
	// off. The first entry, and the first after a gap, starts a segment. A new
	// Sink gets the whole live window. audio is an fMP4 part: silence if the
	// track is not present, and nil if the channel has no audio.
	PutEntry(entry *media.IndexEntry, audio []byte)
	// PutVideo delivers an fMP4 part after its entry, in any order.
	PutVideo(track media.Track, index uint64, part []byte)
	// PutPlaylist delivers the playlist that ends at index, right after that
	// entry. It is not called for entries that were already old on arrival.
	PutPlaylist(track media.Track, index uint64, playlist hls.Playlist)
}

// Demand is what a node's viewers need of one channel, besides entries and audio.
type Demand struct {
	// Tracks are the video tracks. A track that is added starts at the last
	// keyframe that is at least 800 ms behind the newest entry.
	Tracks media.TrackSet
	// Playlists are the tracks whose media playlists are needed.
	Playlists media.TrackSet
	// ViewerCount ranks the channel when a link must shed video.
	ViewerCount int

	// Deprecated: unused; the edge reports these to planclient itself.
	Viewers [media.TrackCount]int
	// Deprecated: unused.
	HLSViewers int
	// Deprecated: unused.
	LastMileRTT time.Duration
}

// Service feeds the channels that have subscriptions on this node or its site.
type Service struct{}

// New returns a Service that follows the placements of plans.
func New(env *service.Environment, plans *planclient.Client) (*Service, error) {
	return &Service{}, nil
}

// Run serves until ctx ends.
func (s *Service) Run(ctx context.Context) error { <-ctx.Done(); return nil }

// Drain hands the channels that this node feeds to other nodes of the site over
// to them. It returns when none depends on this node, or when ctx ends.
func (s *Service) Drain(ctx context.Context) {}

// IsUpstreamReachable reports whether a regional node was heard in the last second.
func (s *Service) IsUpstreamReachable() bool { return true }

// Subscribe starts to deliver channel to sink, on other goroutines. It never blocks.
func (s *Service) Subscribe(channel string, sink Sink) *Subscription { return &Subscription{} }

// Subscription is the interest of one Sink. Its methods never block and are
// safe for concurrent use.
type Subscription struct{}

// SetDemand replaces the demand.
func (s *Subscription) SetDemand(demand Demand) {}

// Backfill also delivers the parts of a demanded track from fromIndex on, for a
// viewer that continues from, or asks for, a part before the track's start.
func (s *Subscription) Backfill(track media.Track, fromIndex uint64) {}

// Available returns the video tracks that are neither shed nor excluded by the
// rendition cap. It changes right before a PutEntry.
func (s *Subscription) Available() media.TrackSet { return 0 }

// Close ends the subscription. A call of the Sink may still be in progress.
func (s *Subscription) Close() {}
