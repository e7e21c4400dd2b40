package launcher

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/sobel-market/livedge/internal/network/pki"
)

// httpClient ignores proxy variables and keeps enough connections for concurrent callers.
var httpClient = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 64, IdleConnTimeout: 5 * time.Second}}

// StatusError is a response whose status is not 2xx.
type StatusError struct {
	Request string
	Status  int
	Body    string
}

func (e *StatusError) Error() string {
	return fmt.Sprintf("%s: status %d: %s", e.Request, e.Status, e.Body)
}

// CallAPI sends request, unless it is nil, as JSON to path on the management
// API, and decodes the answer into response, unless it is nil.
func (d *Description) CallAPI(ctx context.Context, method, path string, request, response any) error {
	client, err := d.buildAPIClient()
	if err != nil {
		return err
	}
	return callJSON(ctx, client, method, d.APIURL+path, d.APIToken, request, response)
}

func (d *Description) buildAPIClient() (*http.Client, error) {
	if !strings.HasPrefix(d.APIURL, "https:") || d.CAFile == "" {
		return httpClient, nil
	}
	tlsConfig, err := d.LoadTLSConfig()
	return &http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig, DisableKeepAlives: true}}, err
}

// ChannelRequest is the body of POST /v1/channels. Only ID is required.
type ChannelRequest struct {
	ID        string `json:"id"`
	StreamKey string `json:"stream_key,omitempty"`
	Region    string `json:"region,omitempty"`
	// BudgetMilliseconds is 0 for the default.
	BudgetMilliseconds int64 `json:"budget_ms,omitempty"`
	// Release is "saved" or "immediate".
	Release string `json:"release,omitempty"`
	// Transcode is "auto", "always" or "off".
	Transcode string `json:"transcode,omitempty"`
}

// Channel is the answer of POST /v1/channels.
type Channel struct {
	ID        string   `json:"id"`
	StreamKey string   `json:"stream_key"`
	RTMPURLs  []string `json:"rtmp_urls"`
	SRTURLs   []string `json:"srt_urls"`
	WHIPURLs  []string `json:"whip_urls"`
	// PublishURL is the seller's page.
	PublishURL string `json:"publish_url"`
}

// CreateChannel creates a channel through the management API.
func (d *Description) CreateChannel(ctx context.Context, request ChannelRequest) (Channel, error) {
	var channel Channel
	err := d.CallAPI(ctx, http.MethodPost, "/v1/channels", request, &channel)
	return channel, err
}

// LoadTLSConfig returns a client configuration that trusts the cluster's listeners.
func (d *Description) LoadTLSConfig() (*tls.Config, error) {
	pool, err := pki.LoadPool(d.CAFile)
	return &tls.Config{RootCAs: pool}, err
}

// WaitUntilReady blocks until /readyz of the node called name succeeds.
func (d *Description) WaitUntilReady(ctx context.Context, name string) error {
	node, found := d.FindNode(name)
	if !found {
		return fmt.Errorf("node %q is not in the cluster", name)
	}
	return (&process{name: name, logFile: node.LogFile}).waitUntilReady(ctx, node.AdminURL+"/readyz")
}

func callJSON(ctx context.Context, client *http.Client, method, url, token string, request, response any) error {
	var body []byte
	if request != nil {
		var err error
		if body, err = json.Marshal(request); err != nil {
			return err
		}
	}
	httpRequest, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	httpRequest.Header.Set("Content-Type", "application/json")
	if token != "" {
		httpRequest.Header.Set("Authorization", "Bearer "+token)
	}
	httpResponse, err := client.Do(httpRequest)
	if err != nil {
		return err
	}
	defer httpResponse.Body.Close()
	if body, err = io.ReadAll(httpResponse.Body); err != nil {
		return fmt.Errorf("%s %s: %w", method, url, err)
	}
	if httpResponse.StatusCode/100 != 2 {
		return &StatusError{Request: method + " " + url, Status: httpResponse.StatusCode, Body: string(bytes.TrimSpace(body))}
	}
	if response == nil {
		return nil
	}
	return json.Unmarshal(body, response)
}
