package restore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
)

func TestRestoreTakesTheRecordingVersionsOfANewerDirectory(t *testing.T) {
	earlier := []cluster.RecordingVersion{{To: backupTime, Rendition: "v0", AbsentParts: "end.40"}}
	later := []cluster.RecordingVersion{earlier[0], {To: backupTime, Rendition: "v1", AbsentParts: "v1.17-19"}}
	for name, test := range map[string]struct {
		editRecord func(*cluster.Channel)
		expected   []cluster.RecordingVersion
	}{
		"more versions":                   {func(record *cluster.Channel) { record.RecordingVersions = later }, later},
		"rewritten by an earlier release": {func(record *cluster.Channel) { record.RecordingVersions = nil }, earlier},
		"created again": {func(record *cluster.Channel) {
			record.LastDeletion = &cluster.Deletion{Generation: record.Generation, Time: backupTime}
			record.ReplicaSet, record.RecordingVersions = cluster.ReplicaSet{Generation: record.Generation + 1}, later
		}, earlier},
	} {
		newer := new(cluster.Channel)
		in := newLaterInputs(newer)
		in.backup.Channels[0].RecordingVersions = earlier
		*newer = *in.backup.Channels[0]
		newer.Revision = 9
		test.editRecord(newer)
		restored, _ := applyRestore(t, in)
		require.Equal(t, test.expected, restored.backup.Channels[0].RecordingVersions, name)
	}
}
