// Package version identifies the release and the commit that a binary was built from.
package version

import (
	"regexp"
	"runtime/debug"
	"sync"
)

// Release is the version of the first section of CHANGELOG.md.
const Release = "0.6.0"

const commitLength = 12

// pseudoVersionPattern matches the commit in a module version that "go install" derives from an untagged commit.
var pseudoVersionPattern = regexp.MustCompile(`\d{14}-([0-9a-f]{12})`)

// Get returns Release with the commit as semantic version build metadata, such as
// "0.5.0+1a2b3c4d5e6f". The suffix ".modified" marks uncommitted changes. It returns
// Release alone if the go command recorded no commit, as for a source archive.
var Get = sync.OnceValue(func() string {
	info, found := debug.ReadBuildInfo()
	if !found {
		return Release
	}
	return formatVersion(info)
})

func formatVersion(info *debug.BuildInfo) string {
	var commit, suffix string
	if match := pseudoVersionPattern.FindStringSubmatch(info.Main.Version); match != nil {
		commit = match[1]
	}
	for _, setting := range info.Settings {
		switch {
		case setting.Key == "vcs.revision":
			commit = setting.Value[:min(len(setting.Value), commitLength)]
		case setting.Key == "vcs.modified" && setting.Value == "true":
			suffix = ".modified"
		}
	}
	if commit == "" {
		return Release
	}
	return Release + "+" + commit + suffix
}
