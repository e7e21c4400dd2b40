package shows

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/config"
	"github.com/sobel-market/livedge/internal/node/service/servicetest"
	"github.com/sobel-market/livedge/internal/storage/archive"
	"github.com/sobel-market/livedge/internal/storage/catalog"
)

func TestArchiveDirectoryThatIsNotMountedTakesNoFile(t *testing.T) {
	volume := filepath.Join(t.TempDir(), "archive")
	location := "file://" + volume
	running := servicetest.Start(t, servicetest.Options{
		Nodes:     []cluster.Node{{Name: "a", Role: cluster.RoleRegional, Region: "a"}, {Name: "b", Role: cluster.RoleRegional, Region: "b"}, {Name: "c", Role: cluster.RoleRegional, Region: "c"}},
		Configure: func(node *config.Node) { node.Archive = location },
	})
	restart := func(name string) *channel {
		service, err := New(running.Restart(name).Environment, emptyLog{})
		require.NoError(t, err)
		return service.requireChannel(channelKey{ID: "ch0"})
	}
	putFile := func(c *channel, name string) error {
		return c.putFile(t.Context(), fileVersions{}, "show", name, []byte("1"))
	}

	restart("b")
	first := restart("a")
	// A link that is still being established fails an attempt.
	require.Eventually(t, func() bool { return putFile(first, "first") == nil }, time.Minute, 10*time.Millisecond)
	require.NoError(t, os.Rename(volume, volume+".unmounted"))
	require.NoError(t, os.Mkdir(volume, 0o755))

	restarted, informed, upgraded := restart("a"), restart("b"), restart("c")
	informed.service.setPeerSettings("a", first.service.describeSettings())
	// The disk of release 5237dcef has only its catalogs.
	upgraded.catalog.Shows = []*catalog.Show{{HasEnded: true}}
	_, err := upgraded.save(t.Context())
	require.NoError(t, err)
	for _, c := range []*channel{first, restarted, informed, restart("c")} {
		require.ErrorContains(t, putFile(c, "second"), "mount its volume")
		_, err := c.fetchFile(t.Context(), "show", "first")
		require.ErrorContains(t, err, "mount its volume")
	}

	location = "file://" + t.TempDir()
	changed := restart("c")
	require.Eventually(t, func() bool { return putFile(changed, "second") == nil }, time.Minute, 10*time.Millisecond, "a changed setting names a new archive")
}

func TestArchiveDirectoryThatIsNotMountedAtTheFirstWriteTakesNoFile(t *testing.T) {
	volume, names := t.TempDir(), []string{"a", "b", "c"}
	running := servicetest.Start(t, servicetest.Options{
		Nodes:     []cluster.Node{{Name: "a", Role: cluster.RoleRegional, Region: "a"}, {Name: "b", Role: cluster.RoleRegional, Region: "b"}, {Name: "c", Role: cluster.RoleRegional, Region: "c"}},
		Configure: func(node *config.Node) { node.Archive = "file:///mnt/archive" },
	})
	// Each node's mount point is a directory of its own, until it is a link to the volume.
	mountPoints, channels := map[string]string{}, map[string]*channel{}
	for _, name := range names {
		mountPoints[name] = filepath.Join(t.TempDir(), "archive")
		store, err := archive.Open("file://" + mountPoints[name])
		require.NoError(t, err)
		service, err := newService(newEnvironment(running.Node(name).Environment), dependencies{log: emptyLog{}, archive: store})
		require.NoError(t, err)
		channels[name] = service.requireChannel(channelKey{ID: "ch0"})
	}
	putFile := func(name string) error {
		return channels[name].putFile(t.Context(), fileVersions{}, "show", name, []byte("1"))
	}
	mountVolume := func(name string) {
		require.NoError(t, os.RemoveAll(mountPoints[name]))
		require.NoError(t, os.Symlink(volume, mountPoints[name]))
	}
	require.ErrorContains(t, putFile("a"), "mount its volume")
	mountVolume("b")
	mountVolume("c")
	require.Eventually(t, func() bool { return putFile("b") == nil }, time.Minute, 10*time.Millisecond)
	require.ErrorContains(t, putFile("a"), "mount its volume")
	entries, err := os.ReadDir(mountPoints["a"])
	require.NoError(t, err)
	require.Empty(t, entries)
	mountVolume("a")
	require.Eventually(t, func() bool { return putFile("a") == nil }, time.Minute, 10*time.Millisecond)
}

func TestNodeWithoutTheSettingLearnsOfTheArchiveFromAReplica(t *testing.T) {
	running := servicetest.Start(t, servicetest.Options{
		Nodes: []cluster.Node{{Name: "a", Role: cluster.RoleRegional, Region: "a"}, {Name: "b", Role: cluster.RoleRegional, Region: "b"}, {Name: "api", Role: cluster.RoleController, Region: "a"}},
		Configure: func(node *config.Node) {
			if node.Name == "b" {
				node.Archive = "file://" + t.TempDir()
			}
		},
	})
	for _, name := range []string{"a", "b"} {
		_, err := New(running.Node(name).Environment, emptyLog{})
		require.NoError(t, err)
	}
	hasArchive := func(replicas ...string) bool {
		return NewArchiveProbe(running.Node("api").Environment).HasArchive(&cluster.Channel{ReplicaSet: cluster.ReplicaSet{Replicas: replicas}})
	}
	// A link that is still being established fails an attempt.
	require.Eventually(t, func() bool { return hasArchive("a", "b") }, time.Minute, 10*time.Millisecond)
	require.False(t, hasArchive("a"))
}
