package main

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestShardsHaveEveryTestOnce(t *testing.T) {
	names := []string{"A", "B", "C", "D", "E", "F", "G"}
	for groupCount := 1; groupCount <= len(names); groupCount++ {
		groups := splitEvenly(names, groupCount)
		require.Equal(t, names, slices.Concat(groups...))
		require.False(t, slices.ContainsFunc(groups, func(group []string) bool { return len(group) == 0 }))
	}
}

func TestOneFailedJobFailsTheRunAndTheOthersStillRun(t *testing.T) {
	directory := t.TempDir()
	script := filepath.Join(directory, "example.test")
	require.NoError(t, os.WriteFile(script, []byte("#!/bin/sh\necho >>calls\necho log line\necho '  --- FAIL: TestA'\nexit $STATUS\n"), 0o700))
	cores, err := listCores()
	require.NoError(t, err)
	err = runJobs(t.Context(), []job{
		{importPath: "failing", directory: directory, binary: script, testNames: []string{"TestA"}, environment: []string{"STATUS=1"}},
		{importPath: "passing", directory: directory, binary: script, testNames: []string{"TestB"}, environment: []string{"STATUS=0"}},
	}, [][]string{cores}, options{})
	require.EqualError(t, err, "FAIL failing TestA: exit status 1\n    --- FAIL: TestA")
	calls, err := os.ReadFile(filepath.Join(directory, "calls"))
	require.NoError(t, err)
	require.Equal(t, "\n\n", string(calls))
}

func TestVirtualTimeTestsAreFoundThroughTheirHelpers(t *testing.T) {
	directory := t.TempDir()
	for name, source := range map[string]string{
		"helper_test.go": "func simulate() { synctest.Test() }; func runSeeds() { simulate(); runSeeds() }",
		"a_test.go":      "func TestDirect() { synctest.Test() }; func TestNested() { t.Run(runSeeds) }; func TestReal() { get().simulate(); f.simulate() }",
	} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte("package a; "+source), 0o600))
	}
	found, err := findVirtualTimeTests(directory)
	require.NoError(t, err)
	require.Equal(t, map[string]bool{"simulate": true, "runSeeds": true, "TestDirect": true, "TestNested": true}, found)
}
