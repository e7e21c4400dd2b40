package e2e

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/client"
	"github.com/sobel-market/livedge/internal/node/service/servicetest"
	"github.com/sobel-market/livedge/internal/testbed/emulator"
	"github.com/sobel-market/livedge/internal/testbed/host"
	"github.com/sobel-market/livedge/internal/testbed/knownbug"
)

// nginxMode is the way in which nginx forwards a viewer's TLS connection.
type nginxMode string

const (
	nginxHTTP1          nginxMode = "http1"
	nginxHTTP2          nginxMode = "http2"
	nginxWithoutUpgrade nginxMode = "http2 without Upgrade"
	nginxStream         nginxMode = "stream"

	nginxStreamModule = "/usr/lib/nginx/modules/ngx_stream_module.so"
)

func writeTestCertificate(t *testing.T, path string) {
	server := httptest.NewTLSServer(nil)
	server.Close()
	certificate := server.TLS.Certificates[0]
	key, err := x509.MarshalPKCS8PrivateKey(certificate.PrivateKey)
	require.NoError(t, err)
	content := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Certificate[0]})
	require.NoError(t, os.WriteFile(path, append(content, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...), 0o600))
}

// startShowBehindNginx returns the address of nginx in front of the only edge of a show with three renditions.
func startShowBehindNginx(t *testing.T, mode nginxMode) (address string) {
	nginx, directory := requireProgram(t, "nginx"), t.TempDir()
	if mode == nginxStream {
		if _, err := os.Stat(nginxStreamModule); err != nil && os.Getenv("CI") != "true" {
			t.Skipf("%s is not installed", nginxStreamModule)
		}
	}
	running, channel := startSingleSite(t)
	startHost(t, running, channel, func(options *host.Options) { options.Source.VideoBitrates = []int{1_500_000, 600_000, 300_000} })
	edge := running.InSite("west-1")[0]
	address = servicetest.ReserveAddress(t)

	const common = "daemon off; master_process off; pid nginx.pid; events {}"
	configuration := fmt.Sprintf("load_module %s; %s stream { server { listen %s; proxy_pass %s; } }", nginxStreamModule, common, address, strings.TrimPrefix(edge.HTTPSURL, "https://"))
	if mode != nginxStream {
		protocol, upgrade := "http2", "proxy_set_header Upgrade $http_upgrade; proxy_set_header Connection upgrade;"
		if mode == nginxHTTP1 {
			protocol = ""
		}
		if mode == nginxWithoutUpgrade {
			upgrade = ""
		}
		writeTestCertificate(t, filepath.Join(directory, "proxy.pem"))
		configuration = fmt.Sprintf(`%s http {
			access_log off; ssl_certificate proxy.pem; ssl_certificate_key proxy.pem; ssl_buffer_size 1200;
			client_body_temp_path body; proxy_temp_path proxy; fastcgi_temp_path fastcgi; uwsgi_temp_path uwsgi; scgi_temp_path scgi;
			server { listen %s ssl %s; location / { proxy_pass %s; proxy_http_version 1.1; %s } }
		}`, common, address, protocol, edge.HTTPURL, upgrade)
	}
	require.NoError(t, os.WriteFile(filepath.Join(directory, "nginx.conf"), []byte(configuration), 0o600))
	server := exec.CommandContext(t.Context(), nginx, "-p", directory, "-c", "nginx.conf", "-e", "error.log")
	require.NoError(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() }) // It is killed.
	waitUntil(t, 30*time.Second, func() error {
		conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", address)
		if err == nil {
			err = conn.Close()
		}
		return err
	})
	return address
}

// newFallingLink returns a last mile of 8 Mbit/s, and a function that slows it to 200 kbit/s.
func newFallingLink() (lastMile *emulator.LastMile, slowDown func()) {
	conditions := emulator.Conditions{Delay: emulator.Duration(10 * time.Millisecond), Mbps: 8}
	lastMile = emulator.NewLastMile(emulator.Profile{Conditions: conditions})
	conditions.Mbps = 0.2
	return lastMile, func() { lastMile.SetProfile(emulator.Profile{Conditions: conditions}) }
}

// measureViewerSilence returns the longest silence of a Go viewer whose link falls for duration, once it plays video.
func measureViewerSilence(t *testing.T, address string, protocol client.Protocol, duration time.Duration) (longest time.Duration) {
	lastMile, slowDown := newFallingLink()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var audioEnd time.Time
	isSlow := false
	viewer, err := client.NewViewer(client.ViewerOptions{
		EdgeURLs: []string{"https://" + address}, Channel: "show", Protocol: protocol, Dial: lastMile.DialContext,
		TLSConfig: &tls.Config{InsecureSkipVerify: true},
		Trace: client.ViewerTrace{OnPlayed: func(span client.ViewerPlayed) {
			switch {
			case span.Track.IsVideo() && !isSlow && span.MediaEnd > 3*time.Second:
				isSlow = true
				slowDown()
				time.AfterFunc(duration, cancel)
			case span.Track == client.TrackAudio:
				if isSlow {
					longest = max(longest, span.Start.Sub(audioEnd))
				}
				audioEnd = span.End
			}
		}},
	})
	if assert.NoError(t, err) {
		assert.NoError(t, viewer.Run(ctx))
	}
	assert.True(t, isSlow, "the viewer has played video")
	return max(longest, time.Since(audioEnd))
}

// measurePageSilence is measureViewerSilence for the watch page, in ms.
func measurePageSilence(t *testing.T, address, query string, duration time.Duration) float64 {
	lastMile, slowDown := newFallingLink()
	forwarded, _ := startForwarder(t, address, lastMile.DialContext)
	tab := startBrowser(t, chromedp.IgnoreCertErrors)
	tab.openWatchPage("https://"+forwarded, query)
	slowDown()
	recording := tab.observe(duration)
	t.Logf("silences %.0f ms; %v", recording.Silences, recording.States)
	return recording.findLongestSilence()
}

func TestPlayersKeepAudioBehindNginxWhenTheirLinksSlow(t *testing.T) {
	duration := chooseLength(8*time.Second, 40*time.Second)
	for _, mode := range []nginxMode{nginxHTTP1, nginxHTTP2, nginxStream} {
		t.Run(string(mode), func(t *testing.T) {
			address := startShowBehindNginx(t, mode)
			results := map[client.Protocol]chan time.Duration{client.ProtocolPush: make(chan time.Duration, 1), client.ProtocolHLS: make(chan time.Duration, 1)}
			for protocol, result := range results {
				go func() { result <- measureViewerSilence(t, address, protocol, duration) }()
			}
			for protocol, result := range results {
				silence := <-result
				t.Logf("Go viewer with protocol %v: silence %s", protocol, silence)
				assert.Less(t, silence, 2*time.Second, "Go viewer with protocol %v", protocol)
			}
			assert.Less(t, measurePageSilence(t, address, "", duration), 2000.0, "browser player")
		})
	}
}

// Without a WebSocket, cancelled video stays in the page's connection. The player's retries must not keep that full.
func TestPlayerRegainsAudioBehindNginxWithoutWebSockets(t *testing.T) {
	assert.Less(t, measurePageSilence(t, startShowBehindNginx(t, nginxWithoutUpgrade), "", 15*time.Second), 10_000.0)
}

func TestPlayerOnAnotherOriginKeepsAudioBehindNginxWithoutWebSockets(t *testing.T) {
	knownbug.ExpectFailure(t, "LIVE-5", func(t *testing.T) {
		lastMile, slowDown := newFallingLink()
		address := startShowBehindNginx(t, nginxWithoutUpgrade)
		forwarded, _ := startForwarder(t, address, lastMile.DialContext)
		tab := startBrowser(t, chromedp.IgnoreCertErrors)
		tab.playOnAnotherOrigin("https://"+address, "https://"+forwarded)
		slowDown()
		assert.Less(t, tab.observe(8*time.Second).findLongestSilence(), 2000.0)
	})
}
