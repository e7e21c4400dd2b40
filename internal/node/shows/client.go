package shows

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/replica"
	"github.com/sobel-market/livedge/internal/node/service"
	"github.com/sobel-market/livedge/internal/protocol/wire"
	"github.com/sobel-market/livedge/internal/storage/recording"
)

// callTimeout bounds the wait for all replicas of a channel.
const callTimeout = 20 * time.Second

func call(ctx context.Context, env *environment, name, method string, request any) ([]byte, error) {
	body, err := json.Marshal(request)
	if err != nil {
		return nil, err
	}
	return env.Transport.callBytes(ctx, name, method, body)
}

func callJSON[Response any](ctx context.Context, env *environment, name, method string, request any) (response Response, _ error) {
	body, err := call(ctx, env, name, method, request)
	if err != nil {
		return response, err
	}
	return response, json.Unmarshal(body, &response)
}

// callReplicas returns the first answer of the replicas of record. It asks the cataloger first, so that one cache serves every caller.
func callReplicas(ctx context.Context, env *environment, record *cluster.Channel, method string, request any) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	var firstErr error
	for _, name := range orderReplicas(env, record.Replicas) {
		response, err := call(ctx, env, name, method, request)
		if err == nil {
			return response, nil
		} else if firstErr == nil {
			firstErr = err
		}
	}
	return nil, fmt.Errorf("no replica of channel %s can answer for its shows: %w", record.ID, firstErr)
}

// List returns every show of record that was saved before the call, newest first. It works on a node of any role that serves the API.
func List(ctx context.Context, env *service.Environment, record *cluster.Channel) (summaries []Summary, _ error) {
	response, err := callReplicas(ctx, newEnvironment(env), record, methodList, newChannelKey(record))
	if err != nil {
		return nil, err
	}
	err = json.Unmarshal(response, &summaries)
	sortRestoredShows(summaries, time.UnixMicro(int64(env.Directory.Members().ClusterID)))
	return summaries, err
}

// sortRestoredShows orders the shows that ended before restoredAt by their start. The backlog
// of a replaced host can be such a show, and follow its successor's in the log.
func sortRestoredShows(summaries []Summary, restoredAt time.Time) {
	first := len(summaries)
	for first > 0 && summaries[first-1].HasEnded && summaries[first-1].End.Before(restoredAt) {
		first--
	}
	slices.SortStableFunc(summaries[first:], func(a, b Summary) int { return b.Start.Compare(a.Start) })
}

// FileStatus is the answer for a file of a replay. The values are transmitted.
type FileStatus uint8

// The answers for a file.
const (
	FileFound FileStatus = iota
	FileAbsent
	// FileExpired means that retention has removed the media, and that there is no archive.
	FileExpired
	// FileFailed has the cause as its content.
	FileFailed
)

// File is a file of a replay.
type File struct {
	Status FileStatus
	// Lifetime is how long the answer may be served.
	Lifetime time.Duration
	// AccessVersion is that of the channel's record at the replica.
	AccessVersion uint64
	// CaptureTime is set for a thumbnail.
	CaptureTime time.Time
	Content     []byte
}

func (f *File) encode() []byte {
	header := binary.AppendUvarint(binary.AppendUvarint([]byte{byte(f.Status)}, uint64(f.Lifetime.Milliseconds())), f.AccessVersion)
	return append(binary.AppendVarint(header, f.CaptureTime.UnixMicro()), f.Content...)
}

func decodeFile(encoded []byte) (File, error) {
	reader := wire.NewReader(encoded)
	file := File{FileStatus(reader.ReadUint8()), time.Duration(reader.ReadUvarint()) * time.Millisecond, reader.ReadUvarint(), time.UnixMicro(reader.ReadVarint()), reader.ReadRemaining()}
	return file, reader.Err()
}

// ThumbnailName is the file with a recent picture of the live show, which needs no show ID.
const ThumbnailName = "thumbnail.jpg"

// ReadFile returns the file called name, for which see replay.ParseName, of a show of record.
func ReadFile(ctx context.Context, env *service.Environment, record *cluster.Channel, showID, name string) (File, error) {
	method := methodReadFile
	if name == ThumbnailName {
		method = methodReadThumbnail
	}
	response, err := callReplicas(ctx, newEnvironment(env), record, method, fileRequest{newChannelKey(record), showID, name})
	if err != nil {
		return File{}, err
	}
	return decodeFile(response)
}

// ArchiveReader is the recording.Store of one export of a channel: the replicas, and the archive for what has expired there.
type ArchiveReader struct {
	env    *environment
	record *cluster.Channel
	log    recording.Store
	// archivedEnd follows the last entry that a scan has taken from the archive.
	archivedEnd atomic.Uint64
}

// NewArchiveReader returns an ArchiveReader for the channel of record, whose replicas log reads.
func NewArchiveReader(env *service.Environment, record *cluster.Channel, log recording.Store) *ArchiveReader {
	return &ArchiveReader{env: newEnvironment(env), record: record, log: log}
}

// ReadPart implements recording.Store.
func (r *ArchiveReader) ReadPart(ctx context.Context, key media.PartKey) ([]byte, error) {
	if key.Index < r.archivedEnd.Load() {
		if payload, err := r.readArchived(ctx, key, false); !errors.Is(err, replica.ErrRemoved) {
			return payload, err
		}
	}
	payload, err := r.log.ReadPart(ctx, key)
	if payload == nil && errors.Is(err, replica.ErrAbsent) {
		if archived, archiveErr := r.readArchived(ctx, key, !errors.Is(err, replica.ErrRemoved)); !errors.Is(archiveErr, replica.ErrRemoved) {
			return archived, archiveErr
		}
	}
	return payload, err
}

// readArchived is ReadPart for the archive alone. The error for an entry that it lacks is replica.ErrRemoved.
func (r *ArchiveReader) readArchived(ctx context.Context, key media.PartKey, isAbsentFromLog bool) ([]byte, error) {
	response, err := callReplicas(ctx, r.env, r.record, methodReadArchive, slotRequest{newChannelKey(r.record), uint8(key.Track), key.Index, isAbsentFromLog})
	if err != nil || len(response) == 0 || int(response[0]) >= len(slotErrors) {
		return nil, errors.Join(replica.ErrUnknown, err)
	} else if len(response) == 1 {
		return nil, slotErrors[response[0]]
	}
	return response[1:], slotErrors[response[0]]
}

// ScanIndex implements recording.Store. It takes from the archive each run of entries that the replicas omit.
func (r *ArchiveReader) ScanIndex(ctx context.Context, channel string, from, to time.Time) iter.Seq2[*media.IndexRecord, error] {
	return func(yield func(*media.IndexRecord, error) bool) {
		request, isFirst, coversEnd := scanRequest{channelKey: newChannelKey(r.record), From: from, To: to}, true, false
		for record, err := range r.log.ScanIndex(ctx, channel, from, to) {
			if err != nil {
				yield(nil, err)
				return
			}
			request.Next = record.Entry.Index
			coversStart := isFirst && !record.Entry.CaptureTime.After(from)
			if !coversStart && !r.scanArchive(ctx, request, yield) || !yield(record, nil) {
				return
			}
			request.First, isFirst = record.Entry.Index+1, false
			coversEnd = !to.IsZero() && !record.Entry.CaptureTime.Add(record.Entry.Duration).Before(to)
		}
		// A restored log, or a replica that was away, has only the start of what the archive has.
		if request.Next = math.MaxInt64; !coversEnd {
			r.scanArchive(ctx, request, yield)
		}
	}
}

// scanArchive returns false if the iteration has ended.
func (r *ArchiveReader) scanArchive(ctx context.Context, request scanRequest, yield func(*media.IndexRecord, error) bool) bool {
	for request.First < request.Next {
		response, err := callReplicas(ctx, r.env, r.record, methodScanArchive, request)
		reader := wire.NewReader(response)
		for request.First = reader.ReadUvarint(); err == nil && reader.Len() > 0; {
			var record *media.IndexRecord
			if record, err = media.DecodeIndexRecord(reader.ReadBytes()); err != nil {
				break
			}
			entry := &record.Entry
			if !request.To.IsZero() && !entry.CaptureTime.Before(request.To) {
				continue
			}
			r.archivedEnd.Store(max(r.archivedEnd.Load(), entry.Index+1))
			if entry.CaptureTime.Add(entry.Duration).After(request.From) && !yield(record, nil) {
				return false
			}
		}
		if err = errors.Join(err, reader.Err()); err != nil {
			yield(nil, fmt.Errorf("read the archive: %w", err))
			return false
		}
	}
	return true
}
