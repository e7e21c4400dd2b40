package audit

import (
	"bufio"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"
)

const (
	audioLimit      = 2 * time.Second
	contentAgeLimit = 6 * time.Second
	delayBudget     = 1500 * time.Millisecond
	// recoveryLimit is the time after a fault in which every state is normal again.
	recoveryLimit = 5 * time.Second
	// healthyDelayFigure is the age of a part's first frame on arrival, which no playout can undercut.
	healthyDelayFigure = "P5 delay of video while every region is healthy"
	// failoverTimeout is how long a viewer waits for a new entry before it tries another edge.
	failoverTimeout = 700 * time.Millisecond
)

// Message types of the push stream.
const (
	messageStatus = 1
	messageEntry  = 2
	messageInit   = 3
	messagePart   = 4
	messageGap    = 5
)

// Causes of a gap.
const (
	causeSlowReader = 3
	causeKeyframe   = 6
)

// viewer is what both protocols' viewers have. A viewer changes its edge every few seconds.
type viewer struct {
	name   string
	show   *show
	record *record
	client *http.Client
	random *rand.Rand
	// edgeURLs has one base URL of each edge, and edgeIndex selects the current one.
	edgeURLs  []string
	edgeIndex int
	cluster   *cluster
	// route has the last edges and the times of the moves to them, for messages.
	route []string
}

func (v *viewer) addToRoute(edgeURL string) {
	const maxLength = 4
	v.route = append(v.route[max(0, len(v.route)-maxLength+1):], fmt.Sprintf("%s at %.2fs", v.cluster.findSiteName(edgeURL), time.Since(v.record.startTime).Seconds()))
}

// selectNextEdge returns the channel's URL at another edge, and how long to stay there.
func (v *viewer) selectNextEdge() (channelURL string, stay time.Duration) {
	v.edgeIndex = (v.edgeIndex + 1) % len(v.edgeURLs)
	v.addToRoute(v.edgeURLs[v.edgeIndex])
	return v.edgeURLs[v.edgeIndex] + "/live/" + v.show.ID + "/", time.Second + time.Duration(v.random.Int64N(int64(8*time.Second)))
}

// pushEntry is what a viewer keeps of an entry.
type pushEntry struct {
	captureTime time.Time
	timescales  map[int]int64
	// audioOffset is the timeline's time minus the host's time in the entry's audio, if hasAudio.
	audioOffset time.Duration
	hasAudio    bool
}

// pushViewer implements the push stream of docs/protocols.md.
type pushViewer struct {
	viewer
	videoTrack           int
	isPositioned         bool
	nextEntry, nextVideo uint64
	needsKeyframe        bool
	entries              map[uint64]*pushEntry
	// skippedEntries has the start and the end of each gap on the entries.
	skippedEntries [][2]uint64
	// nextFrames has the number of each track's next frame, and hasGap whether a skip was signalled.
	nextFrames                                   map[int]int
	hasGap                                       map[int]bool
	hasInit                                      map[int]bool
	seenEvents                                   map[string]bool
	joinTime, audioArrivalTime, videoArrivalTime time.Time
}

func (v *pushViewer) run(ctx context.Context) {
	v.joinTime, v.videoArrivalTime = time.Now(), time.Now()
	v.entries, v.nextFrames, v.hasGap, v.seenEvents = map[uint64]*pushEntry{}, map[int]int{}, map[int]bool{}, map[string]bool{}
	for v.needsKeyframe = true; sleepContext(ctx, 20*time.Millisecond); {
		channelURL, stay := v.selectNextEdge()
		url := channelURL + "push?fallback=silence&tracks=audio," + formatTrack(v.videoTrack)
		if v.isPositioned {
			url += fmt.Sprintf("&from=%d&video_from=%d", v.nextEntry, v.nextVideo)
		}
		if v.needsKeyframe {
			url += "&align=keyframe"
		}
		v.readResponse(ctx, url, stay)
	}
}

func (v *pushViewer) readResponse(ctx context.Context, url string, stay time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, stay)
	defer cancel()
	// A join may have to wait for a cold channel.
	watchdog := time.AfterFunc(map[bool]time.Duration{true: failoverTimeout, false: stay}[v.isPositioned], cancel)
	defer watchdog.Stop()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return
	}
	received, err := v.client.Do(request)
	if err != nil {
		return
	}
	defer received.Body.Close()
	v.record.check("P5 a reconnecting viewer is not refused", !v.isPositioned || received.Header.Get("Livedge-Refusal") == "", "%s", url)
	if received.StatusCode != http.StatusOK {
		v.record.countEvent(fmt.Sprint("push responses with status ", received.StatusCode))
		return
	}
	v.hasInit = map[int]bool{}
	for reader, isFirst := bufio.NewReader(received.Body), true; ; isFirst = false {
		messageType, message, err := readPushMessage(reader)
		if err != nil {
			return
		}
		switch messageType {
		case messageEntry:
			watchdog.Reset(failoverTimeout)
			v.handleEntry(message)
		case messageInit:
			v.hasInit[message.readUint8()] = true
		case messagePart:
			v.handlePart(message)
		case messageGap:
			v.handleGap(message)
		}
		v.record.check("a push message is well-formed", !message.hasOverrun && (!isFirst || messageType == messageStatus), "%s: type %d", url, messageType)
	}
}

func readPushMessage(reader *bufio.Reader) (messageType byte, message *cursor, err error) {
	messageType, _ = reader.ReadByte() // The next read repeats the error.
	size, err := binary.ReadUvarint(reader)
	if err != nil {
		return 0, nil, err
	}
	message = &cursor{rest: make([]byte, size)}
	_, err = io.ReadFull(reader, message.rest)
	return messageType, message, err
}

// readEntryHeader reads an entry up to its tracks.
func readEntryHeader(message *cursor) (index uint64, captureTime time.Time) {
	message.readBytes(2)
	index, _, _, _ = message.readVarint(), message.readVarint(), message.readVarint(), message.readVarint()
	_, _, captureTime, _ = message.readVarint(), message.readVarint(), time.UnixMicro(message.readSignedVarint()), message.readVarint()
	return index, captureTime
}

func (v *pushViewer) handleEntry(message *cursor) {
	hash := hashContent(message.rest)
	index, captureTime := readEntryHeader(message)
	if !v.isPositioned {
		v.isPositioned, v.nextEntry, v.nextVideo = true, index, index
	}
	v.record.check("P3 entries are consecutive", index == v.nextEntry, "%s: entry %d, expected %d", v.name, index, v.nextEntry)
	v.record.checkConstant("P2 an entry never changes", fmt.Sprint(v.show.ID, "/", index), hash)
	entry := &pushEntry{captureTime: captureTime, timescales: map[int]int64{}}
	v.nextEntry, v.entries[index] = index+1, entry
	maps.DeleteFunc(v.entries, func(other uint64, _ *pushEntry) bool { return other < min(index, v.nextVideo) })
	for range message.readVarint() {
		track, flags := message.readUint8(), message.readUint8()
		entry.timescales[track] = int64(message.readVarint())
		_, _, _ = message.readVarint(), message.readVarint(), message.readVarint()
		v.hasGap[track] = v.hasGap[track] || flags&1 == 0
	}
	for range message.readVarint() {
		_, _, _ = message.readUint8(), message.readBytes(message.readVarint()), message.readVarint()
	}
	for range message.readVarint() {
		id := string(message.readBytes(message.readVarint()))
		_, _, _ = message.readBytes(message.readVarint()), message.readVarint(), message.readBytes(message.readVarint())
		v.record.check("a viewer gets an event once", !v.seenEvents[id] || v.show.mayHaveLostEvent(id), "%s: %s", v.name, id)
		v.show.checkEventPart(id, index)
		v.seenEvents[id] = true
	}
}

func (v *pushViewer) handleGap(message *cursor) {
	track, cause, from, to := message.readUint8(), message.readUint8(), message.readVarint(), message.readVarint()
	v.record.countEvent(fmt.Sprintf("push gaps on track %d with cause %d", min(track, trackVideo0), cause))
	if v.record.getSeverity() == severityHealthy {
		v.record.checkTimed("P3 no gap while every region is healthy", cause == causeKeyframe, "%s: track %d, %d to %d, cause %d", v.name, track, from, to, cause)
	}
	isInOrder := true
	switch v.hasGap[track] = true; track {
	case trackEntries:
		isInOrder, v.nextEntry, v.hasGap[trackAudio] = from == v.nextEntry, to, true
		v.skippedEntries = append(v.skippedEntries, [2]uint64{from, to})
		if v.nextVideo >= from {
			v.nextVideo, v.needsKeyframe, v.hasGap[v.videoTrack] = max(v.nextVideo, to), true, true
		}
	case v.videoTrack:
		isInOrder, v.nextVideo, v.needsKeyframe = from == v.nextVideo, to, true
	}
	v.record.check("P3 a gap is in order and has a cause", isInOrder && from < to && cause >= 1 && cause <= 6, "%s: track %d, %d to %d, cause %d", v.name, track, from, to, cause)
}

func (v *pushViewer) handlePart(message *cursor) {
	track, index := message.readUint8(), message.readVarint()
	subject, entry := fmt.Sprintf("%s %s/%d via %s", v.name, formatTrack(track), index, v.route), v.entries[index]
	// Video that trails the entries can reach an index that a gap on the entries has passed over.
	if entry == nil && track != trackAudio && slices.ContainsFunc(v.skippedEntries, func(gap [2]uint64) bool { return gap[0] <= index && index < gap[1] }) {
		v.record.countEvent("video parts whose entry was in a gap")
		entry = &pushEntry{captureTime: time.Now()}
	}
	if !v.record.check("a part follows its entry and its init", entry != nil && v.hasInit[track], "%s", subject) {
		return
	}
	samples, numbers := v.show.checkViewedPart(track, index, message.rest)
	v.record.checkLimit("P5 age of live media", time.Since(entry.captureTime), contentAgeLimit, subject)
	if track != trackAudio {
		v.record.check("P3 video parts are consecutive", index == v.nextVideo, "%s, expected %d", subject, v.nextVideo)
		v.record.check("P3 video resumes at a keyframe", !v.needsKeyframe || len(samples) > 0 && samples[0].isSync, "%s", subject)
		v.nextVideo, v.needsKeyframe = index+1, false
		v.observeVideo(numbers)
	}
	if len(numbers) == 0 {
		return
	}
	for _, number := range numbers {
		expected, hasStarted := v.nextFrames[track]
		v.record.check("P3 no frame is repeated", number >= expected, "%s: frame %d, expected %d", subject, number, expected)
		// An entry cannot signal audio frames that missed its cut.
		v.record.check("P3 no video frame is skipped without a signal", track == trackAudio || !hasStarted || number <= expected || v.hasGap[track],
			"%s: frame %d, expected %d", subject, number, expected)
		v.record.checkTimed("P3 no audio frame is skipped without a signal", track != trackAudio || !hasStarted || number <= expected || v.hasGap[track],
			"%s: frame %d, expected %d", subject, number, expected)
		v.nextFrames[track] = number + 1
	}
	// The entry of a later video part may already have set hasGap, and its gap message sets it again.
	v.hasGap[track] = false
	if len(numbers) == len(samples) {
		v.checkTiming(subject, entry, track, samples[len(samples)-1], numbers[len(numbers)-1])
	}
}

// observeVideo records the arrival of a video part whose frames have numbers.
func (v *pushViewer) observeVideo(numbers []int) {
	const minLoggedOutage = 5 * time.Second
	v.record.countEvent("video parts of " + v.show.ID)
	if outage := time.Since(v.videoArrivalTime); outage > minLoggedOutage {
		v.record.logEvent("%s has video again after %s", v.name, outage.Round(time.Millisecond))
	}
	v.videoArrivalTime = time.Now()
	if v.record.getSeverity() == severityHealthy && len(numbers) > 0 {
		v.record.addDuration(healthyDelayFigure, time.Since(v.show.getCaptureTime(v.videoTrack, numbers[0])))
	}
}

// checkTiming checks the age and the alignment of a part's last frame.
func (v *pushViewer) checkTiming(subject string, entry *pushEntry, track int, last sample, number int) {
	settings := v.show.encoding
	offset := time.Duration(float64(last.decodeTicks)/float64(entry.timescales[track])*float64(time.Second)) - settings.getDecodeTime(track, number)
	if track != trackAudio {
		frameDuration := settings.getDecodeTime(track, 1)
		v.record.check("P4 audio and video align within one frame", !entry.hasAudio || (offset-entry.audioOffset).Abs() <= frameDuration,
			"%s: offset %s, frame duration %s", subject, offset-entry.audioOffset, frameDuration)
		return
	}
	entry.audioOffset, entry.hasAudio = offset, true
	v.record.checkVideoAbsence("P4 time without arriving video", v.show, v.videoArrivalTime, subject)
	if !v.audioArrivalTime.IsZero() {
		v.record.checkLimit("P4 time between audio parts", time.Since(v.audioArrivalTime), audioLimit, subject)
		// A join starts at the last keyframe, so media from before it is old through no delay.
		age := min(time.Since(v.show.getCaptureTime(track, number)), time.Since(v.joinTime))
		v.record.checkLimit(arrivingAudioRule, age, audioLimit, subject)
	}
	v.audioArrivalTime = time.Now()
}
