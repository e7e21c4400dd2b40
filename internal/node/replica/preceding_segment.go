package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/network/transport"
	"github.com/sobel-market/livedge/internal/node/service"
	"github.com/sobel-market/livedge/internal/protocol/wire"
)

// precedingSegmentMethod takes the PartKey of an entry that starts a segment. It returns the index records of
// the segment before, without the origin's state, or nothing if that segment is absent or older than max_content_age.
const precedingSegmentMethod = "replica.read_segment.v1"

// ReadPrecedingSegment returns the payloads of the index records of the segment that ends before
// key, oldest first, or none if that segment is not live. It works from any node, and asks one replica at a time.
func ReadPrecedingSegment(ctx context.Context, env *service.Environment, key media.PartKey) ([][]byte, error) {
	channel, _ := env.Directory.FindChannel(key.Channel)
	failure := fmt.Errorf("read the segment before %s: %w", key, ErrUnknown)
	for _, set := range listReplicaSets(channel) {
		if set.Generation != media.GenerationOf(key.Index) {
			continue
		}
		for _, name := range (&Reader{env: env}).listHolders(&set) {
			payloads, err := fetchPrecedingSegment(ctx, env, name, key)
			if err == nil {
				return payloads, nil
			}
			failure = errors.Join(failure, err)
		}
	}
	return nil, failure
}

// fetchPrecedingSegment gives up on a replica that is not alive after hedgeDelay. The response of any other may be crossing a slow link.
func fetchPrecedingSegment(ctx context.Context, env *service.Environment, name string, key media.PartKey) (payloads [][]byte, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer time.AfterFunc(hedgeDelay, func() {
		if !env.Transport.Peer(name).Alive {
			cancel()
		}
	}).Stop()
	response, err := transport.CallBytes(ctx, env.Transport, name, precedingSegmentMethod, key.AppendTo(nil))
	reader := wire.NewReader(response)
	for reader.Len() > 0 {
		payloads = append(payloads, reader.ReadBytes())
	}
	return payloads, errors.Join(err, reader.Err())
}

func (s *Service) handlePrecedingSegment(ctx context.Context, _ string, request []byte) (response []byte, _ error) {
	fields := wire.NewReader(request)
	key := media.ReadPartKey(&fields)
	if err := fields.Err(); err != nil {
		return nil, err
	}
	var payloads [][]byte
	reader := NewReader(s.env)
	for index := key.Index; index > media.FirstIndex(media.GenerationOf(key.Index)); index-- {
		payload, err := reader.ReadPart(ctx, media.PartKey{Channel: key.Channel, Index: index - 1})
		if errors.Is(err, ErrAbsent) {
			break
		} else if err != nil {
			return nil, err
		}
		record, err := media.DecodeIndexRecord(payload)
		if err != nil {
			return nil, err
		} else if index == key.Index && s.env.Transport.Now().Sub(record.Entry.CaptureTime) > s.env.Config.MaxContentAge {
			break
		}
		record.OriginState = nil
		if payloads = append(payloads, record.Encode()); record.Entry.PartInSegment == 0 {
			for _, payload := range slices.Backward(payloads) {
				response = wire.AppendBytes(response, payload)
			}
			break
		}
	}
	return response, nil
}
