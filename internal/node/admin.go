package node

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/http/pprof"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/sobel-market/livedge/internal/node/health"
	"github.com/sobel-market/livedge/internal/node/service"
	"github.com/sobel-market/livedge/internal/system/version"
)

// adminServer serves metrics, health and profiles.
type adminServer struct {
	env      *service.Environment
	listener net.Listener
	// checks maps a name to a func() error.
	checks           sync.Map
	stopping         atomic.Bool
	isRegistryLeader func() bool
	describeWork     func() health.Work
}

// newAdminServer binds the admin address and sets env.Ready.
func newAdminServer(env *service.Environment, metrics *prometheus.Registry) (*adminServer, error) {
	listener, err := net.Listen("tcp", env.Config.AdminAddress)
	if err != nil {
		return nil, fmt.Errorf("admin_address: %w", err)
	}
	a := &adminServer{env: env, listener: listener, isRegistryLeader: func() bool { return false }, describeWork: func() health.Work { return health.Work{} }}
	env.Ready = func(name string, check func() error) { a.checks.Store(name, check) }
	metrics.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "livedge_node_ready", Help: "1 if every readiness check passes.",
		ConstLabels: prometheus.Labels{"role": string(env.Self.Role), "region": env.Self.Region, "site": env.Self.Site, "version": version.Get()},
	}, func() float64 { return float64(1 - min(1, len(a.getStatus().Problems))) }))
	env.Admin.Handle("GET /metrics", promhttp.HandlerFor(metrics, promhttp.HandlerOpts{}))
	env.Admin.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	env.Admin.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		status := a.getStatus()
		w.Header().Set("Content-Type", "application/json")
		if len(status.Problems) > 0 {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		_ = json.NewEncoder(w).Encode(status)
	})
	env.Admin.HandleFunc("GET /debug/pprof/", pprof.Index)
	env.Admin.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	env.Admin.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	return a, nil
}

func registerPublicCertificateExpiry(env *service.Environment) {
	env.Metrics.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "livedge_public_certificate_expiry_timestamp_seconds", Help: "End of the validity of the certificate that hosts, viewers and operators get.",
	}, func() float64 {
		certificate, _ := env.PublicTLS.GetCertificate(nil) // It returns the last valid certificate.
		return float64(certificate.Leaf.NotAfter.Unix())
	}))
}

func (a *adminServer) run(ctx context.Context) error {
	return a.env.ServeHTTP(ctx, a.listener, a.env.Admin)
}

// getPeerStatus adds the node's work, which the admin port does not show without authentication.
func (a *adminServer) getPeerStatus() health.Status {
	status := a.getStatus()
	status.Work = a.describeWork()
	return status
}

func (a *adminServer) getStatus() health.Status {
	status := health.Status{Problems: map[string]string{}, RegistryLeader: a.isRegistryLeader(), Version: version.Get()}
	if a.stopping.Load() {
		status.Problems["node"] = "node is stopping"
	}
	for name, check := range a.checks.Range {
		if err := check.(func() error)(); err != nil {
			status.Problems[name.(string)] = err.Error()
		}
	}
	return status
}
