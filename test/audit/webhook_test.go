package audit

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// notification is the body of a webhook.
type notification struct {
	Type, Channel string
	PartIndex     uint64 `json:"part_index"`
	arrivalTime   time.Time
}

// webhookReceiver rejects a fifth of the requests, and keeps the others.
type webhookReceiver struct {
	record *record

	mutex sync.Mutex // guards the fields below
	key   []byte
	// accepted has each channel's notifications by their IDs.
	accepted map[string]map[string]notification
}

func startWebhookReceiver(t *testing.T, running *cluster, history *record) *webhookReceiver {
	receiver := &webhookReceiver{record: history, accepted: map[string]map[string]notification{}}
	server := httptest.NewServer(receiver)
	t.Cleanup(server.Close)
	receiver.mutex.Lock()
	defer receiver.mutex.Unlock()
	receiver.key = setWebhook(t, running, server.URL)
	return receiver
}

// setWebhook returns the signing key.
func setWebhook(t *testing.T, running *cluster, url string) []byte {
	var created struct{ Secret string }
	require.NoError(t, json.Unmarshal(running.requireAPI(t, http.MethodPut, "/v1/webhook", fmt.Sprintf(`{"url": %q}`, url)).body, &created))
	key, err := base64.StdEncoding.DecodeString(strings.TrimPrefix(created.Secret, "whsec_"))
	require.NoError(t, err)
	return key
}

func computeSignature(key []byte, header http.Header, body []byte) string {
	signer := hmac.New(sha256.New, key)
	fmt.Fprintf(signer, "%s.%s.%s", header.Get("Webhook-Id"), header.Get("Webhook-Timestamp"), body)
	return "v1," + base64.StdEncoding.EncodeToString(signer.Sum(nil))
}

func (r *webhookReceiver) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	body, err := io.ReadAll(request.Body)
	if err != nil || rand.IntN(5) == 0 {
		writer.WriteHeader(http.StatusInternalServerError)
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	id, received := request.Header.Get("Webhook-Id"), notification{arrivalTime: time.Now()}
	r.record.check("a webhook is signed", json.Unmarshal(body, &received) == nil && request.Header.Get("Webhook-Signature") == computeSignature(r.key, request.Header, body), "%s", body)
	r.record.checkConstant("a webhook ID names one change", id, fmt.Sprint(received.Channel, " ", received.Type, " ", received.PartIndex))
	if r.accepted[received.Channel] == nil {
		r.accepted[received.Channel] = map[string]notification{}
	}
	if _, isRepeated := r.accepted[received.Channel][id]; !isRepeated {
		r.accepted[received.Channel][id] = received
	}
}

// listNotifications returns those of a channel in the order of part_index.
func (r *webhookReceiver) listNotifications(channelID string) (ordered []notification) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, received := range r.accepted[channelID] {
		ordered = append(ordered, received)
	}
	slices.SortFunc(ordered, func(a, b notification) int {
		return cmp.Or(cmp.Compare(a.PartIndex, b.PartIndex), a.arrivalTime.Compare(b.arrivalTime))
	})
	return ordered
}

// checkShows requires that each native show is reported as live, and as ended only by its last notification, after endTime.
func (r *webhookReceiver) checkShows(t *testing.T, shows []*show, endTime time.Time) {
	for _, live := range shows {
		if !live.isNative() {
			continue
		}
		var types []string
		waitUntil(t, func() error {
			types = nil
			for _, received := range r.listNotifications(live.ID) {
				types = append(types, received.Type)
				r.record.check("a show that runs is not reported as ended", received.Type != "channel.ended" || received.arrivalTime.After(endTime) || !live.isLive(endTime), "%+v", received)
			}
			if !slices.Contains(types, "channel.live") || types[len(types)-1] != "channel.ended" {
				return fmt.Errorf("the webhooks of %s are %v", live.ID, r.listNotifications(live.ID))
			}
			return nil
		})
	}
}
