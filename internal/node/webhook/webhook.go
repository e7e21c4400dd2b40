// Package webhook posts signed notifications of show events to the operator's server.
package webhook

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/node/registry"
	"github.com/sobel-market/livedge/internal/node/service"
)

// SettingKey is the registry setting that holds the Target.
const SettingKey = cluster.WebhookSettingKey

const (
	requestTimeout = 5 * time.Second
	firstBackoff   = 500 * time.Millisecond
	maxBackoff     = 15 * time.Second
	// MaxAge is the age up to which a change is recovered from saved parts, or delays a drain.
	MaxAge = 5 * time.Minute
	// maxRetryAge is how long a notification is retried.
	maxRetryAge = 24 * time.Hour
	// refreshTimeout bounds a read of the registry, and refreshRetryDelay is the time from a failed one to the next.
	refreshTimeout    = 3 * time.Second
	refreshRetryDelay = 10 * time.Second
)

// Target is where notifications go. An empty URL turns them off.
type Target struct {
	URL    string `json:"url"`
	Secret []byte `json:"secret"`
}

// Notification is the body of a request.
type Notification struct {
	// Type is channel.live, channel.reconnecting, channel.degraded, channel.ended, channel.unavailable or show.archived.
	Type    string    `json:"type"`
	Channel string    `json:"channel"`
	Time    time.Time `json:"time"`
	// PartIndex orders the notifications of a channel, across origins.
	PartIndex uint64 `json:"part_index"`
	// Cause is set for channel.degraded.
	Cause string `json:"cause,omitempty"`
	// ShowID, ArchiveURL and GapCount are set for show.archived.
	ShowID     string `json:"show_id,omitempty"`
	ArchiveURL string `json:"archive_url,omitempty"`
	GapCount   *int   `json:"gap_count,omitempty"`
	// CauseTime, in Unix microseconds, distinguishes the changes that a restore gives one
	// PartIndex. It is the same on every node, is not in the body, and is 0 from earlier releases.
	CauseTime int64 `json:"cause_time,omitempty"`
}

// sender makes the HTTP requests of one node.
type sender struct {
	env      *service.Environment
	client   *http.Client
	results  *prometheus.CounterVec
	registry *registry.Client

	refreshMutex sync.Mutex // guards the start and the result of the last read of the registry
	refreshedAt  time.Time
	refreshErr   error
}

func newSender(env *service.Environment) *sender {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	// A request's timeout leaves an HTTP/2 connection open, so without pings every retry would use one that is dead.
	transport.HTTP2 = &http.HTTP2Config{SendPingTimeout: requestTimeout, PingTimeout: requestTimeout}
	s := &sender{
		env: env, registry: registry.NewClient(env),
		client: &http.Client{Transport: transport, Timeout: requestTimeout, CheckRedirect: func(*http.Request, []*http.Request) error {
			return http.ErrUseLastResponse
		}},
		results: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "livedge_webhooks_total", Help: "Webhook attempts and discarded notifications, by result.",
		}, []string{"result"}),
	}
	// A node's Outbox and Poster share the metric.
	if registered, exists := errors.AsType[prometheus.AlreadyRegisteredError](env.Metrics.Register(s.results)); exists {
		s.results = registered.ExistingCollector.(*prometheus.CounterVec)
	}
	s.results.WithLabelValues("discarded") // An alert on its increase needs the initial 0.
	return s
}

// GetTarget returns the target in the node's directory.
func GetTarget(env *service.Environment) (target Target) {
	_ = json.Unmarshal(env.Directory.FindSetting(SettingKey).Value, &target) // An unset value is no target.
	return target
}

// computeID returns the same Webhook-Id on every node.
func (n Notification) computeID() string {
	content := fmt.Appendf(nil, "%s %s %d", n.Channel, n.Type, n.PartIndex)
	if n.CauseTime != 0 {
		content = fmt.Appendf(content, " %d", n.CauseTime)
	}
	sum := sha256.Sum256(content)
	return fmt.Sprintf("msg_%x", sum[:16])
}

// findTarget returns the target that the registry has, or else the one in the directory.
// isKnown is false if the directory has none and the registry cannot confirm that.
func (s *sender) findTarget(ctx context.Context) (target Target, isKnown bool) {
	calledAt := time.Now()
	s.refreshMutex.Lock()
	defer s.refreshMutex.Unlock()
	// One read serves every call from before its start.
	if s.refreshedAt.Before(calledAt) && (s.refreshErr == nil || time.Since(s.refreshedAt) > refreshRetryDelay) {
		ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
		defer cancel()
		s.refreshedAt = time.Now()
		_, s.refreshErr = s.registry.GetRevision(ctx)
	}
	target = GetTarget(s.env)
	return target, target.URL != "" || s.refreshErr == nil
}

// post signs by the Standard Webhooks scheme. It describes a failure without
// quoting the URL, which may hold a credential.
func (s *sender) post(ctx context.Context, target Target, notification Notification) (failure string) {
	defer func() {
		if failure == "" {
			s.results.WithLabelValues("delivered").Inc()
		} else {
			s.results.WithLabelValues("failed").Inc()
		}
	}()
	id, timestamp := notification.computeID(), strconv.FormatInt(s.env.Transport.Now().Unix(), 10)
	notification.CauseTime = 0
	body, err := json.Marshal(notification)
	if err != nil {
		return err.Error()
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, target.URL, bytes.NewReader(body))
	if err != nil {
		return "the URL is invalid"
	}
	signature := hmac.New(sha256.New, target.Secret)
	fmt.Fprintf(signature, "%s.%s.%s", id, timestamp, body)
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("Webhook-Id", id)
	request.Header.Set("Webhook-Timestamp", timestamp)
	request.Header.Set("Webhook-Signature", "v1,"+base64.StdEncoding.EncodeToString(signature.Sum(nil)))
	response, err := s.client.Do(request)
	if err != nil {
		return errors.Unwrap(err).Error()
	}
	defer response.Body.Close()
	if response.StatusCode/100 != 2 {
		return "status " + strconv.Itoa(response.StatusCode)
	}
	return ""
}

func (s *sender) discard(notification Notification, cause string) {
	s.results.WithLabelValues("discarded").Inc()
	s.env.Logger.Warn("webhook notification discarded", "channel", notification.Channel, "type", notification.Type, "cause", cause)
}
