package transcoders

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"

	"github.com/sobel-market/livedge/internal/control/transcoding"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/network/transport"
)

var (
	errQueueFull = fmt.Errorf("more than %d pictures wait for the link", maxQueuedPictures)
	errClosed    = errors.New("the transcoder is closed")
)

// remoteJob is the origin's side of a guest.
type remoteJob struct {
	pictures chan media.SourcePicture
	ctx      context.Context
	end      context.CancelCauseFunc
	// done is closed after the last call of the request's handlePicture.
	done chan struct{}

	mutex sync.Mutex // guards claim
	claim transcoding.Claim
}

func (s *Service) startRemotely(ctx context.Context, peer string, request Request, handlePicture func(media.DerivedPicture)) (Job, error) {
	startContext, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	id := rand.Uint64()
	if _, err := transport.Call[startRequest, struct{}](startContext, s.env.Transport, peer, methodStart, startRequest{request, id}); err != nil {
		return nil, err
	}
	job := &remoteJob{pictures: make(chan media.SourcePicture, maxQueuedPictures), claim: request.Claim, done: make(chan struct{})}
	job.ctx, job.end = context.WithCancelCause(ctx)
	call := func(method string, batch pictureBatch) []byte {
		callContext, cancel := context.WithTimeout(job.ctx, callTimeout)
		defer cancel()
		batch.ID = id
		response, err := transport.CallBytes(callContext, s.env.Transport, peer, method, batch.encode())
		if err != nil {
			job.end(fmt.Errorf("on %s, %w", peer, err))
		}
		return response
	}
	go job.writePictures(call)
	go job.readPictures(call, handlePicture)
	return job, nil
}

func (j *remoteJob) writePictures(call func(string, pictureBatch) []byte) {
	for batch := (pictureBatch{}); !batch.IsLast && j.ctx.Err() == nil; {
		batch.Sources, batch.IsLast = takeBatch(j.pictures, func(picture media.SourcePicture) int { return len(picture.Data) })
		j.mutex.Lock()
		batch.Claim = j.claim
		j.mutex.Unlock()
		call(methodWrite, batch)
	}
}

func (j *remoteJob) readPictures(call func(string, pictureBatch) []byte, handlePicture func(media.DerivedPicture)) {
	defer close(j.done)
	for j.ctx.Err() == nil {
		batch, err := decodeBatch(call(methodRead, pictureBatch{}))
		for _, picture := range batch.Derived {
			handlePicture(picture)
		}
		switch {
		case err != nil:
			j.end(err)
		case batch.IsPreempted:
			j.end(ErrPreempted)
		case batch.IsLast:
			j.end(errClosed)
		}
	}
}

func (j *remoteJob) WritePicture(picture media.SourcePicture) {
	select {
	case j.pictures <- picture:
	default:
		j.end(errQueueFull)
	}
}

func (j *remoteJob) SetClaim(claim transcoding.Claim) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	j.claim = claim
}

func (j *remoteJob) Close() { close(j.pictures) }

func (j *remoteJob) Wait() error {
	if <-j.done; errors.Is(context.Cause(j.ctx), errClosed) {
		return nil
	}
	return context.Cause(j.ctx)
}
