// Package node assembles and runs the services of one node.
package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"golang.org/x/sync/errgroup"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/config"
	"github.com/sobel-market/livedge/internal/node/health"
	"github.com/sobel-market/livedge/internal/node/service"
	"github.com/sobel-market/livedge/internal/system/descriptor"
	"github.com/sobel-market/livedge/internal/system/gcpacing"
	"github.com/sobel-market/livedge/internal/system/hugepages"
	"github.com/sobel-market/livedge/internal/system/threads"
)

// drainTimeout bounds each step of a graceful stop.
const drainTimeout = 4 * time.Second

// node is a set of services with a common environment.
type node struct {
	env      *service.Environment
	admin    *adminServer
	services []func(context.Context) error
	// drainSteps run in order before the services stop.
	drainSteps []func(context.Context)
}

// Run runs the node that settings describe. It stops at once when ctx ends.
// When drain is closed, it first hands its hosts and viewers to other nodes.
func Run(ctx context.Context, settings config.Node, drain <-chan struct{}) error {
	descriptor.ReserveTable()
	threads.RaiseTimerSlack()
	n, err := newNode(settings)
	if err != nil {
		return err
	}
	if role := n.env.Self.Role; role == cluster.RoleRegional || role == cluster.RoleEdge {
		hugepages.Advise()
	}
	if err := n.addRoleServices(); err != nil {
		return fmt.Errorf("start node %s: %w", settings.Name, err)
	}
	servicesCtx, stopServices := context.WithCancel(ctx)
	defer stopServices()
	group, servicesCtx := errgroup.WithContext(servicesCtx)
	for _, run := range n.services {
		group.Go(func() error { return run(servicesCtx) })
	}
	adaptations := []func(context.Context){threads.Adapt}
	switch n.env.Self.Role {
	case cluster.RoleRegional:
		adaptations = []func(context.Context){threads.AdaptForMedia, gcpacing.Adapt}
	case cluster.RoleEdge:
		adaptations = []func(context.Context){threads.AdaptForMedia, gcpacing.AdaptOnEdge}
	}
	for _, adaptRuntime := range adaptations {
		group.Go(func() error { adaptRuntime(servicesCtx); return nil })
	}
	n.env.Logger.Info("node started", "role", n.env.Self.Role, "region", n.env.Self.Region, "site", n.env.Self.Site)
	select {
	case <-servicesCtx.Done():
	case <-drain:
		n.env.Logger.Info("node is handing over its work")
		n.admin.stopping.Store(true)
		for _, step := range n.drainSteps {
			stepCtx, cancel := context.WithTimeout(servicesCtx, drainTimeout)
			step(stepCtx)
			cancel()
		}
	}
	stopServices()
	if err := group.Wait(); err != nil && !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}

func newNode(settings config.Node) (*node, error) {
	var level slog.Level
	if err := level.UnmarshalText([]byte(settings.LogLevel)); err != nil {
		return nil, fmt.Errorf("log_level %q must be debug, info, warn or error", settings.LogLevel)
	}
	content, err := os.ReadFile(settings.MembersFile)
	if err != nil {
		return nil, fmt.Errorf("read members_file: %w", err)
	}
	var membersFile cluster.MembersFile
	if err := json.Unmarshal(content, &membersFile); err != nil {
		return nil, fmt.Errorf("decode %s: %w", settings.MembersFile, err)
	}
	directory := cluster.NewDirectory(membersFile.Membership)
	self, found := directory.Members().FindNode(settings.Name)
	if !found {
		return nil, fmt.Errorf("name %q is not in %s", settings.Name, settings.MembersFile)
	}
	if err := self.Validate(); err != nil {
		return nil, fmt.Errorf("node %s in %s: %w", self.Name, settings.MembersFile, err)
	}
	if err := os.MkdirAll(settings.DataDirectory, 0o700); err != nil {
		return nil, fmt.Errorf("create data_dir: %w", err)
	}
	metrics := prometheus.NewRegistry()
	metrics.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	env := &service.Environment{
		Config: settings, Self: self, Directory: directory, Metrics: metrics, Admin: http.NewServeMux(),
		Logger: slog.New(slog.NewJSONHandler(os.Stderr, &slog.HandlerOptions{Level: level})).With("node", self.Name),
	}
	// Packages without an environment, such as pki, log through the default logger.
	slog.SetDefault(env.Logger)
	admin, err := newAdminServer(env, metrics)
	if err != nil {
		return nil, err
	}
	if err := env.OpenTransport(); err != nil {
		return nil, err
	}
	registerPublicCertificateExpiry(env)
	health.Serve(env.Transport, admin.getPeerStatus)
	return &node{env: env, admin: admin, services: []func(context.Context) error{admin.run, env.Transport.Run}}, nil
}
