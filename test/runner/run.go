package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const jobTimeout = 15 * time.Minute

// listCores returns the numbers of the cores on which this process may run.
func listCores() ([]string, error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return nil, fmt.Errorf("read the CPU affinity: %w", err)
	}
	var cores []string
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, strconv.Itoa(core))
		}
	}
	return cores, nil
}

// runJobs starts jobs in order, each on the next free element of coreGroups. It returns an error for each job that failed.
func runJobs(ctx context.Context, jobs []job, coreGroups [][]string, settings options) error {
	queue := make(chan job, len(jobs))
	for _, queued := range jobs {
		queue <- queued
	}
	close(queue)
	var workers sync.WaitGroup
	var mutex sync.Mutex // Guards failures and the standard output.
	var failures []error
	for _, cores := range coreGroups {
		workers.Go(func() {
			for next := range queue {
				startedAt := time.Now()
				output, err := next.run(ctx, cores, settings)
				mutex.Lock()
				result := "ok  "
				if err != nil {
					result, failures = "FAIL", append(failures, fmt.Errorf("FAIL %s: %w%s", next, err, summarizeFailure(output)))
				}
				if err != nil || settings.isVerbose {
					fmt.Printf("%s", output)
				}
				fmt.Printf("%s %6.1fs %s\n", result, time.Since(startedAt).Seconds(), next)
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
	return errors.Join(failures...)
}

// failureLinePattern matches the lines of a test's output that name a failure.
var failureLinePattern = regexp.MustCompile(`(?m)^\s*(--- FAIL|Error:|Messages:|expected:|actual  :|panic:|WARNING: DATA RACE|\S+: condition does not hold).{0,160}`)

// summarizeFailure returns the first lines of output that name a failure, each after a newline, so that the end of a log has the causes.
func summarizeFailure(output []byte) (summary string) {
	const maxLineCount = 8
	for _, line := range failureLinePattern.FindAll(output, maxLineCount) {
		summary += "\n    " + strings.Join(strings.Fields(string(line)), " ")
	}
	return summary
}

func (j job) run(ctx context.Context, cores []string, settings options) ([]byte, error) {
	arguments := []string{"--cpu-list", strings.Join(cores, ",")}
	if settings.isolatesNetwork {
		arguments = append(arguments, "unshare", "--net", "sh", "-c", `ip link set lo up && exec "$@"`, "sh")
	}
	arguments = append(arguments, j.binary, "-test.paniconexit0", "-test.timeout="+jobTimeout.String(),
		"-test.v="+strconv.FormatBool(settings.isVerbose), "-test.run=^("+strings.Join(j.testNames, "|")+")$")
	command := exec.CommandContext(ctx, "taskset", arguments...)
	command.Dir, command.Env = j.directory, append(os.Environ(), j.environment...)
	if j.kind == kindVirtualTime {
		command.Env = append(command.Env, "GOMAXPROCS=1")
	}
	// A process that a failed test leaves behind must not keep the output open.
	command.WaitDelay = 10 * time.Second
	return command.CombinedOutput()
}

func (j job) String() string {
	if len(j.testNames) == 1 {
		return j.importPath + " " + j.testNames[0]
	}
	return fmt.Sprintf("%s %s and %d more", j.importPath, j.testNames[0], len(j.testNames)-1)
}
