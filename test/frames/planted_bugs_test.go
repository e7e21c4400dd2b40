package frames

import (
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/testbed/plantedbug"
)

const (
	faultTest    = "TestEveryAcknowledgedFrameIsRecordedOnceInOrderAndInSync"
	takeoverTest = "TestDeposedOriginStreamsToNoReplicaThatHasFencedIt"
	siteLossTest = "TestShownFrameSurvivesTheLossOfTheOriginWithTheHost"
)

// plantedBugs are mistakes in streaming, each as an edit of a file under internal, with the test that catches it and its message.
var plantedBugs = []struct{ name, testName, file, original, replacement, message string }{
	{"announce after this node's flush alone", siteLossTest, "storage/streaming/notice.go", " && chunk.isFlushedByPeer", "", "is announced with"},
	{"announce after the peer's flush alone", siteLossTest, "storage/streaming/notice.go", "chunk.isFlushed && ", "", "is announced with"},
	{"take any notice of the origin for a later chunk", siteLossTest, "storage/streaming/chunk.go", "s.flushedByOrigin.Covers(&chunk.Chunk)", "s.flushedByOrigin.Epoch == chunk.Epoch", "is announced with"},
	{"drop video once its entry is saved", siteLossTest, "storage/streaming/settle.go", "entry.saved.Contains(named.track)", "true", "lacks frame"},
	{"drop a chunk once one of its frames is saved", siteLossTest, "storage/streaming/settle.go", "chunk.savedFrames == 1<<(chunk.End-chunk.First)-1", "chunk.savedFrames != 0", "lacks frame"},
	{"forget the chunk log in a restart", siteLossTest, "storage/streaming/settle.go", "s.held[chunk.Track] = append(", "_ = append(", "lacks frame"},
	{"delete the writes of held chunks", siteLossTest, "storage/streaming/settle.go", "first = min(first, chunk.sequence)", "", "lacks frame"},
	{"take a named frame for a saved one", siteLossTest, "ingest/timeline/restore.go", "case named != nil && named.isSaved,", "case named != nil,", "lacks frame"},
	{"accept chunks from a fenced origin", takeoverTest, "storage/replication/streaming.go", " && epoch >= s.promised", "", "after it has promised"},
	{"stream before the offset is saved", faultTest, "ingest/timeline/stream.go", " && c.lastSaved.DiscontinuitySequence == c.last.DiscontinuitySequence", "", "before its offset is saved"},
	{"stream audio after a gap", faultTest, "ingest/timeline/stream.go", "sampleRate) == int64(index)", "sampleRate) >= int64(index)", "was streamed as"},
}

func TestSchedulesCatchPlantedBugs(t *testing.T) {
	if testing.Short() {
		t.Skip("compiles the package again")
	}
	for _, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			overlayPath := plantedbug.WriteOverlay(t, filepath.Join("..", "..", "internal", bug.file), bug.original, bug.replacement)
			output, _ := exec.CommandContext(t.Context(), "go", "test", "-race=false", "-vet=off", "-overlay", overlayPath, "-run", "^"+bug.testName+"$", ".", "-stop-at-failure", "-seeds=2000").CombinedOutput()
			require.Contains(t, string(output), bug.message, "the schedules missed the bug")
			t.Log(regexp.MustCompile(`FAIL: \S+/\d+`).FindString(string(output)))
		})
	}
}
