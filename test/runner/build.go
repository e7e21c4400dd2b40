package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"
)

const (
	// testsPerEndToEndShard is small, because most of these tests start a cluster and take 5 to 45 s.
	testsPerEndToEndShard = 2
	testsPerShard         = 12
)

var (
	endToEndPattern = regexp.MustCompile(`/livedge/test(/audit)?$`)
	// singleThreadedPattern matches packages that start no goroutine, so the race detector would only slow them.
	singleThreadedPattern = regexp.MustCompile(`/(testbed/simulation|transport/link|ingest/timeline)$`)
	// diskPattern matches the packages that test the file system's behaviour.
	diskPattern         = regexp.MustCompile(`/storage/store$`)
	testNamePattern     = regexp.MustCompile(`(?m)^(Test|Fuzz|Example)\w*$`)
	testFunctionPattern = regexp.MustCompile(`(?m)^func (Test\w*)\(`)
	// browserSourcePattern matches the test files that drive Chromium.
	browserSourcePattern = regexp.MustCompile(`chromedp|Browser\(|startSeller|Console\(`)
)

// testKind decides the phase of a test, and its cores.
type testKind int

const (
	kindRealTime testKind = iota
	kindVirtualTime
	kindBrowser
)

// job is one process that runs some tests of a package.
type job struct {
	importPath, directory, binary string
	testNames                     []string
	environment                   []string
	kind                          testKind
}

// buildJobs compiles the tests into buildDirectory, and returns their shards with the end-to-end tests first.
func buildJobs(ctx context.Context, settings options, buildDirectory string) ([]job, error) {
	const format = "{{if or .TestGoFiles .XTestGoFiles}}{{.ImportPath}} {{.Dir}}{{end}}"
	listing, err := readOutput(ctx, "", "go", slices.Concat([]string{"list", "-f", format}, settings.packagePatterns)...)
	if err != nil {
		return nil, err
	}
	product := filepath.Join(buildDirectory, "livedge")
	if _, err := readOutput(ctx, "", "go", "build", "-o", product, "./cmd/livedge"); err != nil {
		return nil, err
	}
	// Compiling the shared dependencies first keeps the concurrent commands below from repeating that work.
	if _, err := readOutput(ctx, "", "go", "build", "-race="+strconv.FormatBool(settings.hasRaceDetector), "./..."); err != nil {
		return nil, err
	}
	lines := slices.Collect(strings.Lines(listing))
	jobsByPackage := make([][]job, len(lines))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.NumCPU())
	for index, line := range lines {
		whole := job{binary: filepath.Join(buildDirectory, fmt.Sprintf("%d.test", index)), environment: []string{"LIVEDGE_TEST_BINARY=" + product}}
		whole.importPath, whole.directory, _ = strings.Cut(strings.TrimSpace(line), " ")
		if !settings.usesDisk && !diskPattern.MatchString(whole.importPath) {
			// On a shared disk, a node's flush waits for the writes of the compiler and of other jobs.
			whole.environment = append(whole.environment, "TMPDIR=/dev/shm")
		}
		group.Go(func() (err error) {
			jobsByPackage[index], err = buildShards(ctx, settings, whole)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	var endToEndJobs, otherJobs []job
	for _, shard := range slices.Concat(jobsByPackage...) {
		if endToEndPattern.MatchString(shard.importPath) {
			endToEndJobs = append(endToEndJobs, shard)
		} else {
			otherJobs = append(otherJobs, shard)
		}
	}
	return append(endToEndJobs, otherJobs...), nil
}

func buildShards(ctx context.Context, settings options, whole job) ([]job, error) {
	race := "-race=" + strconv.FormatBool(settings.hasRaceDetector && !singleThreadedPattern.MatchString(whole.importPath))
	if _, err := readOutput(ctx, "", "go", "test", "-c", race, "-o", whole.binary, whole.importPath); err != nil {
		return nil, err
	}
	listing, err := readOutput(ctx, whole.directory, whole.binary, "-test.list", "(?:"+settings.testPattern.String()+")")
	if err != nil {
		return nil, err
	}
	browserTests, err := findBrowserTests(whole.directory)
	if err != nil {
		return nil, err
	}
	virtualTimeTests, err := findVirtualTimeTests(whole.directory)
	if err != nil {
		return nil, err
	}
	namesByKind := map[testKind][]string{}
	for _, name := range testNamePattern.FindAllString(listing, -1) {
		kind := kindRealTime
		if browserTests[name] {
			kind = kindBrowser
		} else if virtualTimeTests[name] {
			kind = kindVirtualTime
		}
		namesByKind[kind] = append(namesByKind[kind], name)
	}
	shardSizes := map[testKind]int{kindRealTime: testsPerShard, kindVirtualTime: 1, kindBrowser: 1}
	if endToEndPattern.MatchString(whole.importPath) {
		shardSizes[kindRealTime] = testsPerEndToEndShard
	}
	var shards []job
	for kind, selected := range namesByKind {
		whole.kind = kind
		shardSize := shardSizes[kind]
		for _, whole.testNames = range splitEvenly(selected, (len(selected)+shardSize-1)/shardSize) {
			shards = append(shards, whole)
		}
	}
	return shards, nil
}

// findBrowserTests returns the names of the tests in directory whose files match browserSourcePattern.
func findBrowserTests(directory string) (map[string]bool, error) {
	paths, err := filepath.Glob(filepath.Join(directory, "*_test.go"))
	if err != nil {
		return nil, err
	}
	names := map[string]bool{}
	for _, path := range paths {
		source, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		for _, match := range testFunctionPattern.FindAllSubmatch(source, -1) {
			names[string(match[1])] = browserSourcePattern.Match(source)
		}
	}
	return names, nil
}

// splitEvenly divides elements into groupCount consecutive groups whose lengths differ by at most 1.
func splitEvenly[T any](elements []T, groupCount int) [][]T {
	groups := make([][]T, groupCount)
	for index := range groups {
		groups[index] = elements[index*len(elements)/groupCount : (index+1)*len(elements)/groupCount]
	}
	return groups
}

func readOutput(ctx context.Context, directory, program string, arguments ...string) (string, error) {
	command := exec.CommandContext(ctx, program, arguments...)
	command.Dir, command.Stderr = directory, os.Stderr
	output, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("%s: %w\n%s", command, err, output)
	}
	return string(output), nil
}
