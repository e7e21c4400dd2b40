package transcoders

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/network/transport"
)

// An origin uses another node's transcoder through two sequences of calls: one writes the source's
// pictures, and one waits for the derived ones. Any failed call ends the job, and the origin places a new one.
const (
	methodCheck = "transcoders.check"
	methodStart = "transcoders.start"
	methodWrite = "transcoders.write"
	methodRead  = "transcoders.read"

	// guestTimeout ends a transcoder that no origin reads.
	guestTimeout = 2 * time.Second
)

type startRequest struct {
	Request
	ID uint64 `json:"id"`
}

// guestTable has the transcoders that run for other nodes, by the ID that the origin chose.
type guestTable struct{ sync.Map }

type guest struct {
	job      *localJob
	pictures chan media.DerivedPicture
	// expiry kills the process, and removes the guest.
	expiry *time.Timer
	// mutex serializes writes, and guards isClosed.
	mutex    sync.Mutex
	isClosed bool
}

func (s *Service) serveGuests() {
	transport.Serve(s.env.Transport, methodCheck, func(context.Context, string, struct{}) (inability string, _ error) {
		if err := s.checkAbility(); err != nil {
			inability = err.Error()
		}
		return inability, nil
	})
	transport.Serve(s.env.Transport, methodStart, s.serveStart)
	transport.ServeBytes(s.env.Transport, methodWrite, s.serveWrite)
	transport.ServeBytes(s.env.Transport, methodRead, s.serveRead)
}

func (s *Service) serveStart(_ context.Context, _ string, request startRequest) (_ struct{}, err error) {
	added := &guest{pictures: make(chan media.DerivedPicture, maxQueuedPictures)}
	added.job, err = s.startLocally(request.Request, func(picture media.DerivedPicture) {
		select {
		case added.pictures <- picture:
		default: // The origin has stopped reading.
		}
	})
	if err != nil {
		return struct{}{}, err
	}
	added.expiry = time.AfterFunc(guestTimeout, func() {
		added.job.Kill(fmt.Errorf("the origin has not read for %s", guestTimeout))
		added.write(pictureBatch{IsLast: true})
		s.guests.Delete(request.ID)
	})
	s.guests.Store(request.ID, added)
	go func() {
		_ = added.job.Wait() // serveRead reports it.
		close(added.pictures)
	}()
	return struct{}{}, nil
}

func (t *guestTable) findGuest(encoded []byte) (*guest, pictureBatch, error) {
	batch, err := decodeBatch(encoded)
	if found, isKnown := t.Load(batch.ID); err == nil && isKnown {
		return found.(*guest), batch, nil
	}
	return nil, batch, errors.Join(err, fmt.Errorf("transcoder %d is not running", batch.ID))
}

func (s *Service) serveWrite(_ context.Context, _ string, request []byte) ([]byte, error) {
	target, batch, err := s.guests.findGuest(request)
	if err == nil {
		target.job.SetClaim(batch.Claim)
		target.write(batch)
	}
	return nil, err
}

func (g *guest) write(batch pictureBatch) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.isClosed {
		return
	}
	for _, picture := range batch.Sources {
		g.job.WritePicture(picture)
	}
	if g.isClosed = batch.IsLast; g.isClosed {
		g.job.Close()
	}
}

func (s *Service) serveRead(_ context.Context, _ string, request []byte) ([]byte, error) {
	source, _, err := s.guests.findGuest(request)
	if err != nil {
		return nil, err
	}
	source.expiry.Reset(guestTimeout)
	var batch pictureBatch
	if batch.Derived, batch.IsLast = takeBatch(source.pictures, func(picture media.DerivedPicture) int { return len(picture.Data) }); batch.IsLast {
		if err := source.job.Wait(); errors.Is(err, ErrPreempted) {
			batch.IsPreempted = true
		} else if err != nil {
			return nil, err
		}
	}
	return batch.encode(), nil
}
