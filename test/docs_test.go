package e2e

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	relativeLinkPattern = regexp.MustCompile(`\]\(([^):\s]+)\)`)
	headingPattern      = regexp.MustCompile(`(?m)^#+ (.*)`)
	// anchorOmissions are the characters of a heading that GitHub leaves out of its anchor.
	anchorOmissions = regexp.MustCompile(`[^\w -]`)
)

func listAnchors(t *testing.T, path string) (anchors []string) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	for _, match := range headingPattern.FindAllStringSubmatch(string(content), -1) {
		anchors = append(anchors, strings.ReplaceAll(anchorOmissions.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-"))
	}
	return anchors
}

func TestLinksInDocumentsResolve(t *testing.T) {
	for _, pattern := range []string{"../*.md", "../*/*.md", "../docs/*/*.md", "../journal/*/*.md"} {
		pages, err := filepath.Glob(pattern)
		require.NoError(t, err)
		require.NotEmpty(t, pages)
		for _, page := range pages {
			content, err := os.ReadFile(page)
			require.NoError(t, err)
			for _, link := range relativeLinkPattern.FindAllStringSubmatch(string(content), -1) {
				file, anchor, hasAnchor := strings.Cut(link[1], "#")
				target := page
				if file != "" {
					target = filepath.Join(filepath.Dir(page), file)
				}
				if _, err := os.Stat(target); assert.NoError(t, err, page) && hasAnchor {
					assert.Contains(t, listAnchors(t, target), anchor, "%s links to %s", page, link[1])
				}
			}
		}
	}
}
