package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func loadText(t *testing.T, text string) (Node, string, error) {
	path := filepath.Join(t.TempDir(), "node.yaml")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	node, err := Load(path)
	return node, filepath.Dir(path), err
}

func readExample(t *testing.T) string {
	content, err := os.ReadFile("../../../deploy/node.yaml")
	require.NoError(t, err)
	return string(content)
}

func TestExampleShowsTheDefaults(t *testing.T) {
	for name, text := range map[string]string{
		"plain":   readExample(t),
		"windows": "\ufeff" + strings.ReplaceAll(readExample(t), "\n", "\r\n"),
	} {
		node, directory, err := loadText(t, text)
		require.NoError(t, err, name)
		expected := Default()
		expected.Name, expected.MembersFile, expected.DataDirectory = "us-east-regional-0", directory+"/members.json", directory+"/data"
		expected.CAFile, expected.CertificateFile, expected.KeyFile = directory+"/ca.pem", directory+"/certificate.pem", directory+"/key.pem"
		expected.PublicCertificateFile, expected.PublicKeyFile = expected.CertificateFile, expected.KeyFile
		expected.APITokenFile, expected.PlaybackKeyFile = directory+"/api-token", directory+"/playback-key"
		require.Equal(t, expected, node, name)
	}
}

func TestInvalidFileNamesTheCause(t *testing.T) {
	for _, test := range []struct{ old, replacement, expected string }{
		{"retention: 1h", "retension: 1h", `unknown field "retension"`},
		{"retention: 1h", "retention: 1s", "retention 1s must be at least 10s"},
		{"retention: 1h", "retention: 7x", `: retention: "7x" must be a duration`},
		{"retention: 1h", "retention: 3600", `: retention: "3600" must be a duration`},
		{"max_disk_bytes: 0", "max_disk_bytes: lots", `: max_disk_bytes: "lots" must be a size`},
		{"max_disk_bytes: 0", "max_disk_bytes: 1,5TB", `: max_disk_bytes: "1,5TB" must be a size`},
		{"max_disk_bytes: 0", "max_disk_bytes: -1GB", `: max_disk_bytes: "-1GB" must be a size`},
		{"max_disk_bytes: 0", "max_disk_bytes: 10EB", `: max_disk_bytes: "10EB" must be a size`},
		{"max_disk_bytes: 0", "testing: {fault_injection: maybe}", `: testing.fault_injection: "maybe" must be true or false`},
		{"max_content_age: 6s", "max_content_age: 2s", "max_content_age 2s must be at least 6s"},
		{"retention: 1h", "retention:\u00a01h", "column 11 has a non-breaking or other special space (U+00A0)"},
		{"retention: 1h", "retention: 1h\u202f", "column 14 has a non-breaking or other special space (U+202F)"},
		{"retention: 1h", "\u200bretention: 1h", "column 1 has a non-breaking or other special space (U+200B)"},
		{"ca_file: ca.pem", "", "ca_file is required"},
		{"name: us-east-regional-0", "name: a/b", `name "a/b" must be`},
	} {
		_, _, err := loadText(t, strings.Replace(readExample(t), test.old, test.replacement, 1))
		require.ErrorContains(t, err, test.expected)
	}
}

func TestRetentionAndDiskLimitTakeUnits(t *testing.T) {
	const day = 24 * time.Hour
	for _, test := range []struct {
		retention, size   string
		expectedRetention time.Duration
		expectedSize      int64
	}{
		{"7d", "500GB", 7 * day, 500e9}, {"1d12h", `"1.5 TiB"`, 36 * time.Hour, 3 << 39}, {"1.5h", "1000000", 90 * time.Minute, 1e6}, {"2w", "1_000", 14 * day, 1000},
	} {
		text := strings.NewReplacer("retention: 1h", "retention: "+test.retention, "max_disk_bytes: 0", "max_disk_bytes: "+test.size).Replace(readExample(t))
		node, _, err := loadText(t, text)
		require.NoError(t, err)
		require.Equal(t, []any{test.expectedRetention, test.expectedSize}, []any{node.Retention, node.MaxDiskBytes})
	}
}

func TestSecondDocumentIsRefused(t *testing.T) {
	var node Node
	decode := func(text string) error {
		path := filepath.Join(t.TempDir(), "node.yaml")
		require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
		return DecodeFile(path, &node)
	}
	require.NoError(t, decode("# A comment.\n---\nname: a\n---\n"))
	require.Equal(t, "a", node.Name)
	require.ErrorContains(t, decode("name: a\n---\nretention: 24h\n"), "second document")
}

func TestDecodeFileRejectsFractionalIntegers(t *testing.T) {
	var target struct {
		Count, Copy int
		Size        int64
	}
	path := filepath.Join(t.TempDir(), "file.yaml")
	require.NoError(t, os.WriteFile(path, []byte("count: &count 3 # comment\ncopy: *count\nsize: 2.0\n"), 0o600))
	require.NoError(t, DecodeFile(path, &target))
	require.Equal(t, []int64{3, 3, 2}, []int64{int64(target.Count), int64(target.Copy), target.Size})

	for _, key := range []string{"count", "size"} {
		require.NoError(t, os.WriteFile(path, []byte(key+": 1.5\n"), 0o600))
		require.ErrorContains(t, DecodeFile(path, &target), key+`: "1.5" must be a whole number`)
	}
}
