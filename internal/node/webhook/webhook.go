// Package webhook posts signed notifications of show events to the operator's server.
package webhook

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/sobel-market/livedge/internal/node/service"
)

// SettingKey is the registry setting that holds the Target.
const SettingKey = "webhook"

const (
	// A channel's notifications go through one queue, which keeps them in order.
	queueCount     = 8
	queueLength    = 1024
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

// Sender delivers the notifications of one node.
type Sender struct {
	env     *service.Environment
	client  *http.Client
	queues  [queueCount]chan Notification
	results *prometheus.CounterVec
}

// New returns a Sender whose queues are empty.
func New(env *service.Environment) *Sender {
	s := &Sender{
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
	for index := range s.queues {
		s.queues[index] = make(chan Notification, queueLength)
	}
	return s
}

// GetTarget returns the target in the node's directory.
func GetTarget(env *service.Environment) (target Target) {
	_ = json.Unmarshal(env.Directory.FindSetting(SettingKey).Value, &target) // An unset value is no target.
	return target
}

// Send queues notification and never blocks.
func (s *Sender) Send(notification Notification) {
	select {
	case s.queues[xxhash.Sum64String(notification.Channel)%queueCount] <- notification:
	default:
		s.discard(notification, "the queue is full")
	}
}

// Run delivers notifications until ctx ends.
func (s *Sender) Run(ctx context.Context) error {
	var group sync.WaitGroup
	for _, queue := range s.queues {
		group.Go(func() {
			for {
				select {
				case notification := <-queue:
					s.deliver(ctx, notification)
				case <-ctx.Done():
					return
				}
			}
		})
	}
	group.Wait()
	return nil
}

func (s *Sender) deliver(ctx context.Context, notification Notification) {
	id := "msg_" + rand.Text()
	for backoff := firstBackoff; ; backoff = min(2*backoff, maxBackoff) {
		target := GetTarget(s.env)
		if target.URL == "" {
			return
		}
		failure := s.post(ctx, target, id, notification)
		if failure == "" {
			s.results.WithLabelValues("delivered").Inc()
			return
		}
		s.results.WithLabelValues("failed").Inc()
		if s.env.Transport.Now().Sub(notification.Time) > maxAge {
			s.discard(notification, failure)
			return
		}
		select {
		case <-time.After(backoff):
		case <-ctx.Done():
			return
		}
	}
}

// post signs by the Standard Webhooks scheme. It describes a failure without
// quoting the URL, which may hold a credential.
func (s *Sender) post(ctx context.Context, target Target, id string, notification Notification) (failure string) {
	body, err := json.Marshal(notification)
	if err != nil {
		return err.Error()
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, target.URL, bytes.NewReader(body))
	if err != nil {
		return "the URL is invalid"
	}
	timestamp := strconv.FormatInt(s.env.Transport.Now().Unix(), 10)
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

func (s *Sender) discard(notification Notification, cause string) {
	s.results.WithLabelValues("discarded").Inc()
	s.env.Logger.Warn("webhook notification discarded", "channel", notification.Channel, "type", notification.Type, "cause", cause)
}
