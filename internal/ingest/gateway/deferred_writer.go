package gateway

import "github.com/sobel-market/livedge/client"

// maxDeferredCalls is several times the frames of maxInterleaveDelay.
const maxDeferredCalls = 1024

// deferredWriter is a frameWriter that queues its calls until attach.
type deferredWriter struct {
	target    frameWriter
	calls     []func() error
	hasFrames bool
	// backlog corrects the capture times of the queued frames.
	backlog startBacklog
}

func (w *deferredWriter) isFull() bool { return len(w.calls) >= maxDeferredCalls }

// attach passes the queued calls and all later ones to target.
func (w *deferredWriter) attach(target frameWriter) error {
	calls := w.calls
	w.target, w.calls = target, nil
	for _, call := range calls {
		if err := call(); err != nil {
			return err
		}
	}
	return nil
}

func (w *deferredWriter) Configure(config client.TrackConfig) error {
	if w.target != nil {
		return w.target.Configure(config)
	}
	w.calls = append(w.calls, func() error { return w.target.Configure(config) })
	return nil
}

func (w *deferredWriter) WriteFrame(frame client.HostFrame) error {
	if w.target != nil {
		return w.target.WriteFrame(frame)
	}
	w.backlog.addFrame(frame)
	w.hasFrames, w.calls = true, append(w.calls, func() error { return w.target.WriteFrame(w.backlog.correctFrame(frame)) })
	return nil
}

func (w *deferredWriter) RecordFrame(frame client.HostFrame, config client.TrackConfig) error {
	if w.target != nil {
		return w.target.RecordFrame(frame, config)
	}
	w.calls = append(w.calls, func() error { return w.target.RecordFrame(w.backlog.correctFrame(frame), config) })
	return nil
}
