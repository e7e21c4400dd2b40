package edge

import (
	"bytes"
	"strconv"
	"sync"
	"time"

	"github.com/sobel-market/livedge/internal/control/plan"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/shows"
	"github.com/sobel-market/livedge/internal/protocol/push"
	"github.com/sobel-market/livedge/internal/storage/catalog"
)

// maxStartDelay bounds the CMCD key msd.
const maxStartDelay = 10 * time.Minute

// audienceReporter passes each viewer sample on for the figures of the shows.
type audienceReporter struct {
	*shows.AudienceRelay
	// lastSecond is the Unix second of the last viewer sample. Only takeViewerSample uses it.
	lastSecond int64

	mutex sync.Mutex // guards firstFrames
	// firstFrames has the start delays of each channel since the last viewer sample.
	firstFrames map[string]catalog.Histogram
}

// parseStartDelay returns the key msd of CMCD, the time from a join until its first frame, or 0.
func parseStartDelay(cmcd []byte) time.Duration {
	for pair := range bytes.SplitSeq(cmcd, []byte(",")) {
		if value, found := bytes.CutPrefix(pair, []byte("msd=")); found {
			milliseconds, _ := strconv.ParseUint(string(value), 10, 32) // An invalid value is 0 or too large.
			if delay := time.Duration(milliseconds) * time.Millisecond; delay <= maxStartDelay {
				return delay
			}
		}
	}
	return 0
}

func (r *audienceReporter) addStartDelay(channel string, delay time.Duration) {
	if delay == 0 {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.firstFrames == nil {
		r.firstFrames = map[string]catalog.Histogram{}
	}
	histogram := r.firstFrames[channel]
	histogram.Observe(delay, 1)
	r.firstFrames[channel] = histogram
}

func (r *audienceReporter) addViewerSample(viewerSample *nodeViewerSample, schedule push.ReportSchedule) {
	r.mutex.Lock()
	firstFrames := r.firstFrames
	r.firstFrames = nil
	r.mutex.Unlock()
	// Two samples in one second would count their viewers twice in the peak.
	second := max(viewerSample.time.Unix(), r.lastSecond+1)
	if second > viewerSample.time.Unix()+1 {
		r.lastSecond = min(r.lastSecond, viewerSample.time.Unix()+1)
		return
	}
	r.lastSecond = second
	for id, measured := range viewerSample.channels {
		var report plan.ChannelReport
		for track := range media.TrackCount {
			report.Viewers[track] = measured.pushViewers[track] + measured.hlsViewers[track]
		}
		measured.fillReport(&report)
		sample := catalog.Sample{Viewers: report.Viewers, FirstFrames: firstFrames[id]}
		if measured.hasEnded || sample.CountViewers() == 0 {
			continue
		}
		// A busy node asks for fewer reports, so each stands for more viewing time.
		for _, player := range report.Players {
			if player.Track != media.TrackIndex {
				sample.Delays.Observe(player.Delay, schedule.ReportIntervalMilliseconds)
			}
		}
		r.Add(id, second, &sample)
	}
}
