package audit

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// progressTimeout bounds a wait whose length depends on the machine's speed.
const progressTimeout = 2 * time.Minute

var crashPattern = regexp.MustCompile(`(?ms)^(panic: |fatal error: |WARNING: DATA RACE).*`)

const topologyText = `regions: [{name: east, nodes: %[2]d}, {name: west, nodes: %[2]d}, {name: north, nodes: %[2]d}%[1]s]
round_trips:
  - {from: east, to: west, ms: 60}
  - {from: east, to: north, ms: 30}
  - {from: west, to: north, ms: 110}
sites:
  - {name: east-1, region: east, nodes: %[2]d}
  - {name: west-1, region: west, nodes: %[2]d}
  - {name: north-1, region: north, nodes: %[2]d}
%[3]s`

// node is an element of cluster.json.
type node struct {
	Name, Role, Region, Site string
	DataDirectory            string `json:"data_dir"`
	LogFile                  string `json:"log_file"`
	PublishURL               string `json:"publish_url"`
	APIURL                   string `json:"api_url"`
	AdminURL                 string `json:"admin_url"`
	MetricsURL               string `json:"metrics_url"`
	HTTPURL                  string `json:"http_url"`
	HTTPSURL                 string `json:"https_url"`
}

// cluster is a running cluster, as cluster.json describes it.
type cluster struct {
	APIURL   string `json:"api_url"`
	APIToken string `json:"api_token"`
	CAFile   string `json:"ca_file"`
	// ProxyAddress is the link emulator's SOCKS5 listener, if there is one.
	ProxyAddress string `json:"proxy_address"`
	Nodes        []node

	binary, stateDirectory string
	authorities            *x509.CertPool
	client                 *http.Client
	// launcher is the process of "livedge up".
	launcher *exec.Cmd
}

// startCluster runs "livedge up" until the test ends. extraSites continues the topology's list of sites.
func startCluster(t *testing.T, extraSites string) *cluster {
	if testing.Short() {
		t.Skip("-short excludes tests that run the binary")
	}
	directory, binary := t.TempDir(), *binaryFlag
	if binary == "" {
		binary = filepath.Join(directory, "livedge")
		output, err := exec.Command("go", "build", "-o", binary, "../../cmd/livedge").CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	topology := fmt.Appendf(nil, topologyText, map[bool]string{true: ", {name: south}"}[*spareRegionFlag], *nodesFlag, extraSites)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "topology.yaml"), topology, 0o600))
	running := &cluster{binary: binary, stateDirectory: filepath.Join(directory, "state")}
	t.Cleanup(func() {
		running.stopLauncher(t)
		running.checkLogs(t)
		if t.Failed() {
			running.keepLogs(t)
		}
	})
	running.startLauncher(t, running.installBinary(t, cmp.Or(*releaseFlag, binary)))
	running.readDescription(t, filepath.Join(running.stateDirectory, "cluster.json"))
	return running
}

// installBinary puts binary at the path from which the launcher starts nodes, and returns that path.
func (c *cluster) installBinary(t *testing.T, binary string) string {
	path := filepath.Join(c.stateDirectory, "..", "installed-livedge")
	content, err := os.ReadFile(binary)
	require.NoError(t, err)
	// A running executable cannot be overwritten.
	require.NoError(t, errors.Join(os.WriteFile(path+".new", content, 0o700), os.Rename(path+".new", path)))
	return path
}

// checkLogs finds a crash that a fault's restart has hidden, and a data race if -binary has the race detector.
func (c *cluster) checkLogs(t *testing.T) {
	for _, member := range c.Nodes {
		content, _ := os.ReadFile(member.LogFile)
		if report := crashPattern.Find(content); report != nil {
			t.Errorf("%s has logged:\n%.3000s", member.Name, report)
		}
	}
}

// keepLogs copies the nodes' logs to -logs, or without that flag prints the end of each.
func (c *cluster) keepLogs(t *testing.T) {
	const printedBytes = 2000
	for _, member := range c.Nodes {
		if content, _ := os.ReadFile(member.LogFile); *logsFlag == "" {
			t.Logf("the log of %s ends with:\n%s", member.Name, content[max(0, len(content)-printedBytes):])
		} else {
			require.NoError(t, os.WriteFile(filepath.Join(*logsFlag, member.Name+".log"), content, 0o600))
		}
	}
}

// startLauncher runs "livedge up" of binary, and returns once the cluster is ready. A later start keeps the addresses.
func (c *cluster) startLauncher(t *testing.T, binary string) {
	c.launcher = exec.Command(binary, "up", "--no-demo", "--topology", filepath.Join(c.stateDirectory, "..", "topology.yaml"), "--state-dir", c.stateDirectory)
	c.launcher.Stderr = os.Stderr
	require.NoError(t, c.launcher.Start())
	waitUntil(t, func() error { _, err := os.Stat(filepath.Join(c.stateDirectory, "cluster.json")); return err })
}

func (c *cluster) stopLauncher(t *testing.T) {
	require.NoError(t, c.launcher.Process.Signal(syscall.SIGINT))
	require.NoError(t, c.launcher.Wait())
}

func (c *cluster) readDescription(t *testing.T, descriptionFile string) {
	content, err := os.ReadFile(descriptionFile)
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(content, c))
	if !filepath.IsAbs(c.CAFile) {
		c.CAFile = filepath.Join(filepath.Dir(descriptionFile), c.CAFile)
	}
	content, err = os.ReadFile(c.CAFile)
	require.NoError(t, err)
	c.authorities = x509.NewCertPool()
	require.True(t, c.authorities.AppendCertsFromPEM(content))
	c.client = c.newHTTPClient()
}

// newHTTPClient returns a client with its own connections, which uses HTTP/2 over TLS.
func (c *cluster) newHTTPClient() *http.Client {
	return &http.Client{Transport: &http.Transport{
		TLSClientConfig: &tls.Config{RootCAs: c.authorities}, ForceAttemptHTTP2: true, MaxIdleConnsPerHost: 64,
	}}
}

func (c *cluster) listNodes(role string) []node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(candidate node) bool { return candidate.Role != role })
}

func (c *cluster) findRegional(region string) node {
	return c.Nodes[slices.IndexFunc(c.Nodes, func(candidate node) bool { return candidate.Role == "regional" && candidate.Region == region })]
}

// findSiteName returns the site of the node that has url, or else url.
func (c *cluster) findSiteName(url string) string {
	for _, member := range c.Nodes {
		if slices.Contains([]string{member.HTTPURL, member.HTTPSURL, member.PublishURL}, url) {
			return member.Site
		}
	}
	return url
}

// response is a complete HTTP response. Its status is 0 if the request failed.
type response struct {
	status int
	header http.Header
	body   []byte
}

func (r response) String() string { return fmt.Sprintf("%d %.160q", r.status, r.body) }

// sendRequest sends apiToken unless it is empty.
func sendRequest(ctx context.Context, client *http.Client, timeout time.Duration, method, url, apiToken, body string) response {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, url, strings.NewReader(body))
	if err != nil {
		return response{body: []byte(err.Error())}
	}
	if apiToken != "" {
		request.Header.Set("Authorization", "Bearer "+apiToken)
	}
	received, err := client.Do(request)
	if err != nil {
		return response{body: []byte(err.Error())}
	}
	defer received.Body.Close()
	content, err := io.ReadAll(received.Body)
	if err != nil {
		return response{body: []byte(err.Error())}
	}
	return response{received.StatusCode, received.Header, content}
}

func (c *cluster) fetchURL(ctx context.Context, url string) response {
	return sendRequest(ctx, c.client, readLimit, http.MethodGet, url, "", "")
}

func (c *cluster) callAPI(ctx context.Context, apiURL, method, path, body string) response {
	return sendRequest(ctx, c.client, readLimit, method, apiURL+path, c.APIToken, body)
}

// requireAPI repeats a request while the cluster is unavailable, and returns the first definite response.
func (c *cluster) requireAPI(t *testing.T, method, path, body string) (received response) {
	t.Helper()
	waitUntil(t, func() error {
		received = sendRequest(t.Context(), c.client, progressTimeout, method, c.APIURL+path, c.APIToken, body)
		if received.status == 0 || received.status == http.StatusServiceUnavailable {
			return fmt.Errorf("%s %s: %s", method, path, received)
		}
		return nil
	})
	return received
}

// channel is the API's description of a channel.
type channel struct {
	ID, Region  string
	RTMPURLs    []string `json:"rtmp_urls"`
	PublishURLs []string `json:"publish_urls"`
}

func (c *cluster) createChannel(t *testing.T, id, region string, isPrivate bool) (created channel) {
	t.Helper()
	received := c.requireAPI(t, http.MethodPost, "/v1/channels",
		fmt.Sprintf(`{"id": %q, "region": %q, "private": %t, "stream_key": %q}`, id, region, isPrivate, defaultStreamKey))
	// A request that is repeated after a timeout finds its own channel.
	require.Contains(t, []int{http.StatusCreated, http.StatusConflict}, received.status, "%s", received)
	require.NoError(t, json.Unmarshal(c.requireAPI(t, http.MethodGet, "/v1/channels/"+id, "").body, &created))
	return created
}

// runFault runs "livedge fault" with the arguments of a format string.
func (c *cluster) runFault(t *testing.T, format string, values ...any) {
	t.Helper()
	arguments := append([]string{"fault", "--state-dir", c.stateDirectory}, strings.Fields(fmt.Sprintf(format, values...))...)
	output, err := exec.Command(c.binary, arguments...).CombinedOutput()
	require.NoError(t, err, "%s: %s", arguments, output)
}

// waitForRepair returns when docs/guarantees.md calls every loss repaired.
func (c *cluster) waitForRepair(t *testing.T) {
	t.Helper()
	waitUntil(t, func() error {
		for _, member := range c.Nodes {
			if received := c.fetchURL(t.Context(), member.AdminURL+"/readyz"); received.status != http.StatusOK {
				return fmt.Errorf("%s is not ready: %s", member.Name, received)
			}
		}
		for _, member := range c.listNodes("regional") {
			received := c.fetchURL(t.Context(), member.MetricsURL)
			if received.status != http.StatusOK {
				return errors.New(received.String())
			}
			for line := range bytes.Lines(received.body) {
				if bytes.HasPrefix(line, []byte("livedge_replica_streams{")) && !bytes.Contains(line, []byte("healthy")) && !bytes.HasSuffix(line, []byte(" 0\n")) {
					return fmt.Errorf("%s reports %s", member.Name, line)
				}
			}
		}
		return nil
	})
}

// waitUntil calls check until it returns nil, and fails the test with its last error after progressTimeout.
func waitUntil(t *testing.T, check func() error) {
	t.Helper()
	for deadline := time.Now().Add(progressTimeout); ; time.Sleep(200 * time.Millisecond) {
		if err := check(); err == nil {
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("condition does not hold after %s: %v", progressTimeout, err)
		}
	}
}

// sleepContext reports whether ctx is still running after duration.
func sleepContext(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
