package webhook

import (
	"context"
	"errors"
	"io/fs"
	"math"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/network/transport"
	"github.com/sobel-market/livedge/internal/node/service"
	"github.com/sobel-market/livedge/internal/node/statefile"
	"github.com/sobel-market/livedge/internal/system/periodic"
)

const (
	methodMerge = "webhook.merge"
	fileName    = "webhooks.v1.json.gz"
	// checkInterval is how often changes are saved and deliveries are resumed.
	checkInterval = 100 * time.Millisecond
	// takeoverDelay is how often a replica asks whether another one is delivering what it holds.
	takeoverDelay = 3 * time.Second
	mergeTimeout  = 2 * time.Second
	// minFailureDuration lets another replica try a notification before a node that fails discards it.
	minFailureDuration = 2*takeoverDelay + refreshTimeout + requestTimeout
	// maxPendingCount bounds a channel's queue. It exceeds the changes that a show can have within MaxAge.
	maxPendingCount = 512
)

// Outbox holds the notifications of the channels that a regional node
// replicates. A channel's replicas each keep a copy on disk, and any of them
// delivers what the origin has not.
type Outbox struct {
	env    *service.Environment
	sender *sender

	mutex     sync.Mutex // guards the fields below
	channels  map[string]*channelState
	isUnsaved bool
	// waiting has the time from which each channel with pending notifications is served.
	waiting map[string]time.Time
}

type channelState struct {
	queue
	// hasWorker is true while serveChannel runs, and isSending once that has decided to deliver.
	hasWorker, isSending bool
	// isUrgent makes the worker deliver even if another replica is doing so.
	isUrgent bool
	// failingSince is the time of the first failed attempt since the last success, or zero.
	failingSince time.Time
	// incarnations has the process of each replica with which the queue was last exchanged.
	incarnations map[string]uint64
}

type mergeMessage struct {
	Channel   string `json:"channel"`
	Queue     queue  `json:"queue"`
	IsSending bool   `json:"sending,omitempty"`
}

// NewOutbox loads the node's saved notifications.
func NewOutbox(env *service.Environment) *Outbox {
	o := &Outbox{env: env, sender: newSender(env), channels: map[string]*channelState{}, waiting: map[string]time.Time{}}
	saved, err := statefile.Read[map[string]queue](o.getPath())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		env.Logger.Warn("ignoring a damaged copy of the webhook notifications", "path", o.getPath(), "error", err)
	}
	for channel, known := range saved {
		o.merge(channel, known)
	}
	transport.Serve(env.Transport, methodMerge, func(_ context.Context, _ string, request mergeMessage) (mergeMessage, error) {
		return o.merge(request.Channel, request.Queue), nil
	})
	return o
}

func (o *Outbox) getPath() string { return filepath.Join(o.env.Config.DataDirectory, fileName) }

// Hold adds notification, unless it is known. It is delivered if no other replica does so.
func (o *Outbox) Hold(notification Notification) {
	o.merge(notification.Channel, queue{Pending: []Notification{notification}})
}

// MarkSettled adds notification as delivered.
func (o *Outbox) MarkSettled(notification Notification) {
	o.merge(notification.Channel, queue{Settled: &notification})
}

// Send adds notification, unless it is known, and starts to deliver it. It never blocks.
func (o *Outbox) Send(notification Notification) {
	o.Hold(notification)
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if _, isWaiting := o.waiting[notification.Channel]; isWaiting {
		o.waiting[notification.Channel], o.channels[notification.Channel].isUrgent = time.Now(), true
	}
}

// FindLatest returns the channel's latest notification that this node knows.
func (o *Outbox) FindLatest(channel string) (Notification, bool) {
	return o.FindLatestUpTo(channel, math.MaxUint32)
}

// FindLatestUpTo is FindLatest without the generations after maxGeneration.
func (o *Outbox) FindLatestUpTo(channel string, maxGeneration uint32) (Notification, bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if state := o.channels[channel]; state != nil {
		return state.findLatest(maxGeneration)
	}
	return Notification{}, false
}

// ListLatest returns the result of FindLatest for every channel.
func (o *Outbox) ListLatest() (latest []Notification) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, state := range o.channels {
		if notification, found := state.findLatest(math.MaxUint32); found {
			latest = append(latest, notification)
		}
	}
	return latest
}

// HasPendingUpTo reports whether channel has undelivered notifications whose generation is at most maxGeneration.
func (o *Outbox) HasPendingUpTo(channel string, maxGeneration uint32) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	state := o.channels[channel]
	return state != nil && len(state.Pending) > 0 && media.GenerationOf(state.Pending[0].PartIndex) <= maxGeneration
}

// Forget removes channel, unless it has undelivered notifications.
func (o *Outbox) Forget(channel string) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if state := o.channels[channel]; state != nil && len(state.Pending) == 0 && !state.hasWorker {
		delete(o.channels, channel)
		o.isUnsaved = true
	}
}

// merge adds other to the channel's queue and returns the result.
func (o *Outbox) merge(channel string, other queue) mergeMessage {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	state := o.channels[channel]
	if state == nil {
		state = &channelState{incarnations: map[string]uint64{}}
		o.channels[channel] = state
	}
	o.isUnsaved = state.merge(other) || o.isUnsaved
	if _, isWaiting := o.waiting[channel]; len(state.Pending) == 0 {
		delete(o.waiting, channel)
	} else if !isWaiting {
		o.waiting[channel] = time.Now().Add(takeoverDelay)
	}
	// A node whose attempts fail may be the only one that cannot reach the receiver.
	return mergeMessage{Channel: channel, Queue: state.queue, IsSending: state.isSending && state.failingSince.IsZero()}
}

// Run saves and delivers notifications until ctx ends.
func (o *Outbox) Run(ctx context.Context) {
	var workers sync.WaitGroup
	defer o.save()
	defer workers.Wait()
	workers.Go(func() { periodic.Run(ctx, checkInterval, o.save) })
	periodic.Run(ctx, checkInterval, func() {
		o.mutex.Lock()
		defer o.mutex.Unlock()
		for channel, dueAt := range o.waiting {
			state := o.channels[channel]
			if time.Now().Before(dueAt) {
				continue
			}
			if o.waiting[channel] = time.Now().Add(takeoverDelay); !state.hasWorker {
				state.hasWorker = true
				workers.Go(func() { o.serveChannel(ctx, channel, state) })
			} else if state.isUrgent || o.hasUninformedReplica(channel, state) {
				// The worker may be waiting for the receiver, and the replicas need the notifications now.
				workers.Go(func() { o.exchange(ctx, channel) })
			}
			state.isSending, state.isUrgent = state.isSending || state.isUrgent, false
		}
	})
}

// hasUninformedReplica reports whether a replica has joined or restarted since the last exchange. The caller holds mutex.
func (o *Outbox) hasUninformedReplica(channel string, state *channelState) bool {
	return slices.ContainsFunc(o.listReplicas(channel), func(name string) bool {
		peer := o.env.Transport.Peer(name)
		return name != o.env.Self.Name && peer.Alive && peer.Incarnation != state.incarnations[name]
	})
}

func (o *Outbox) listReplicas(channel string) []string {
	record := o.env.Directory.GetChannelRecord(channel)
	return slices.Concat(record.Replicas, record.ProposedReplicas)
}

func (o *Outbox) save() {
	o.mutex.Lock()
	if !o.isUnsaved {
		o.mutex.Unlock()
		return
	}
	queues := make(map[string]queue, len(o.channels))
	for channel, state := range o.channels {
		queues[channel] = state.queue
	}
	o.isUnsaved = false
	o.mutex.Unlock()
	if err := statefile.Write(o.getPath(), queues); err != nil {
		o.env.Logger.Warn("cannot save the webhook notifications", "error", err)
	}
}

// Synchronize adds the notifications that the channel's other replicas know, and reports whether one has answered.
func (o *Outbox) Synchronize(ctx context.Context, channel string) bool {
	return len(o.exchange(ctx, channel)) > 0
}

// SynchronizeWith is Synchronize for the nodes called names.
func (o *Outbox) SynchronizeWith(ctx context.Context, channel string, names []string) bool {
	return len(o.exchangeWith(ctx, channel, names)) > 0
}

// exchange merges the channel's queue with those of its other replicas, and returns their responses.
func (o *Outbox) exchange(ctx context.Context, channel string) []mergeMessage {
	return o.exchangeWith(ctx, channel, o.listReplicas(channel))
}

func (o *Outbox) exchangeWith(ctx context.Context, channel string, names []string) (responses []mergeMessage) {
	ctx, cancel := context.WithTimeout(ctx, mergeTimeout)
	defer cancel()
	request := o.merge(channel, queue{})
	var group sync.WaitGroup
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		peer := o.env.Transport.Peer(name)
		if name == o.env.Self.Name || peer.Silent {
			continue
		}
		group.Go(func() {
			if response, err := transport.Call[mergeMessage, mergeMessage](ctx, o.env.Transport, name, methodMerge, request); err == nil {
				o.merge(channel, response.Queue)
				o.mutex.Lock()
				defer o.mutex.Unlock()
				if state := o.channels[channel]; state != nil {
					state.incarnations[name] = peer.Incarnation
				}
				responses = append(responses, response)
			}
		})
	}
	group.Wait()
	return responses
}

// serveChannel delivers the channel's pending notifications in order, unless another replica is doing so.
func (o *Outbox) serveChannel(ctx context.Context, channel string, state *channelState) {
	isOtherSending := slices.ContainsFunc(o.exchange(ctx, channel), func(response mergeMessage) bool { return response.IsSending })
	for {
		o.mutex.Lock()
		if state.isSending = (state.isSending || !isOtherSending) && len(state.Pending) > 0 && ctx.Err() == nil; !state.isSending {
			state.hasWorker, state.failingSince = false, time.Time{}
			o.mutex.Unlock()
			return
		}
		notification, isOverfull := state.Pending[0], len(state.Pending) > maxPendingCount
		o.mutex.Unlock()
		if isOverfull {
			o.sender.discard(notification, "the channel's queue is full")
		}
		if isOverfull || o.deliver(ctx, state, notification) {
			o.merge(channel, queue{Settled: &notification})
			o.exchange(ctx, channel)
		}
	}
}

// findRetryAge returns the age until which notification is retried. A drain waits for those of deleted channels.
func (o *Outbox) findRetryAge(notification Notification) time.Duration {
	self, _ := o.env.Directory.Members().FindNode(o.env.Self.Name)
	if deletion := o.env.Directory.GetChannelRecord(notification.Channel).LastDeletion; self.Draining && deletion != nil && media.GenerationOf(notification.PartIndex) <= deletion.Generation {
		return MaxAge
	}
	return maxRetryAge
}

// deliver posts notification until the receiver accepts it, or until it is older than findRetryAge and the other
// replicas have had time to take over. It returns false if ctx ends, another replica settles it first, or the queue exceeds maxPendingCount.
func (o *Outbox) deliver(ctx context.Context, state *channelState, notification Notification) bool {
	isObsolete := func() bool {
		o.mutex.Lock()
		defer o.mutex.Unlock()
		return state.isSettled(notification) || len(state.Pending) > maxPendingCount
	}
	for backoff := firstBackoff; ; backoff = min(2*backoff, maxBackoff) {
		target, isKnown := o.sender.findTarget(ctx)
		if isObsolete() {
			return false
		}
		failure := ""
		if target.URL != "" {
			failure = o.sender.post(ctx, target, notification)
		}
		o.mutex.Lock()
		if isKnown && failure == "" {
			state.failingSince = time.Time{}
		} else if state.failingSince.IsZero() {
			state.failingSince = time.Now()
		}
		failingSince := state.failingSince
		o.mutex.Unlock()
		if failingSince.IsZero() {
			return true
		}
		if ctx.Err() == nil && o.env.Transport.Now().Sub(notification.Time) > o.findRetryAge(notification) && time.Since(failingSince) > minFailureDuration {
			if target.URL != "" {
				o.sender.discard(notification, failure)
			}
			return true
		}
		select {
		case <-time.After(backoff):
		case <-ctx.Done():
			return false
		}
	}
}
