package timeline

import (
	"fmt"
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

// maxAdvisedKeyframeInterval is 2 s and a tolerance for frame rates such as 29.97.
const maxAdvisedKeyframeInterval = 2100 * time.Millisecond

// TrackStatus describes one track of the current show.
type TrackStatus struct {
	Track      media.Track `json:"track"`
	Codec      string      `json:"codec"`
	Width      int         `json:"width,omitempty"`
	Height     int         `json:"height,omitempty"`
	SampleRate int         `json:"sample_rate,omitempty"`
	Channels   int         `json:"channels,omitempty"`
	// Bitrate is measured, in bit/s.
	Bitrate                 int     `json:"bitrate"`
	FrameRate               float64 `json:"frame_rate,omitempty"`
	KeyframeIntervalSeconds float64 `json:"keyframe_interval_seconds,omitempty"`
	// LagMilliseconds is how long the track constantly arrives after the others. It adds to the show's delay.
	LagMilliseconds int64 `json:"lag_ms,omitempty"`
	// Present is false if the latest entry has filler on this track.
	Present bool `json:"present"`
	// IsDerived marks a rendition from a transcoder. Its Bitrate is the encoder's target.
	IsDerived bool `json:"derived,omitempty"`
	// Warnings name the encoder settings that the host should change.
	Warnings []string `json:"warnings,omitempty"`
}

// DescribeTracks returns the tracks of the latest entry of a live show.
func (c *Cutter) DescribeTracks() (tracks []TrackStatus) {
	if !c.IsLive() {
		return nil
	}
	for _, trackEntry := range c.last.ListHostTracks() {
		description := c.layout[trackEntry.Track].description
		status := TrackStatus{
			Track: trackEntry.Track, Codec: description.Codec, Width: description.Width, Height: description.Height,
			SampleRate: description.SampleRate, Channels: description.Channels, Present: trackEntry.Present && !trackEntry.IsBlank,
		}
		if input := c.findInput(trackEntry.Track); input != nil {
			status.Bitrate, status.KeyframeIntervalSeconds = input.measureBitrate(), input.keyframeInterval.Seconds()
			status.LagMilliseconds, status.Warnings = input.lag.findReported().Milliseconds(), input.listWarnings()
			if input.frameInterval > 0 {
				status.FrameRate = float64(time.Second) / float64(input.frameInterval)
			}
		}
		tracks = append(tracks, status)
	}
	return append(tracks, c.describeDerivedTracks(tracks)...)
}

// describeDerivedTracks takes the host's tracks, whose last is the source.
func (c *Cutter) describeDerivedTracks(hostTracks []TrackStatus) (tracks []TrackStatus) {
	for _, declared := range c.derivation.declared {
		source, description := hostTracks[len(hostTracks)-1], declared.description
		trackEntry, _ := c.last.FindTrack(declared.config.Track)
		tracks = append(tracks, TrackStatus{
			Track: trackEntry.Track, Codec: description.Codec, Width: description.Width, Height: description.Height, Bitrate: declared.config.Bitrate,
			FrameRate: source.FrameRate, KeyframeIntervalSeconds: source.KeyframeIntervalSeconds, Present: trackEntry.Present, IsDerived: true,
		})
	}
	return tracks
}

func (i *input) listWarnings() (warnings []string) {
	if i.keyframeInterval > maxAdvisedKeyframeInterval {
		warnings = append(warnings, fmt.Sprintf("the keyframe interval is %.1f s or more, and viewers who join wait for a keyframe: "+
			"set it to 1 or 2 s (OBS: Settings > Output > Output Mode: Advanced > Keyframe Interval)", i.keyframeInterval.Seconds()))
	}
	if i.isPushOnly() {
		warnings = append(warnings, "below 5 frames a second, stock HLS players get a slate for pictures that are reordered: turn off B-frames")
	}
	if lag := i.lag.findReported(); lag > 0 {
		warnings = append(warnings, fmt.Sprintf("the track arrives %d ms after the others, which adds to the delay: "+
			"turn off the encoder's lookahead and buffering (x264: tune zerolatency)", lag.Milliseconds()))
	}
	return warnings
}

// HasBacklog reports whether the session has yet to send frames from before end, frames that it skipped, or the data of video that is older than HoldDelay.
func (c *Cutter) HasBacklog(end, now time.Time) bool {
	if c.session == nil || c.session.receivedUntil.Before(end) {
		return true
	}
	for input := range c.session.listInputs() {
		if input.hasSkippedFrames() {
			return true
		}
		for held := range input.held.listFrames() {
			if held.Data == nil && !held.isDiscarded && now.Sub(held.findCaptureTime()) > HoldDelay {
				return true
			}
		}
	}
	return false
}

// hasSkippedFrames reports whether a frame that was unacknowledged at the latest Start is missing before the newest live one.
func (i *input) hasSkippedFrames() bool {
	for number := i.session.firstUnacknowledged[i.track]; number < i.nextHeader; number++ {
		if named := i.findRange(number); named != nil {
			number = named.end() - 1
		} else if i.held.find(number) == nil {
			return true
		}
	}
	return false
}
