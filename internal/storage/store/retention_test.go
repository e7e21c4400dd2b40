package store

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/storage/replication"
)

const testRetention = 100 * time.Second

// retentionRun applies retention to a store each second, in virtual time.
type retentionRun struct {
	*runningStore
	options Options
	// clockError is added to cluster time.
	clockError time.Duration
	// expiresByAge adds calls of ExpireByAge, and forgotten has the writes that they have reported.
	expiresByAge bool
	forgotten    []media.PartKey
}

func runRetention(t *testing.T, test func(*testing.T, *retentionRun)) {
	synctest.Test(t, func(t *testing.T) {
		run := &retentionRun{options: buildOptions(t.TempDir())}
		run.options.Retention, run.options.SegmentDuration = testRetention, time.Second
		run.runningStore = startStore(t, run.options)
		run.pass(2 * testRetention)
		test(t, run)
	})
}

func (r *retentionRun) pass(length time.Duration) {
	for range length / time.Second {
		time.Sleep(time.Second)
		require.NoError(r.test, r.Expire(r.AdvanceCutoff(time.Now().Add(r.clockError))))
		if !r.expiresByAge {
			continue
		}
		require.NoError(r.test, r.ExpireByAge(time.Now().Add(r.clockError), testRetention, func(write replication.Write) {
			r.forgotten = append(r.forgotten, write.Stream.Key(write.Slot))
		}))
	}
}

func (r *retentionRun) writeEntry() media.PartKey {
	write := buildWrite(media.TrackIndex, 0)
	write.Time = time.Now().Add(r.clockError).UnixMilli()
	r.commit(write)
	return testStream.Key(write.Slot)
}

func (r *retentionRun) restart(downtime time.Duration, change func(holdsPath string)) {
	r.stop()
	time.Sleep(downtime)
	change(filepath.Join(r.options.Directory, holdsFileName))
	r.runningStore = startStore(r.test, r.options)
}

// requireLifetime requires that key is deleted after remaining, and not before.
func (r *retentionRun) requireLifetime(key media.PartKey, remaining time.Duration) {
	r.test.Helper()
	r.pass(remaining - time.Second)
	_, err := r.Read(key)
	require.NoError(r.test, err)
	r.pass(5 * time.Second)
	_, err = r.Read(key)
	require.ErrorIs(r.test, err, ErrLost)
}

func TestNoClockReadingDeletesAPartEarly(t *testing.T) {
	const half = testRetention / 2
	for name, test := range map[string]func(*testing.T, *retentionRun){
		"a correct clock": func(_ *testing.T, r *retentionRun) { r.requireLifetime(r.writeEntry(), testRetention) },
		"the clock steps forward": func(_ *testing.T, r *retentionRun) {
			key := r.writeEntry()
			r.clockError = 2 * time.Hour
			r.requireLifetime(key, testRetention)
		},
		"the clock was behind at the write": func(_ *testing.T, r *retentionRun) {
			r.clockError = -2 * time.Hour
			key := r.writeEntry()
			r.clockError = 0
			r.requireLifetime(key, testRetention)
		},
		"a reading from the past does not extend retention": func(_ *testing.T, r *retentionRun) {
			key := r.writeEntry()
			r.pass(half)
			r.AdvanceCutoff(time.Unix(0, 0))
			r.requireLifetime(key, half)
		},
		"a repaired copy does not extend retention": func(t *testing.T, r *retentionRun) {
			write := buildWrite(media.TrackIndex, 0)
			write.Time, write.IsCopy = time.Now().Add(-half).UnixMilli(), true
			require.True(t, r.Enqueue(write, PriorityLowestRendition))
			r.requireLifetime(testStream.Key(write.Slot), half)
		},
		"the clock is ahead after a restart": func(_ *testing.T, r *retentionRun) {
			key := r.writeEntry()
			r.pass(half)
			r.restart(time.Second, func(string) {})
			r.clockError = 2 * time.Hour
			r.requireLifetime(key, half)
		},
		"a crash keeps the ages": func(t *testing.T, r *retentionRun) {
			key := r.writeEntry()
			r.pass(half)
			content, err := os.ReadFile(filepath.Join(r.options.Directory, holdsFileName))
			require.NoError(t, err)
			r.restart(time.Hour, func(path string) { require.NoError(t, os.WriteFile(path, content, 0o600)) })
			r.requireLifetime(key, half)
		},
		"the power fails after a write under a clock that was behind": func(t *testing.T, r *retentionRun) {
			r.clockError = -2 * time.Hour
			key := r.writeEntry()
			content, err := os.ReadFile(filepath.Join(r.options.Directory, holdsFileName))
			require.NoError(t, err)
			r.restart(time.Second, func(path string) { require.NoError(t, os.WriteFile(path, content, 0o600)) })
			r.clockError = 0
			r.SetPeerCutoff(time.Now().Add(-testRetention).UnixMilli())
			r.requireLifetime(key, testRetention)
		},
		"the ages are damaged": func(t *testing.T, r *retentionRun) {
			key := r.writeEntry()
			r.pass(half)
			r.restart(time.Hour, func(path string) { require.NoError(t, os.Truncate(path, 10)) })
			r.requireLifetime(key, testRetention)
		},
		"an earlier release kept no ages": func(t *testing.T, r *retentionRun) {
			key := r.writeEntry()
			r.pass(half)
			newer := buildWrite(media.TrackIndex, 1)
			newer.Time = time.Now().UnixMilli()
			r.commit(newer)
			r.restart(time.Hour, func(path string) { require.NoError(t, os.Remove(path)) })
			r.requireLifetime(key, half)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runRetention(t, test)
		})
	}
}

func TestPartFromAClockThatWasAheadIsDeletedOnTime(t *testing.T) {
	for _, restartCount := range []time.Duration{0, 3} {
		runRetention(t, func(t *testing.T, r *retentionRun) {
			r.clockError, r.expiresByAge = 24*time.Hour, true
			key := r.writeEntry()
			r.clockError = 0
			for range restartCount {
				r.pass(testRetention / 4)
				r.restart(time.Second, func(string) {})
			}
			r.requireLifetime(key, testRetention-restartCount*testRetention/4)
			require.Equal(t, []media.PartKey{key}, r.forgotten)
			require.Empty(t, r.indexLog.blocks)
			require.Zero(t, r.GetHealth().UsedBytes)
		})
	}
}

func TestPeerProvesTheAgeOfPartsAfterADowntimeOrOnAnEmptyDisk(t *testing.T) {
	for _, isDiskEmpty := range []bool{false, true} {
		runRetention(t, func(t *testing.T, peer *retentionRun) {
			options := peer.options
			if options.Directory = t.TempDir(); !isDiskEmpty {
				require.NoError(t, os.CopyFS(options.Directory, os.DirFS(peer.options.Directory)))
			}
			peer.pass(testRetention / 2)
			require.Zero(t, peer.GetProvenCutoff(2*testRetention), "the peer's retention is shorter")
			started := startStore(t, options)
			started.SetPeerCutoff(peer.GetProvenCutoff(testRetention))
			cutoff := time.UnixMilli(started.AdvanceCutoff(time.Now().Add(2 * time.Hour)))
			require.WithinRange(t, cutoff, time.Now().Add(-testRetention-2*time.Second), time.Now().Add(-testRetention))
		})
	}
}
