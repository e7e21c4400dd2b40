package ingest

import (
	"context"
	"sync"
	"time"

	"github.com/sobel-market/livedge/internal/ingest/browser"
	"github.com/sobel-market/livedge/internal/node/controller"
	"github.com/sobel-market/livedge/internal/node/service"
)

const (
	// maxStatusWait is how long the origin delays a status that has no new event.
	maxStatusWait = 2 * time.Second
	// activityInterval is the time between two queries of the controllers, for all sellers of a node together.
	activityInterval = 2 * time.Second
	// maxActivityAge is the age from which a viewer count is unknown.
	maxActivityAge = 10 * time.Second
)

// sellerStatus answers the status requests of a node's sellers.
type sellerStatus struct {
	*Service
	activity activityCache
}

func (s *sellerStatus) getStatus(ctx context.Context, request browser.StatusRequest) (status browser.Status, err error) {
	if err := s.confirmStreamKey(ctx, request.Channel, request.StreamKey); err != nil {
		return status, err
	}
	origin := s.env.Self.Name
	for deadline := time.Now().Add(maxStatusWait); ctx.Err() == nil; time.Sleep(tickInterval) {
		var known knownEvents
		if !s.withShow(request.Channel, func(show *show) {
			status.State, known = string(show.findState()), show.findKnownEvents(request.AfterSequence)
		}) {
			show, err := GetShowStatus(ctx, s.env, request.Channel)
			if err != nil {
				return status, err
			}
			status.State, origin = string(show.State), show.Origin
			break
		}
		if status.Events, err = s.listStatusEvents(known, request); err != nil {
			return status, err
		}
		if !request.Waits || len(status.Events) > 0 || time.Now().After(deadline) {
			break
		}
	}
	// The key may have been withdrawn during the wait.
	record, _ := s.env.Directory.FindChannel(request.Channel)
	if err := checkStreamKey(record, request.StreamKey); err != nil {
		return browser.Status{}, err
	}
	if activity, found := s.activity.findActivity(s.env); found && len(activity.UnknownRegions) < len(s.env.Directory.Members().Regions()) {
		playback := activity.DescribeChannel(record).Playback
		status.ViewerCount, status.HasAllViewers = new(playback.CountViewers()), len(activity.UnknownRegions) == 0
	}
	status.SocketURLs = listSocketURLs(s.env.Directory.Members(), s.listPublishURLs(request.Channel, origin))
	return status, nil
}

// activityCache holds the controllers' latest answer, so that no status waits for one.
type activityCache struct {
	mutex    sync.Mutex // guards the fields below
	activity controller.Activity
	// queriedAt is when the latest query started, and answeredAt when activity arrived.
	queriedAt, answeredAt time.Time
}

// findActivity also starts a query if the last one is older than activityInterval.
func (c *activityCache) findActivity(env *service.Environment) (controller.Activity, bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if time.Since(c.queriedAt) > activityInterval {
		c.queriedAt = time.Now()
		go func() {
			activity := controller.GetActivity(context.Background(), env)
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.activity, c.answeredAt = activity, time.Now()
		}()
	}
	return c.activity, time.Since(c.answeredAt) < maxActivityAge
}
