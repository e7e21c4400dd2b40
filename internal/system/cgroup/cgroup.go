// Package cgroup reads the control group of this process, in either version of Linux's interface.
package cgroup

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
)

// FindDirectory returns the absolute path of this process's cgroup for controller, and its version, 1 or 2.
func FindDirectory(controller string) (directory string, version int, err error) {
	directory, version, err = findDirectory(os.DirFS("/"), controller)
	return "/" + directory, version, err
}

func findDirectory(root fs.FS, controller string) (directory string, version int, err error) {
	const mountPoint = "sys/fs/cgroup"
	content, err := fs.ReadFile(root, "proc/self/cgroup")
	if err != nil {
		return "", 0, err
	}
	for line := range strings.Lines(string(content)) {
		switch fields := strings.SplitN(strings.TrimSpace(line), ":", 3); {
		case len(fields) < 3:
		case slices.Contains(strings.Split(fields[1], ","), controller):
			return path.Join(mountPoint, controller, fields[2]), 1, nil
		case fields[1] == "":
			directory = path.Join(mountPoint, fields[2])
		}
	}
	if directory == "" {
		return "", 0, fmt.Errorf("no cgroup hierarchy has the controller %q", controller)
	}
	return directory, 2, nil
}

// ReadCPUQuota returns the cores that this process's own cgroup allows, or 0 if it has no readable quota.
func ReadCPUQuota() float64 { return readCPUQuota(os.DirFS("/")) }

func readCPUQuota(root fs.FS) float64 {
	directory, version, err := findDirectory(root, "cpu")
	if err != nil {
		return 0
	}
	names := []string{"cpu.max"}
	if version == 1 {
		names = []string{"cpu.cfs_quota_us", "cpu.cfs_period_us"}
	}
	var text []byte
	for _, name := range names {
		content, _ := fs.ReadFile(root, path.Join(directory, name)) // The scan fails without it.
		text = append(text, content...)
	}
	// Without a limit, the quota is "max" or -1.
	var quota, period float64
	if _, err := fmt.Sscan(string(text), &quota, &period); err != nil || quota <= 0 {
		return 0
	}
	return quota / period
}
