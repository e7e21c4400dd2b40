package replica

import (
	"context"
	"encoding/binary"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/network/transport"
	"github.com/sobel-market/livedge/internal/protocol/wire"
	"github.com/sobel-market/livedge/internal/storage/replication"
)

const (
	// readMethod takes a PartKey and a count. It returns the slot's SlotState, the
	// replica set's version and the payloads of up to count consecutive saved slots.
	readMethod = "replica.read.v1"
	// extendedReadMarker follows the count in a request whose sender knows slotUnproven and slotUnsaved.
	extendedReadMarker = 1
	// rangeMethod takes a rangeRequest and returns an indexRange.
	rangeMethod = "replica.range.v1"
	// pageSize is the largest count of readMethod.
	pageSize = 256
	// slotExpired replaces SlotAbsent in a response for a slot before the replica's oldest one.
	slotExpired replication.SlotState = 128
	// slotUnproven replaces SlotAbsent in a sealed stream, where two old disks may have forgotten the slot.
	slotUnproven replication.SlotState = 129
	// slotUnsaved replaces SlotLost if the payload of a part that is not saved follows.
	slotUnsaved replication.SlotState = 130
	// slotProvisional replaces SlotSaved if Machine.IsProvisional is true for one of the payloads.
	slotProvisional replication.SlotState = 131
	// expiryStepsPerRetention is at most the number of steps in which the store's cutoff passes one retention.
	expiryStepsPerRetention = 128
)

type rangeRequest struct {
	Channel          string `json:"channel"`
	Generation       uint32 `json:"generation"`
	UnixMilliseconds int64  `json:"unix_ms"`
	// needsOldestEntries makes the caller wait for a slow replica that may retain more than the others.
	needsOldestEntries bool
}

// indexRange spans the entries that a replica holds from the requested time on.
type indexRange struct {
	First uint64 `json:"first"`
	Next  uint64 `json:"next"`
	// Repaired, Searching and Version are from replication.Status.
	Repaired  bool   `json:"repaired"`
	Searching bool   `json:"searching"`
	Version   uint64 `json:"version"`
	// CaughtUp reports a voter of a stream that is not sealed. It knows every slot of its replica index, also before its repair.
	CaughtUp bool `json:"caught_up"`
	// FirstMissing and OlderEnd are the results of Machine.FindUncopiedRange.
	FirstMissing uint64 `json:"first_missing"`
	OlderEnd     uint64 `json:"older_end"`
	// Entries below ExpiredEnd are older than the replica's Retention.
	ExpiredEnd uint64        `json:"expired_end"`
	Retention  time.Duration `json:"retention_ns"`
	// SearchesCaller is the result of Machine.IsUnsearched.
	SearchesCaller bool `json:"searches_caller"`
	// ClockSteps is the result of Machine.FindClockSteps.
	ClockSteps []replication.IndexSpan `json:"clock_steps,omitempty"`
	// TopCaptureTime is that of the replica's last saved entry, or zero.
	TopCaptureTime time.Time `json:"top_capture_time,omitzero"`
	// LatestGeneration is the channel's generation in the replica's directory.
	LatestGeneration uint32 `json:"latest_generation"`
	// logEnd is the highest Next in the answers of findRange, also of those without an entry.
	logEnd uint64
	// isOpen is true if the range of findOpenRange has an open end.
	isOpen bool
}

func (s *Service) serveReads() {
	transport.ServeBytes(s.env.Transport, readMethod, s.handleRead)
	transport.Serve(s.env.Transport, rangeMethod, s.handleRange)
	transport.Serve(s.env.Transport, lateMediaMethod, s.handleLateMedia)
}

func (s *Service) handleRange(_ context.Context, caller string, request rangeRequest) (answer indexRange, err error) {
	s.call(request.Channel, func() { answer = s.describeRange(caller, request) })
	return answer, nil
}

// describeRange requires the lock of the channel's shard.
func (s *Service) describeRange(caller string, request rangeRequest) indexRange {
	stream := replication.StreamID{Channel: request.Channel, Generation: request.Generation}
	latest, _ := s.findCurrentStream(request.Channel)
	status := s.machine.GetStatus(stream)
	answer := indexRange{Repaired: status.Repaired, Searching: status.Searching, Version: status.Version, LatestGeneration: latest.Generation}
	// The cutoff moves in steps. Entries that are past retention and that the next step removes
	// are left out, so that a reader who keeps up with real time stays ahead of it.
	nextCutoff := min(s.env.Transport.Now().Add(-s.env.Config.Retention).UnixMilli(), s.cutoff+s.getExpiryStep().Milliseconds())
	answer.First, answer.Next = s.machine.FindRange(stream, max(request.UnixMilliseconds, nextCutoff))
	answer.First = max(answer.First, status.AgedIndex)
	answer.CaughtUp, answer.ExpiredEnd, answer.Retention = status.CaughtUp && !status.Ambiguous, status.FirstIndex, s.env.Config.Retention
	answer.FirstMissing, answer.OlderEnd = s.machine.FindUncopiedRange(stream, request.UnixMilliseconds)
	answer.SearchesCaller = s.machine.IsUnsearched(stream, caller)
	answer.ClockSteps = s.machine.FindClockSteps(stream, answer.First)
	if top, err := media.DecodeIndexRecord(status.Top.Payload); err == nil {
		answer.TopCaptureTime = top.Entry.CaptureTime
	}
	return answer
}

// getExpiryStep returns the longest time by which the cutoff follows retention, if the clocks are right.
func (s *Service) getExpiryStep() time.Duration {
	return s.env.Config.Retention/expiryStepsPerRetention + 2*expiryInterval
}

func (s *Service) handleRead(_ context.Context, _ string, request []byte) ([]byte, error) {
	reader := wire.NewReader(request)
	key, count := media.ReadPartKey(&reader), min(reader.ReadUvarint(), pageSize)
	if err := reader.Err(); err != nil {
		return nil, err
	}
	var state replication.SlotState
	var version uint64
	s.call(key.Channel, func() { state, version = s.describeSlot(key, reader.Len() > 0) })
	response := binary.AppendUvarint([]byte{byte(state)}, version)
	if state == slotUnsaved {
		record, err := s.readStore(key)
		return wire.AppendBytes(response, record.Payload), err
	}
	for end := key.Index + count; state == replication.SlotSaved && key.Index < end; key.Index++ {
		payload := s.readSaved(key).Payload
		isWithheld, isProvisional := s.getConfirmation(key)
		if payload == nil || isWithheld {
			break
		} else if response = wire.AppendBytes(response, payload); isProvisional {
			response[0] = byte(slotProvisional)
		}
	}
	return response, nil
}

// describeSlot returns the state and the version for a response of readMethod. It requires the lock of the channel's shard.
func (s *Service) describeSlot(key media.PartKey, isExtended bool) (replication.SlotState, uint64) {
	stream, slot := replication.SplitKey(key)
	state, status := s.machine.GetSlotState(stream, slot), s.machine.GetStatus(stream)
	switch {
	case isExtended && s.machine.HasUnsavedPart(stream, slot):
		state = slotUnsaved
	case state != replication.SlotAbsent:
	case isExtended && status.Ambiguous && key.Index >= status.FirstIndex && status.SealAge < s.env.Config.Retention:
		state = slotUnproven
	default:
		if first, _ := s.machine.FindRange(stream, 0); key.Index < first {
			state = slotExpired
		}
	}
	return state, status.Version
}

func (s *Service) getSlotState(key media.PartKey) (state replication.SlotState) {
	s.call(key.Channel, func() { state = s.machine.GetSlotState(replication.SplitKey(key)) })
	return state
}

func (s *Service) getConfirmation(key media.PartKey) (isWithheld, isProvisional bool) {
	stream, slot := replication.SplitKey(key)
	s.call(key.Channel, func() {
		isWithheld, isProvisional = s.machine.IsWithheld(stream, slot), s.machine.IsProvisional(stream, slot)
	})
	return isWithheld, isProvisional
}

// readSaved returns the slot's record, or the zero Record unless it is saved and readable here.
func (s *Service) readSaved(key media.PartKey) replication.Record {
	if s.getSlotState(key) != replication.SlotSaved {
		return replication.Record{}
	}
	record, _ := s.readStore(key)
	return record
}
