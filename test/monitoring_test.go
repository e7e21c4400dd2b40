package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/goccy/go-yaml"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/testbed/launcher"
)

var (
	// queryPattern matches an alerting rule up to the end of its annotations, or a panel's line.
	queryPattern      = regexp.MustCompile(`(?s)expr: .*?annotations: [^\n]*|"expr": [^\n]*`)
	metricNamePattern = regexp.MustCompile(`(livedge|process)_[a-z_]+`)
	// labelListPattern matches the labels of a grouping, a matcher, an annotation or a legend.
	labelListPattern = regexp.MustCompile(`(?:by |group_left )\(([a-z_, ]+)|\{([a-z_]+)!?=|\$labels\.([a-z_]+)|\{\{([a-z_]+)`)
)

// checkQuery returns an error unless exported has each metric of query, and each of its labels on one of them.
func checkQuery(query, exported string) error {
	// Prometheus adds these labels when it scrapes.
	series := `{instance="",job=""}`
	for _, name := range metricNamePattern.FindAllString(query, -1) {
		line := regexp.MustCompile(`\n` + name + `[ {].*`).FindString(exported)
		if line == "" {
			return fmt.Errorf("no node exports %s", name)
		}
		series += line
	}
	for _, match := range labelListPattern.FindAllStringSubmatch(query, -1) {
		for label := range strings.SplitSeq(strings.Join(match[1:], ""), ", ") {
			if !regexp.MustCompile(`[{,]` + label + `="`).MatchString(series) {
				return fmt.Errorf("no metric has label %s in %s", label, query)
			}
		}
	}
	return nil
}

func TestAlertsAndDashboardUseExportedMetricsAndLabels(t *testing.T) {
	running := startCluster(t, launcher.Options{})
	channel := createChannel(t, running, "show", "east")
	startHost(t, running, channel, nil)
	watchAudio(t, running.InSite("east-1")[0].HTTPURL, channel.ID)
	// A pin counts as a move only for a feed that the controller already knows.
	operator := newAPIClient(t, running)
	waitUntil(t, 20*time.Second, func() error {
		if body := operator.call(200, "GET /v1/channels/show/placement", ""); !strings.Contains(string(body), `"site":"east-1"`) {
			return fmt.Errorf("the controller has no feed at east-1: %s", body)
		}
		return nil
	})
	operator.call(200, "PUT /v1/placement/pin", `{"cut":4}`)
	var queries []string
	for _, path := range []string{"../deploy/alerts.yaml", "../deploy/grafana-dashboard.json"} {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, yaml.Unmarshal(content, new(any)))
		found := queryPattern.FindAllString(string(content), -1)
		require.Len(t, found, strings.Count(string(content), "expr"), path)
		queries = append(queries, found...)
	}
	waitUntil(t, 20*time.Second, func() (err error) {
		var exported strings.Builder
		for _, node := range running.Nodes {
			status, _ := fetchURL(t, node.AdminURL+"/healthz")
			require.Equal(t, http.StatusOK, status)
			_, metrics := fetchURL(t, node.MetricsURL)
			exported.WriteString(metrics)
		}
		for _, query := range queries {
			err = errors.Join(err, checkQuery(query, exported.String()))
		}
		return err
	})
}
