package shows

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/media/thumbnail"
	"github.com/sobel-market/livedge/internal/protocol/fmp4"
	"github.com/sobel-market/livedge/internal/storage/recording/source"
	"github.com/sobel-market/livedge/internal/system/bytecache"
)

const (
	// A thumbnail is served until it is thumbnailMargin younger than max_content_age.
	thumbnailMargin = time.Second
	// minThumbnailLifetime bounds how often a channel's thumbnail is made. If the last keyframe is too old for it, the newest picture is decoded.
	minThumbnailLifetime = 1500 * time.Millisecond
	// A request waits for up to maxThumbnailWait until ffmpeg may start, which then has thumbnailTimeout.
	maxThumbnailWait = 2 * time.Second
	thumbnailTimeout = 4 * time.Second
	// minThumbnailPixels selects the lowest rendition that is large enough.
	minThumbnailPixels = 480 * 270
)

// handleReadThumbnail needs no catalog. The cataloger makes the thumbnail, so that edges need none of the channel's media for it.
func (s *Service) handleReadThumbnail(ctx context.Context, key channelKey) ([]byte, error) {
	c, err := s.findReplicatedChannel(key)
	if err != nil {
		return nil, err
	}
	record := c.getRecord()
	file, err := getCached[File](ctx, c, fmt.Sprint("thumbnail ", key.FirstGeneration, " ", record.AccessVersion), func(ctx context.Context) (bytecache.Entry[any], error) {
		file, err := c.makeThumbnail(ctx, record)
		if file.Lifetime = listingLifetime; file.Status == FileFound {
			file.Lifetime = max(s.getThumbnailLifetime(file.CaptureTime), listingLifetime)
		}
		return bytecache.Entry[any]{Value: file, Size: len(file.Content), Lifetime: file.Lifetime}, err
	})
	if file.Status == FileFound {
		file.Lifetime = max(s.getThumbnailLifetime(file.CaptureTime), 0)
	}
	file.AccessVersion = max(file.AccessVersion, record.AccessVersion)
	return file.encode(), err
}

func (s *Service) getThumbnailLifetime(captureTime time.Time) time.Duration {
	return s.env.Config.MaxContentAge - thumbnailMargin - s.now().Sub(captureTime)
}

func (c *channel) makeThumbnail(ctx context.Context, record *cluster.Channel) (file File, err error) {
	s := c.service
	status := s.log.GetLogStatus(c.key.ID)
	switch last := status.Last; {
	case !status.IsCaughtUp && !status.IsClosed:
		return file, errors.New("the replica is catching up")
	case last == nil || last.EndOfShow || s.now().Sub(last.CaptureTime) > s.env.Config.ReconnectWindow+s.env.Config.MaxContentAge:
		return File{Status: FileAbsent}, nil
	case s.getThumbnailLifetime(last.CaptureTime) <= 0:
		return file, errors.New("the replica has no recent entry")
	}
	waitContext, cancel := context.WithTimeout(ctx, maxThumbnailWait)
	defer cancel()
	file = File{Status: FileAbsent}
	err = s.thumbnails.run(waitContext, func() (err error) {
		ctx, cancel := context.WithTimeout(ctx, thumbnailTimeout)
		defer cancel()
		last := s.log.GetLogStatus(c.key.ID).Last
		if last == nil {
			return nil
		}
		accessUnits, pictureIndex, captureTime := c.readLatestPictures(last.Index, findMinPictureVersion(record, last))
		if len(accessUnits) > 0 && s.getThumbnailLifetime(captureTime) > 0 {
			s.metrics.thumbnails.Inc()
			file = File{Status: FileFound, CaptureTime: captureTime, AccessVersion: last.AccessVersion}
			file.Content, err = thumbnail.Encode(ctx, accessUnits, pictureIndex)
		}
		return err
	})
	if errors.Is(err, context.DeadlineExceeded) {
		err = errors.New("the channel's regional node has no CPU time for a thumbnail")
	}
	if err != nil {
		// The other replicas are not asked, since that would triple the load.
		return File{Status: FileFailed, Content: []byte(err.Error())}, nil //nolint:nilerr // The file has the error.
	}
	return file, nil
}

// findMinPictureVersion returns the access version below which an entry may be from the private time of a channel that is now public.
func findMinPictureVersion(record *cluster.Channel, last *media.IndexEntry) uint64 {
	if record.Private && last.AccessVersion <= record.AccessVersion {
		return 0
	}
	return max(record.AccessVersion, last.AccessVersion)
}

// readLatestPictures returns the last keyframe on this node's disk, and if that is too old, the pictures since.
// With intra refresh it returns those since the keyframe before.
// captureTime is not after that of the picture at pictureIndex, whose entry has at least minAccessVersion.
func (c *channel) readLatestPictures(lastIndex, minAccessVersion uint64) (accessUnits [][]byte, pictureIndex int, captureTime time.Time) {
	s := c.service
	readFrames := func(entry *media.IndexEntry, track media.Track) []media.Frame {
		if trackEntry, _ := entry.FindTrack(track); !trackEntry.Present || trackEntry.IsBlank {
			return nil
		}
		frames, _ := media.DecodeFrames(nil, s.log.ReadLocal(media.PartKey{Channel: c.key.ID, Track: track, Index: entry.Index})) // A missing part has none.
		return frames
	}
	// later has the entries after the current one, the last first.
	var later []*media.IndexEntry
	// refreshIndexes has, for each track, the entry after the current one whose keyframe is not a whole picture, or 0.
	var refreshIndexes [media.TrackCount]uint64
	maxCount := uint64(source.KeyframeSearchWindow / media.MinPartDuration)
	for count := range min(maxCount, lastIndex-media.FirstIndex(media.GenerationOf(lastIndex))+1) {
		record, err := media.DecodeIndexRecord(s.log.ReadLocal(media.PartKey{Channel: c.key.ID, Index: lastIndex - count}))
		if err != nil {
			later = nil
			continue
		} else if record.Entry.EndOfShow {
			break
		}
		for _, track := range orderThumbnailTracks(&record.Entry) {
			frames := readFrames(&record.Entry, track)
			if len(frames) == 0 || !frames[0].Keyframe {
				continue
			}
			captureTime = record.Entry.CaptureTime
			isAllowed := record.Entry.AccessVersion >= minAccessVersion
			if refreshIndexes[track] == 0 && !thumbnail.IsSelfContained(frames[0].Data) {
				refreshIndexes[track] = record.Entry.Index
				continue
			} else if refreshIndexes[track] == 0 && isAllowed && s.getThumbnailLifetime(captureTime) >= minThumbnailLifetime {
				return [][]byte{frames[0].Data}, 0, captureTime
			}
			for _, entry := range slices.Backward(later) {
				next := readFrames(entry, track)
				if len(next) == 0 && entry.Index <= refreshIndexes[track] {
					return nil, 0, captureTime
				} else if len(next) == 0 {
					break
				}
				pictureIndex, captureTime, frames = len(frames), entry.CaptureTime, append(frames, next...)
				isAllowed = entry.AccessVersion >= minAccessVersion
			}
			if !isAllowed {
				return nil, 0, captureTime
			}
			for _, frame := range frames {
				accessUnits = append(accessUnits, frame.Data)
			}
			return accessUnits, pictureIndex, captureTime
		}
		later = append(later, &record.Entry)
	}
	return nil, 0, captureTime
}

// orderThumbnailTracks returns the renditions whose part of entry starts with a keyframe: those that are large enough from the lowest up, and then the others.
func orderThumbnailTracks(entry *media.IndexEntry) (tracks []media.Track) {
	for _, track := range entry.ListHostTracks() {
		if !track.Track.IsVideo() || !track.Keyframe {
			continue
		}
		var description fmp4.Description
		if position := slices.IndexFunc(entry.Configs, func(config media.TrackConfig) bool { return config.Track == track.Track }); position >= 0 {
			description, _ = fmp4.Describe(entry.Configs[position]) // An invalid one has no size.
		}
		if description.Width*description.Height >= minThumbnailPixels {
			tracks = slices.Insert(tracks, 0, track.Track)
		} else {
			tracks = append(tracks, track.Track)
		}
	}
	return tracks
}
