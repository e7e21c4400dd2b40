package launcher

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"syscall"
	"time"
)

const (
	// The times until SIGKILL after SIGINT, and after SIGTERM, on which a node hands over its work.
	stopTimeout  = 3 * time.Second
	drainTimeout = 15 * time.Second
	// logTailBytes is how much of a log an error quotes.
	logTailBytes = 1500
)

// process is one run of a node or of the emulator.
type process struct {
	*os.Process
	name    string
	logFile string
	// exited is closed after the process has ended and was reaped.
	exited chan struct{}
}

func startProcess(name, logFile string, environment []string, binary string, arguments ...string) (*process, error) {
	log, err := os.OpenFile(logFile, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	command := exec.Command(binary, arguments...)
	command.Env = append(os.Environ(), environment...)
	command.Stdout, command.Stderr = log, log
	command.SysProcAttr = newProcessAttributes()
	if err := command.Start(); err != nil {
		return nil, fmt.Errorf("start %s: %w", name, err)
	}
	started := &process{Process: command.Process, name: name, logFile: logFile, exited: make(chan struct{})}
	go func() {
		_ = command.Wait() // A fault may end a process with any status.
		close(started.exited)
	}()
	return started, nil
}

func (p *process) isRunning() bool {
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

func (p *process) kill() {
	_ = p.Kill() // It fails only if the process has ended.
	<-p.exited
}

func (p *process) stop() { p.endWithSignal(syscall.SIGINT, stopTimeout) }

func (p *process) drain() { p.endWithSignal(syscall.SIGTERM, drainTimeout) }

// endWithSignal ends the process, also if it is paused.
func (p *process) endWithSignal(signal syscall.Signal, timeout time.Duration) {
	_ = p.Signal(signal)
	_ = p.Signal(syscall.SIGCONT)
	select {
	case <-p.exited:
	case <-time.After(timeout):
		p.kill()
	}
}

// waitUntilReady polls url until it answers 200, the process ends or ctx ends.
func (p *process) waitUntilReady(ctx context.Context, url string) error {
	return p.waitUntil(ctx, func() error { return callJSON(ctx, httpClient, http.MethodGet, url, "", nil, nil) })
}

func (p *process) waitUntil(ctx context.Context, checkReady func() error) error {
	for interval := 20 * time.Millisecond; ; interval = min(interval*5/4, time.Second) {
		err := checkReady()
		if err == nil {
			return nil
		}
		select {
		case <-time.After(interval):
		case <-p.exited:
			return fmt.Errorf("%s ended before it was ready; %s", p.name, p.describeLog())
		case <-ctx.Done():
			return fmt.Errorf("%s is not ready: %w; %s", p.name, err, p.describeLog())
		}
	}
}

func (p *process) describeLog() string {
	content, _ := os.ReadFile(p.logFile)
	return fmt.Sprintf("%s ends with:\n%s", p.logFile, bytes.TrimSpace(content[max(len(content)-logTailBytes, 0):]))
}
