package ingest

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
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
	// methodExchangeViews takes a viewRequest from another member, and returns a showView for each of its channels that is watched.
	methodExchangeViews = "ingest.ExchangeShowViews"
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

type viewRequest struct {
	Channels []string `json:"channels,omitempty"`
	// Outages are those that the caller has yet to follow up.
	Outages []webhook.Notification `json:"outages,omitempty"`
}

// memberOutages is the last viewRequest.Outages of a member.
type memberOutages struct {
	outages    []webhook.Notification
	receivedAt time.Time
}

// AvailabilityMonitor runs on each registry member. The leader posts channel.unavailable for a show whose replicas
// have no quorum. It posts the show's state after the outage too, or the other members do if it falls silent.
type AvailabilityMonitor struct {
	env      *service.Environment
	isLeader func() bool
	poster   *webhook.Poster
	// checkedAt is the time of the last round.
	checkedAt time.Time
	// deliveries has, for each channel, a channel that is closed when its last notification is settled.
	deliveries map[string]chan struct{}
	// unsettled has each channel.unavailable that is not followed up yet. It is saved, so that the follow-up survives a restart.
	unsettled map[string]webhook.Notification
	isUnsaved bool

	mutex sync.Mutex // guards the fields below, and the values of shows
	shows map[string]*watchedShow
	// otherOutages is keyed by the name of the member.
	otherOutages map[string]memberOutages
}

// NewAvailabilityMonitor loads the outages that an earlier process has posted.
func NewAvailabilityMonitor(env *service.Environment, isLeader func() bool) *AvailabilityMonitor {
	m := &AvailabilityMonitor{
		env: env, isLeader: isLeader, poster: webhook.NewPoster(env), shows: map[string]*watchedShow{}, otherOutages: map[string]memberOutages{},
		deliveries: map[string]chan struct{}{}, unsettled: map[string]webhook.Notification{},
	}
	outages, err := statefile.Read[map[string]webhook.Notification](m.getPath())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		env.Logger.Warn("ignoring a damaged list of unavailable channels", "path", m.getPath(), "error", err)
	}
	for _, outage := range outages {
		m.adoptOutage(outage)
	}
	transport.Serve(env.Transport, methodExchangeViews, m.serveExchangeViews)
	return m
}

func (m *AvailabilityMonitor) getPath() string {
	return filepath.Join(m.env.Config.DataDirectory, outageFileName)
}

// getOrAddShow requires m.mutex, as does adoptOutage.
func (m *AvailabilityMonitor) getOrAddShow(channel string) *watchedShow {
	if m.shows[channel] == nil {
		m.shows[channel] = &watchedShow{}
	}
	return m.shows[channel]
}

// adoptOutage makes this member follow up an outage that another process has posted.
func (m *AvailabilityMonitor) adoptOutage(outage webhook.Notification) {
	if show := m.getOrAddShow(outage.Channel); show.outage == nil {
		show.view.Latest.merge(showReport{LastIndex: outage.PartIndex})
		show.outage, show.outageCount = &outage, outage.CauseTime
		m.unsettled[outage.Channel], m.isUnsaved = outage, true
	}
}

func (m *AvailabilityMonitor) serveExchangeViews(_ context.Context, from string, request viewRequest) (map[string]showView, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.otherOutages[from] = memberOutages{request.Outages, time.Now()}
	views := map[string]showView{}
	for _, channel := range request.Channels {
		if show := m.shows[channel]; show != nil {
			views[channel] = show.view
		}
	}
	return views, nil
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
		notifications := m.checkShows(ctx)
		// The other members learn of an outage before the receiver does.
		request := viewRequest{Outages: slices.Collect(maps.Values(m.unsettled))}
		announce := sync.OnceFunc(func() { m.exchangeViews(ctx, request) })
		for _, notification := range notifications {
			previous, done := m.deliveries[notification.Channel], make(chan struct{})
			m.deliveries[notification.Channel] = done
			workers.Go(func() {
				defer close(done)
				if announce(); previous != nil {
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
	request := viewRequest{Channels: m.listUnconfirmedShows(), Outages: slices.Collect(maps.Values(m.unsettled))}
	var views map[string][]showView
	var exchange sync.WaitGroup
	exchange.Go(func() { views = m.exchangeViews(ctx, request) })
	reports, earlierReleases := m.fetchReports(ctx, request.Channels)
	if exchange.Wait(); ctx.Err() != nil {
		return nil
	}
	round := availabilityRound{time.Now(), m.env.Transport.Now(), len(m.env.Directory.Members().WithRole(cluster.RoleRegistry)), m.isLeader()}
	// A member that was paused may have missed the answers.
	wasPaused := round.now.Sub(m.checkedAt) > unavailableDelay/2
	m.checkedAt = round.now
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.addShows(round.now, reports)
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
				show.availableAt = round.now
			}
		}
		show.observeReplicas(round.now, received, len(listVoters(record)))
		if notification, found := show.update(channel, round, views[channel]); found {
			if notifications = append(notifications, notification); show.outage != nil {
				m.env.Logger.Warn("channel is unavailable", "channel", channel, "answering_replicas", len(received))
				m.unsettled[channel], m.isUnsaved = notification, true
			}
		}
		if show.view.State == StateEnded {
			delete(m.shows, channel)
		}
	}
	return notifications
}

// listUnconfirmedShows returns the shows that were not available in the last round. For the others, the origin's report suffices.
func (m *AvailabilityMonitor) listUnconfirmedShows() (channels []string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for channel, show := range m.shows {
		if show.view.State == "" {
			channels = append(channels, channel)
		}
	}
	return channels
}

// addShows adds the shows of reports, and the outages of the members that have fallen silent. It requires m.mutex.
func (m *AvailabilityMonitor) addShows(now time.Time, reports map[string]map[string]showReport) {
	for _, reportsOfNode := range reports {
		for channel := range reportsOfNode {
			m.getOrAddShow(channel)
		}
	}
	for name, other := range m.otherOutages {
		if now.Sub(other.receivedAt) > unavailableDelay {
			delete(m.otherOutages, name)
			for _, outage := range other.outages {
				m.adoptOutage(outage)
			}
		}
	}
}

// callNodes calls method on each other node with role, and passes the results to handle, one at a time.
func callNodes[Request, Response any](
	ctx context.Context, env *service.Environment, role cluster.Role, method string, getRequest func(name string) Request, handle func(name string, response Response, err error),
) {
	ctx, cancel := context.WithTimeout(ctx, availabilityInterval)
	defer cancel()
	var mutex sync.Mutex
	var group sync.WaitGroup
	for _, node := range env.Directory.Members().WithRole(role) {
		if node.Name == env.Self.Name {
			continue
		}
		group.Go(func() {
			response, err := transport.Call[Request, Response](ctx, env.Transport, node.Name, method, getRequest(node.Name))
			mutex.Lock()
			defer mutex.Unlock()
			handle(node.Name, response, err)
		})
	}
	group.Wait()
}

// exchangeViews returns the views of the other members, by channel.
func (m *AvailabilityMonitor) exchangeViews(ctx context.Context, request viewRequest) map[string][]showView {
	views := map[string][]showView{}
	callNodes(ctx, m.env, cluster.RoleRegistry, methodExchangeViews, func(string) viewRequest { return request }, func(_ string, response map[string]showView, _ error) {
		for channel, view := range response {
			views[channel] = append(views[channel], view)
		}
	})
	return views
}

// fetchReports also asks each replica of channels for its report. It returns the reports by node and channel, and the nodes that lack the method.
func (m *AvailabilityMonitor) fetchReports(ctx context.Context, channels []string) (reports map[string]map[string]showReport, earlierReleases map[string]bool) {
	requests := map[string][]string{}
	for _, channel := range channels {
		for _, name := range listVoters(new(m.env.Directory.GetChannelRecord(channel))) {
			requests[name] = append(requests[name], channel)
		}
	}
	reports, earlierReleases = map[string]map[string]showReport{}, map[string]bool{}
	getRequest := func(name string) []string { return requests[name] }
	callNodes(ctx, m.env, cluster.RoleRegional, methodReportShows, getRequest, func(name string, response map[string]showReport, err error) {
		reports[name], earlierReleases[name] = response, err != nil && transport.IgnoreUnknownMethod(err) == nil
	})
	return reports, earlierReleases
}

// saveOutages forgets the outages that are over and whose notifications are settled, and saves the others.
func (m *AvailabilityMonitor) saveOutages() {
	maps.DeleteFunc(m.deliveries, func(_ string, done chan struct{}) bool { return isClosed(done) })
	m.mutex.Lock()
	for channel := range m.unsettled {
		if show := m.shows[channel]; (show == nil || show.outage == nil) && m.deliveries[channel] == nil {
			delete(m.unsettled, channel)
			m.isUnsaved = true
		}
	}
	if m.mutex.Unlock(); !m.isUnsaved {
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
