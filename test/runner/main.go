// Command runner runs the module's tests on all cores, without letting them compete for CPU time.
//
// Tests that run nodes in real time fail when they wait for a core. The runner therefore divides
// its cores into groups, splits each package into shards, and runs one job at a time
// on each group. Tests that drive a browser run last, on groups of twice the size.
// Tests in synctest bubbles run on one core each, with one thread. In Go 1.26 the timers of a bubble share
// their state in the race detector, which crashes if two threads run timers that are due at once.
// The runner needs taskset, and starts in the module's root directory:
//
//	go run ./test/runner [-race] [-isolate] [-disk] [-run PATTERN] [PACKAGE...]
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"regexp"
	"slices"
	"syscall"
)

func main() {
	var settings options
	flag.BoolVar(&settings.hasRaceDetector, "race", false, "enable the race detector")
	flag.BoolVar(&settings.isolatesNetwork, "isolate", false, "give each job its own network namespace, so that tests with fixed ports cannot collide (needs root)")
	flag.BoolVar(&settings.usesDisk, "disk", false, "keep every test's files in TMPDIR, not in /dev/shm, so that nodes wait for real flushes")
	flag.BoolVar(&settings.isVerbose, "v", false, "print the output of tests that pass")
	flag.IntVar(&settings.coresPerGroup, "cores", 4, "cores for each job in real time without a browser")
	pattern := flag.String("run", "", "run only the top-level tests that match this regular expression")
	flag.Parse()
	if settings.packagePatterns = flag.Args(); flag.NArg() == 0 {
		settings.packagePatterns = []string{"./..."}
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	var err error
	if settings.testPattern, err = regexp.Compile(*pattern); err == nil {
		err = runTests(ctx, settings)
	}
	if stop(); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

type options struct {
	hasRaceDetector, isolatesNetwork, usesDisk, isVerbose bool
	coresPerGroup                                         int
	testPattern                                           *regexp.Regexp
	packagePatterns                                       []string
}

func runTests(ctx context.Context, settings options) error {
	if settings.coresPerGroup < 1 {
		return fmt.Errorf("-cores %d must be positive", settings.coresPerGroup)
	}
	cores, err := listCores()
	if err != nil {
		return err
	}
	buildDirectory, err := os.MkdirTemp("", "livedge-tests-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(buildDirectory)
	jobs, err := buildJobs(ctx, settings, buildDirectory)
	if err != nil {
		return err
	}
	if len(jobs) == 0 {
		return errors.New("no test matches")
	}
	runPhase := func(kind testKind, groupSize int) error {
		selected := slices.DeleteFunc(slices.Clone(jobs), func(candidate job) bool { return candidate.kind != kind })
		return runJobs(ctx, selected, splitEvenly(cores, max(len(cores)/groupSize, 1)), settings)
	}
	return errors.Join(runPhase(kindVirtualTime, 1), runPhase(kindRealTime, settings.coresPerGroup), runPhase(kindBrowser, 2*settings.coresPerGroup))
}
