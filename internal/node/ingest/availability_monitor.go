package ingest

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"path/filepath"
	"sync"
	"time"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/plan"
	"github.com/sobel-market/livedge/internal/network/transport"
	"github.com/sobel-market/livedge/internal/node/service"
	"github.com/sobel-market/livedge/internal/node/statefile"
	"github.com/sobel-market/livedge/internal/node/webhook"
	"github.com/sobel-market/livedge/internal/system/periodic"
)

const (
	// methodReportShows takes a list of channels, and returns a showReport by channel: for those, and
	// for each unfinished show that has its origin on the node or has none.
	methodReportShows = "ingest.ReportShows"
	// availabilityInterval separates two rounds of those calls, and is their timeout.
	availabilityInterval = time.Second
	outageFileName       = "outages.v1.json.gz"
)

func (s *Service) serveReportShows(_ context.Context, _ string, channels []string) (map[string]showReport, error) {
	if unfinished := s.unfinishedShows.Load(); unfinished != nil {
		for channel, state := range *unfinished {
			if origin, _ := s.replicas.FindOrigin(channel); state == plan.ShowInterrupted || origin == s.env.Self.Name {
				channels = append(channels, channel)
			}
		}
	}
	reports := map[string]showReport{}
	for _, channel := range channels {
		log := s.replicas.GetLogStatus(channel)
		report := showReport{State: s.findStateWithoutOrigin(channel, log)}
		if log.Last != nil {
			report.LastIndex = log.Last.Index
		}
		if latest, found := s.outbox.FindLatest(channel); found {
			report.NotifiedState, report.NotifiedIndex, report.NotifiedCause = getNotifiedState(latest), latest.PartIndex, latest.Cause
		}
		reports[channel] = report
	}
	return reports, nil
}

// AvailabilityMonitor runs on each registry member. The leader posts channel.unavailable for a show whose
// replicas have no quorum, and the member that has posted it posts the show's state after the outage.
type AvailabilityMonitor struct {
	env      *service.Environment
	isLeader func() bool
	poster   *webhook.Poster
	shows    map[string]*watchedShow
	// checkedAt is the time of the last round, and wasLeader the result of isLeader in it.
	checkedAt time.Time
	wasLeader bool
	// deliveries has, for each channel, a channel that is closed when its last notification is settled.
	deliveries map[string]chan struct{}
	// unsettled has each channel.unavailable that is not followed up yet. It is saved, so that the follow-up survives a restart.
	unsettled map[string]webhook.Notification
	isUnsaved bool
}

// NewAvailabilityMonitor loads the outages that an earlier process has posted.
func NewAvailabilityMonitor(env *service.Environment, isLeader func() bool) *AvailabilityMonitor {
	m := &AvailabilityMonitor{
		env: env, isLeader: isLeader, poster: webhook.NewPoster(env), shows: map[string]*watchedShow{},
		deliveries: map[string]chan struct{}{}, unsettled: map[string]webhook.Notification{},
	}
	outages, err := statefile.Read[map[string]webhook.Notification](m.getPath())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		env.Logger.Warn("ignoring a damaged list of unavailable channels", "path", m.getPath(), "error", err)
	}
	for channel, outage := range outages {
		m.unsettled[channel] = outage
		m.shows[channel] = &watchedShow{latest: showReport{LastIndex: outage.PartIndex}, outage: &outage, outageCount: outage.CauseTime}
	}
	return m
}

func (m *AvailabilityMonitor) getPath() string {
	return filepath.Join(m.env.Config.DataDirectory, outageFileName)
}

// Run watches the shows until ctx ends. It calls no node unless a webhook is set.
func (m *AvailabilityMonitor) Run(ctx context.Context) error {
	var workers sync.WaitGroup
	defer workers.Wait()
	periodic.Run(ctx, availabilityInterval, func() {
		if webhook.GetTarget(m.env).URL == "" {
			return
		}
		defer m.saveOutages()
		for _, notification := range m.checkShows(ctx) {
			previous, done := m.deliveries[notification.Channel], make(chan struct{})
			m.deliveries[notification.Channel] = done
			workers.Go(func() {
				defer close(done)
				if previous != nil {
					<-previous
				}
				m.poster.Deliver(ctx, notification)
			})
		}
	})
	return nil
}

// checkShows runs one round, and returns the notifications to post.
func (m *AvailabilityMonitor) checkShows(ctx context.Context) (notifications []webhook.Notification) {
	reports, earlierReleases := m.fetchReports(ctx)
	if ctx.Err() != nil {
		return nil
	}
	// A member that was paused, or was cut off from the others, may have missed the answers.
	now, isLeader := time.Now(), m.isLeader()
	wasPaused, mayPost := now.Sub(m.checkedAt) > unavailableDelay/2, isLeader && m.wasLeader
	m.checkedAt, m.wasLeader = now, isLeader
	for channel, show := range m.shows {
		record, found := m.env.Directory.FindChannel(channel)
		if !found {
			delete(m.shows, channel)
			continue
		}
		var received []showReport
		for _, name := range listVoters(record) {
			if report, found := reports[name][channel]; found {
				received = append(received, report)
			}
			if wasPaused || earlierReleases[name] {
				show.availableAt = now
			}
		}
		state := show.observe(now, received, len(listVoters(record)))
		if notification, found := show.update(channel, now, m.env.Transport.Now(), state, mayPost); found {
			if notifications = append(notifications, notification); show.outage != nil {
				m.env.Logger.Warn("channel is unavailable", "channel", channel, "answering_replicas", len(received))
				m.unsettled[channel], m.isUnsaved = notification, true
			}
		}
		if state == StateEnded {
			delete(m.shows, channel)
		}
	}
	return notifications
}

// fetchReports returns the reports by node and channel, and the nodes that lack the method. It adds each new show to m.shows.
func (m *AvailabilityMonitor) fetchReports(ctx context.Context) (reports map[string]map[string]showReport, earlierReleases map[string]bool) {
	ctx, cancel := context.WithTimeout(ctx, availabilityInterval)
	defer cancel()
	// An origin's report suffices for a show that was available in the last round.
	requests := map[string][]string{}
	for channel, show := range m.shows {
		if show.outage != nil || show.availableAt.Before(m.checkedAt) {
			for _, name := range listVoters(new(m.env.Directory.GetChannelRecord(channel))) {
				requests[name] = append(requests[name], channel)
			}
		}
	}
	reports, earlierReleases = map[string]map[string]showReport{}, map[string]bool{}
	var mutex sync.Mutex
	var group sync.WaitGroup
	for _, node := range m.env.Directory.Members().WithRole(cluster.RoleRegional) {
		group.Go(func() {
			response, err := transport.Call[[]string, map[string]showReport](ctx, m.env.Transport, node.Name, methodReportShows, requests[node.Name])
			mutex.Lock()
			defer mutex.Unlock()
			reports[node.Name], earlierReleases[node.Name] = response, err != nil && transport.IgnoreUnknownMethod(err) == nil
			for channel := range response {
				if m.shows[channel] == nil {
					m.shows[channel] = &watchedShow{}
				}
			}
		})
	}
	group.Wait()
	return reports, earlierReleases
}

// saveOutages forgets the outages that are over and whose notifications are settled, and saves the others.
func (m *AvailabilityMonitor) saveOutages() {
	maps.DeleteFunc(m.deliveries, func(_ string, done chan struct{}) bool { return isClosed(done) })
	for channel := range m.unsettled {
		if show := m.shows[channel]; (show == nil || show.outage == nil) && m.deliveries[channel] == nil {
			delete(m.unsettled, channel)
			m.isUnsaved = true
		}
	}
	if !m.isUnsaved {
		return
	}
	err := statefile.Write(m.getPath(), m.unsettled)
	if m.isUnsaved = err != nil; m.isUnsaved {
		m.env.Logger.Warn("cannot save the list of unavailable channels", "error", err)
	}
}

func isClosed(done <-chan struct{}) bool {
	select {
	case <-done:
		return true
	default:
		return false
	}
}
