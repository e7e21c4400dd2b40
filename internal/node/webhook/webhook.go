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
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/sobel-market/livedge/internal/node/service"
)

// SettingKey is the registry setting that holds the Target.
const SettingKey = "webhook"

const (
	requestTimeout = 5 * time.Second
	firstBackoff   = 500 * time.Millisecond
	maxBackoff     = 15 * time.Second
	// maxAge is how long a notification is retried.
	maxAge = 5 * time.Minute
)

// Target is where notifications go. An empty URL turns them off.
type Target struct {
	URL    string `json:"url"`
	Secret []byte `json:"secret"`
}

// Notification is the body of a request.
type Notification struct {
	// Type is channel.live, channel.reconnecting, channel.degraded or channel.ended.
	Type    string    `json:"type"`
	Channel string    `json:"channel"`
	Time    time.Time `json:"time"`
	// PartIndex orders the notifications of a channel, across origins.
	PartIndex uint64 `json:"part_index"`
}

// sender makes the HTTP requests of one node.
type sender struct {
	env     *service.Environment
	client  *http.Client
	results *prometheus.CounterVec
}

func newSender(env *service.Environment) *sender {
	s := &sender{
		env: env,
		client: &http.Client{Timeout: requestTimeout, CheckRedirect: func(*http.Request, []*http.Request) error {
			return http.ErrUseLastResponse
		}},
		results: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "livedge_webhooks_total", Help: "Webhook attempts and discarded notifications, by result.",
		}, []string{"result"}),
	}
	env.Metrics.MustRegister(s.results)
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
	sum := sha256.Sum256(fmt.Appendf(nil, "%s %s %d", n.Channel, n.Type, n.PartIndex))
	return fmt.Sprintf("msg_%x", sum[:16])
}

// deliver posts notification until the receiver accepts it, or at least once
// and until maxAge. It returns false if ctx ends or isSettled holds first.
func (s *sender) deliver(ctx context.Context, notification Notification, isSettled func() bool) bool {
	for backoff := firstBackoff; !isSettled(); backoff = min(2*backoff, maxBackoff) {
		// A node without a directory cannot tell whether there is a target.
		if !s.env.Directory.WaitUntil(ctx, func() bool { return s.env.Directory.Revision() > 0 }) {
			break
		}
		target := GetTarget(s.env)
		if target.URL == "" {
			return true
		}
		failure := s.post(ctx, target, notification)
		if failure == "" {
			s.results.WithLabelValues("delivered").Inc()
			return true
		}
		s.results.WithLabelValues("failed").Inc()
		if ctx.Err() == nil && s.env.Transport.Now().Sub(notification.Time) > maxAge {
			s.discard(notification, failure)
			return true
		}
		select {
		case <-time.After(backoff):
		case <-ctx.Done():
			return false
		}
	}
	return false
}

// post signs by the Standard Webhooks scheme. It describes a failure without
// quoting the URL, which may hold a credential.
func (s *sender) post(ctx context.Context, target Target, notification Notification) (failure string) {
	body, err := json.Marshal(notification)
	if err != nil {
		return err.Error()
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, target.URL, bytes.NewReader(body))
	if err != nil {
		return "the URL is invalid"
	}
	id, timestamp := notification.computeID(), strconv.FormatInt(s.env.Transport.Now().Unix(), 10)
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
