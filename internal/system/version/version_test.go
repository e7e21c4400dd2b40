package version

import (
	"os"
	"regexp"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestVersionNamesTheCommitOfEachKindOfBuild(t *testing.T) {
	revision := debug.BuildSetting{Key: "vcs.revision", Value: "1a2b3c4d5e6f708192a3b4c5d6e7f8091a2b3c4d"}
	for suffix, info := range map[string]debug.BuildInfo{
		"":                       {Main: debug.Module{Version: "(devel)"}},
		"+1a2b3c4d5e6f":          {Settings: []debug.BuildSetting{revision, {Key: "vcs.modified", Value: "false"}}},
		"+1a2b3c4d5e6f.modified": {Settings: []debug.BuildSetting{revision, {Key: "vcs.modified", Value: "true"}}},
		"+abcdef012345":          {Main: debug.Module{Version: "v0.0.0-20270109120000-abcdef012345"}},
	} {
		require.Equal(t, Release+suffix, formatVersion(&info))
	}
}

func TestChangelogStartsWithTheRelease(t *testing.T) {
	content, err := os.ReadFile("../../../CHANGELOG.md")
	require.NoError(t, err)
	require.Equal(t, "## "+Release, string(regexp.MustCompile(`(?m)^## \S+`).Find(content)))
}
