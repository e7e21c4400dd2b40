// Package ffmpeg runs ffmpeg as a child process with limits on its CPU time and memory.
package ffmpeg

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"syscall"

	"github.com/sobel-market/livedge/internal/system/childlimit"
)

const (
	program = "ffmpeg"
	// maxDiagnosticSize limits the text from ffmpeg in an error.
	maxDiagnosticSize = 512
	// lowestPriority is the nice value of a background process.
	lowestPriority = 19
)

// ErrNotFound reports a node without ffmpeg.
var ErrNotFound = errors.New("ffmpeg is not in this node's PATH")

// IsInstalled reports whether Start would find ffmpeg.
func IsInstalled() bool {
	_, err := exec.LookPath(program)
	return err == nil
}

// FormatOutput returns the name under which the arguments refer to the output of Options.ReadOutputs at index.
func FormatOutput(index int) string { return "pipe:" + strconv.Itoa(3+index) }

// Options describe one process.
type Options struct {
	// Arguments name the input as pipe:0.
	Arguments []string
	// ReadOutputs has a function for each output. Each runs on its own goroutine, and an error ends the process.
	ReadOutputs []func(io.Reader) error
	Limits      childlimit.Limits
	// IsBackground gives the process only the CPU time that others leave.
	IsBackground bool
}

// Process is a running ffmpeg. It exits after Input is closed, which also happens when this process dies.
type Process struct {
	Input io.WriteCloser
	// ID is the process ID.
	ID   int
	kill context.CancelCauseFunc
	done chan struct{}
	err  error
}

// Start returns ErrNotFound without ffmpeg.
func Start(options Options) (*Process, error) {
	ctx, kill := context.WithCancelCause(context.Background())
	arguments := append(strings.Fields("-nostdin -loglevel error -probesize 32 -analyzeduration 0 -threads 1 -filter_threads 1"), options.Arguments...)
	command, diagnostics := exec.CommandContext(ctx, program, arguments...), &prefixBuffer{}
	command.Stderr = diagnostics
	var outputs []*os.File
	var err error
	for range options.ReadOutputs {
		reader, writer, pipeError := os.Pipe()
		defer writer.Close()
		outputs, command.ExtraFiles, err = append(outputs, reader), append(command.ExtraFiles, writer), errors.Join(err, pipeError)
	}
	p := &Process{kill: kill, done: make(chan struct{})}
	if err == nil {
		p.Input, err = command.StdinPipe()
	}
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		for _, output := range outputs {
			output.Close()
		}
		if kill(nil); errors.Is(err, exec.ErrNotFound) {
			return nil, ErrNotFound
		}
		return nil, fmt.Errorf("start ffmpeg: %w", err)
	}
	if p.ID = command.Process.Pid; options.IsBackground {
		// The threads that ffmpeg starts later inherit it. The call fails only if the process has exited.
		_ = syscall.Setpriority(syscall.PRIO_PROCESS, p.ID, lowestPriority)
	}
	go func() {
		if err := childlimit.Watch(ctx, p.ID, options.Limits); err != nil {
			kill(err)
		}
	}()
	var readers sync.WaitGroup
	for index, read := range options.ReadOutputs {
		readers.Go(func() {
			defer outputs[index].Close()
			if err := read(outputs[index]); err != nil {
				kill(err)
			}
		})
	}
	go func() {
		defer close(p.done)
		defer kill(nil)
		readers.Wait()
		if err := command.Wait(); ctx.Err() != nil {
			p.err = fmt.Errorf("ffmpeg: %w", context.Cause(ctx))
		} else if err != nil {
			p.err = errors.New(strings.TrimRight(fmt.Sprintf("ffmpeg: %v: %s", err, diagnostics.text), ": \n"))
		}
	}()
	return p, nil
}

// Kill ends the process at once. Wait then returns cause.
func (p *Process) Kill(cause error) { p.kill(cause) }

// Wait returns once the process has exited and its outputs are read. The error is nil if it succeeded.
func (p *Process) Wait() error {
	<-p.done
	return p.err
}

// prefixBuffer keeps the first maxDiagnosticSize bytes that are written to it.
type prefixBuffer struct{ text []byte }

func (b *prefixBuffer) Write(data []byte) (int, error) {
	b.text = append(b.text, data[:min(len(data), maxDiagnosticSize-len(b.text))]...)
	return len(data), nil
}
