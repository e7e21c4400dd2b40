package ingest

import (
	"context"
	"iter"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/ingest/timeline"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/replica"
	"github.com/sobel-market/livedge/internal/node/service/servicetest"
	"github.com/sobel-market/livedge/internal/protocol/publish"
	"github.com/sobel-market/livedge/internal/testbed/knownbug"
)

const audioFrameDuration = 64 * time.Millisecond

// memoryLog is a logReader, and the timeline.Log of each of its generations.
type memoryLog struct {
	*testing.T
	now     time.Time
	records []*media.IndexRecord
}

func (l *memoryLog) Append(part media.Part) {
	if part.Track != media.TrackIndex {
		return
	}
	record, err := media.DecodeIndexRecord(part.Payload)
	require.NoError(l, err)
	l.records = append(l.records, record)
}

func (*memoryLog) FindSaved(media.Track, uint64) (media.SaveNotice, bool) {
	return media.SaveNotice{}, false
}

func (l *memoryLog) ScanIndex(_ context.Context, _ string, from, _ time.Time) iter.Seq2[*media.IndexRecord, error] {
	return func(yield func(*media.IndexRecord, error) bool) {
		for _, record := range l.records {
			if record.Entry.CaptureTime.Add(record.Entry.Duration).After(from) && !yield(record, nil) {
				return
			}
		}
	}
}

func (l *memoryLog) ReadTail(_ context.Context, _ *cluster.Channel, set *cluster.ReplicaSet, _ uint64) ([]*media.IndexRecord, error) {
	for _, record := range slices.Backward(l.records) {
		if media.GenerationOf(record.Entry.Index) == set.Generation {
			return []*media.IndexRecord{record}, nil
		}
	}
	return nil, nil
}

func (l *memoryLog) ReadPart(_ context.Context, key media.PartKey) ([]byte, error) {
	for _, record := range l.records {
		if record.Entry.Index == key.Index {
			return record.Encode(), nil
		}
	}
	return nil, replica.ErrLost
}

// cutGeneration saves the audio of a session that started sessionAge ago, between the decode times from and to. None arrives before from + delay.
func (l *memoryLog) cutGeneration(generation uint32, sessionAge, from, to, delay time.Duration) {
	sessionStart := l.now.Add(-sessionAge)
	cutter, err := timeline.NewCutter(timeline.Options{
		Channel: testChannel, Log: l, NextIndex: media.FirstIndex(generation), ReconnectWindow: time.Minute, Acknowledge: func(publish.Acknowledgement) {},
	}, sessionStart.Add(from+delay))
	require.NoError(l, err)
	start := publish.Start{Session: uint64(sessionStart.UnixMicro())}
	start.FirstUnacknowledged[media.TrackAudio] = uint64(from / audioFrameDuration)
	cutter.Start(start, sessionStart.Add(from+delay))
	require.NoError(l, cutter.Configure(media.TrackConfig{Track: media.TrackAudio, Data: []byte{0x14, 0x08}}))
	for number := from / audioFrameDuration; number < to/audioFrameDuration; number++ {
		frame := publish.Frame{Track: media.TrackAudio, Number: uint64(number), DecodeTime: number * audioFrameDuration, Size: 1, Data: []byte{1}}
		require.NoError(l, cutter.AddFrame(frame, sessionStart.Add(max(frame.DecodeTime, from+delay))))
	}
	cutter.Finish(false, sessionStart.Add(max(to, from+delay)))
}

// deleteEntries removes the entries whose age is between minAge and maxAge.
func (l *memoryLog) deleteEntries(minAge, maxAge time.Duration) {
	l.records = slices.DeleteFunc(l.records, func(record *media.IndexRecord) bool {
		age := l.now.Sub(record.Entry.CaptureTime)
		return age > minAge && age < maxAge
	})
}

// checkUnknownID returns the error of a new origin for an ID that l lacks.
func (l *memoryLog) checkUnknownID() error {
	nodes := servicetest.Start(l.T, servicetest.Options{Nodes: []cluster.Node{{Name: "a", Role: cluster.RoleRegional, Region: "a"}}})
	nextIndex := l.records[len(l.records)-1].Entry.Index + 1
	record := cluster.Channel{ID: testChannel, ReplicaSet: cluster.ReplicaSet{Generation: 1}}
	for ; record.Generation < media.GenerationOf(nextIndex); record.Generation++ {
		record.EarlierSets = append(record.EarlierSets, record.ReplicaSet)
	}
	nodes.PutChannel(record)
	hosts := &Service{env: nodes.Node("a").Environment, reader: l, archive: &eventArchive{}}
	_, err := hosts.findEarlierEvent(l.Context(), historyKey{testChannel, nextIndex, true}, appendEventRequest{Event: media.Event{ID: "bid"}, ReceivedAt: l.now})
	return err
}

func TestUnknownEventIDIsRefusedOnlyAfterALossOfEntries(t *testing.T) {
	const sessionAge, shortOutage = 12 * time.Minute, 5 * time.Second
	for name, test := range map[string]struct {
		// Generation 1 ends at sealAge. The host's oldest unacknowledged frame has backlogAge.
		sealAge, backlogAge    time.Duration
		minLostAge, maxLostAge time.Duration
		emptyGenerationCount   uint32
		isRefused              bool
	}{
		"restart":                           {sealAge: shortOutage, backlogAge: shortOutage},
		"restart with a resend":             {sealAge: shortOutage, backlogAge: 2 * shortOutage},
		"two restarts":                      {sealAge: shortOutage, backlogAge: shortOutage, emptyGenerationCount: 1},
		"outage that overflows the backlog": {sealAge: 10 * time.Minute, backlogAge: 5 * time.Minute},
		"that outage with two restarts":     {sealAge: 10 * time.Minute, backlogAge: 5 * time.Minute, emptyGenerationCount: 1},
		"hole before the lifetime of an ID": {sealAge: shortOutage, backlogAge: shortOutage, minLostAge: 6 * time.Minute, maxLostAge: 7 * time.Minute},
		"rollback by one minute":            {sealAge: time.Minute, backlogAge: shortOutage, isRefused: true},
		"rollback by ten minutes":           {sealAge: 10 * time.Minute, backlogAge: shortOutage, isRefused: true},
		"hole":                              {sealAge: shortOutage, backlogAge: shortOutage, minLostAge: time.Minute, maxLostAge: 2 * time.Minute, isRefused: true},
		"hole at the start of the scan":     {sealAge: shortOutage, backlogAge: shortOutage, minLostAge: time.Minute, maxLostAge: 7 * time.Minute, isRefused: true},
	} {
		t.Run(name, func(t *testing.T) {
			log := &memoryLog{T: t, now: time.Now()}
			log.cutGeneration(1, sessionAge, 0, sessionAge-test.sealAge, 0)
			log.deleteEntries(test.minLostAge, test.maxLostAge)
			log.cutGeneration(2+test.emptyGenerationCount, sessionAge, sessionAge-test.backlogAge, sessionAge, test.backlogAge)
			if err := log.checkUnknownID(); test.isRefused {
				require.ErrorContains(t, err, "cannot be checked")
			} else {
				require.NoError(t, err)
			}
		})
	}
}

func TestEventIDIsNotTakenForUnknownAfterARollbackOfEveryDiskBeforeANewSession(t *testing.T) {
	knownbug.ExpectFailure(t, "WRONG-24", func(t *testing.T) {
		log := &memoryLog{T: t, now: time.Now()}
		log.cutGeneration(1, 2*time.Minute, 0, 110*time.Second, 0)
		log.deleteEntries(0, time.Minute)
		log.cutGeneration(2, 5*time.Second, 0, 5*time.Second, 0)
		require.Error(t, log.checkUnknownID())
	})
}

// No log tells this rollback from a cold start, so its IDs are forgotten. A repeated one then makes an event with another sequence.
func TestRollbackOfEveryDiskBeforeANewSessionReusesNoEventSequence(t *testing.T) {
	log := &memoryLog{T: t, now: time.Now()}
	log.cutGeneration(1, 2*time.Minute, 0, 110*time.Second, 0)
	log.deleteEntries(0, time.Minute)
	keptCount := len(log.records)
	log.cutGeneration(2, 5*time.Second, 0, 5*time.Second, 0)
	require.NoError(t, log.checkUnknownID())
	require.Equal(t, media.FirstIndex(1)+1, log.records[keptCount-1].Entry.NextEventSequence)
	require.Equal(t, media.FirstIndex(2)+1, log.records[keptCount].Entry.NextEventSequence)
}
