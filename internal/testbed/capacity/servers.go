package capacity

import (
	"cmp"
	"context"
	"crypto/tls"
	"embed"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strings"
	"syscall"
	"text/template"
	"time"

	"github.com/sobel-market/livedge/internal/control/config"
	"github.com/sobel-market/livedge/internal/testbed/launcher"
)

//go:embed peers
var peerTemplates embed.FS

// startTimeout limits the wait for a server to listen and for its channels to be live.
const startTimeout = 20 * time.Second

// endpoint is where a server listens.
type endpoint struct{ plainAddress, tlsAddress string }

// runningServer is a server under test.
type runningServer struct {
	endpoint
	tlsConfig *tls.Config
	pid       int
	stop      func()
}

// serverSettings are the values in a peer's configuration template.
type serverSettings struct {
	FloorOptions
	RTMPAddress, Directory, User string
	CoreCount, FileLimit         int
	ServesWebRTC                 bool
}

func trimScheme(url string) string { return url[strings.Index(url, "//")+2:] }

// startServer starts a fresh process of the case's server on the server's cores.
func (b *bench) startServer(ctx context.Context, measured Case) (*runningServer, error) {
	server := measured.Server
	binary, err := os.Executable()
	if server == ServerBaseline {
		binary, err = exec.LookPath(b.options.BaselineBinary)
	}
	if err != nil {
		return nil, fmt.Errorf("find the binary of server %s: %w", server, err)
	}
	running, err := b.getCluster(ctx, clusterKey{binary, measured.Protocol == ProtocolFrames})
	if err != nil {
		return nil, err
	}
	node := running.InSite(measuredSite)[0]
	settings, err := b.newServerSettings(running, node)
	if err != nil {
		return nil, err
	}
	settings.ServesWebRTC = measured.Protocol == ProtocolWebRTC
	arguments, err := prepareCommand(server, binary, node, settings)
	if err != nil {
		return nil, err
	}
	tlsConfig, err := running.LoadTLSConfig()
	if err != nil {
		return nil, err
	}
	processContext, cancel := context.WithCancel(ctx)
	command := exec.CommandContext(processContext, "taskset", append([]string{"-c", formatCores(b.options.ServerCores)}, arguments...)...)
	command.Cancel, command.WaitDelay = func() error { return command.Process.Signal(syscall.SIGTERM) }, 10*time.Second
	var log strings.Builder
	command.Stdout, command.Stderr = &log, &log
	if err := command.Start(); err != nil {
		cancel()
		return nil, err
	}
	started := &runningServer{endpoint{settings.PlainAddress, settings.TLSAddress}, tlsConfig, command.Process.Pid, func() {
		cancel()
		_ = command.Wait() // The signal is the usual cause of its error.
	}}
	err = retryUntilStarted(ctx, func() error { return probeAddress(settings.PlainAddress) })
	switch {
	case err != nil:
	case server == ServerMediaMTX:
		b.startRTMPHosts(processContext, settings.RTMPAddress)
	case arguments[1] == "node":
		err = running.WaitUntilReady(ctx, node.Name)
	}
	if err != nil {
		started.stop()
		return nil, fmt.Errorf("start %s: %w; its output: %.1000s", arguments[0], err, log.String())
	}
	return started, nil
}

func (b *bench) newServerSettings(running *launcher.Cluster, node launcher.Node) (serverSettings, error) {
	nodeConfig, configErr := config.Load(node.ConfigFile)
	directory, directoryErr := os.MkdirTemp(b.directory, "server-")
	account, accountErr := user.Current()
	return serverSettings{
		FloorOptions: FloorOptions{
			Upstream: trimScheme(running.InSite(upstreamSite)[0].HTTPURL), PlainAddress: trimScheme(node.HTTPURL), TLSAddress: trimScheme(node.HTTPSURL),
			CertificateFile: nodeConfig.PublicCertificateFile, KeyFile: nodeConfig.PublicKeyFile,
		},
		RTMPAddress: trimScheme(node.HTTPSURL), Directory: directory, User: cmp.Or(account, &user.User{}).Username,
		CoreCount: len(b.options.ServerCores), FileLimit: readFileLimit(),
	}, errors.Join(configErr, directoryErr, accountErr)
}

// prepareCommand writes the server's configuration and returns its command line.
func prepareCommand(server Server, binary string, node launcher.Node, settings serverSettings) ([]string, error) {
	switch server {
	case ServerFloor:
		return []string{binary, "capacity", "floor", settings.Upstream, settings.PlainAddress, settings.TLSAddress, settings.CertificateFile, settings.KeyFile}, nil
	case ServerNginx:
		path, err := writePeerConfig("nginx.conf", settings)
		return []string{"nginx", "-e", "stderr", "-c", path}, err
	case ServerVarnish:
		path, err := writePeerConfig("varnish.vcl", settings)
		return []string{
			"varnishd", "-F", "-j", "none", "-T", "none", "-n", settings.Directory, "-a", settings.PlainAddress, "-f", path, "-s", "malloc,1g",
			"-p", "timeout_linger=1", "-p", "thread_pools=2", "-p", "thread_pool_max=5000", "-p", "thread_queue_limit=20000",
		}, err
	case ServerMediaMTX:
		path, err := writePeerConfig("mediamtx.yml", settings)
		return []string{"mediamtx", path}, err
	case ServerStandardLibrary:
		content, err := os.ReadFile(node.ConfigFile)
		path := node.ConfigFile + ".net-http"
		return []string{binary, "node", "--config", path}, errors.Join(err, os.WriteFile(path, append(content, "\nstandard_http_server: true\n"...), 0o600))
	}
	return []string{binary, "node", "--config", node.ConfigFile}, nil
}

func writePeerConfig(name string, settings serverSettings) (string, error) {
	var content strings.Builder
	if err := template.Must(template.ParseFS(peerTemplates, "peers/"+name)).Execute(&content, settings); err != nil {
		return "", err
	}
	path := filepath.Join(settings.Directory, name)
	return path, os.WriteFile(path, []byte(content.String()), 0o600)
}

func probeAddress(address string) error {
	connection, err := net.Dial("tcp", address)
	if err != nil {
		return err
	}
	return connection.Close()
}

// retryUntilStarted calls attempt until it succeeds, for startTimeout at most.
func retryUntilStarted(ctx context.Context, attempt func() error) error {
	for deadline := time.Now().Add(startTimeout); ; time.Sleep(100 * time.Millisecond) {
		if err := attempt(); err == nil || ctx.Err() != nil || time.Now().After(deadline) {
			return err
		}
	}
}
