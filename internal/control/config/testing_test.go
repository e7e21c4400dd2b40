package config

import (
	"io/fs"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUnknownSafeguardIsRefused(t *testing.T) {
	_, _, err := loadText(t, readExample(t)+"\ntesting: {disabled_safeguards: [retry_budget, retry-budget]}\n")
	require.ErrorContains(t, err, `testing.disabled_safeguards: safeguard "retry-budget" must be one of audio_clock, `)
}

func TestSafeguardListMatchesTheSource(t *testing.T) {
	pattern := regexp.MustCompile(`(?:IsDisabled\(|Safeguard\w* += )"(\w+)"`)
	tree, used := os.DirFS("../.."), map[string]bool{}
	require.NoError(t, fs.WalkDir(tree, ".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") {
			return err
		}
		source, err := fs.ReadFile(tree, path)
		for _, match := range pattern.FindAllSubmatch(source, -1) {
			used[string(match[1])] = true
		}
		return err
	}))
	require.Equal(t, slices.Sorted(maps.Keys(used)), safeguards)
}
