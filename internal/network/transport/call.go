package transport

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sobel-market/livedge/internal/network/transport/link"
	"github.com/sobel-market/livedge/internal/protocol/wire"
)

const (
	// maxCallDuration bounds a call whose context has no earlier deadline.
	maxCallDuration = 2 * time.Minute
	// callSilenceTimeout fails a call whose peer is silent for this long.
	callSilenceTimeout = 1500 * time.Millisecond
	// maxControlCallBytes is the largest JSON body that may delay audio. Larger ones travel as Bulk.
	maxControlCallBytes = 16 << 10
	// maxRunningCalls limits the handlers of one flow that run at once on a node.
	maxRunningCalls = 16384
)

// The outcomes in the header of a response.
const (
	outcomeSuccess = iota
	outcomeError
	outcomeDropped
	// outcomeStored has the call's ID and the size of a response that methodReadChunk returns.
	outcomeStored
	// outcomeRefused is outcomeError for a caller that may not use the method.
	outcomeRefused
	// outcomeBusy is ErrBusy. Earlier releases take it for outcomeDropped.
	outcomeBusy
)

// ErrUnreachable reports a call whose peer is silent or whose connection
// failed. The peer may or may not have run the handler.
var ErrUnreachable = errors.New("peer is unreachable")

// ErrBusy is an ErrUnreachable for a call whose handler did not run, because too many calls of its
// method wait for the link or for the peer. An immediate retry would only add to them.
var ErrBusy = fmt.Errorf("%w: too many calls of this method are waiting", ErrUnreachable)

// RemoteError is the error that a call's handler returned.
type RemoteError struct {
	Message string
	// IsRefusal reports that the handler did not run, because the peer does not permit the caller to use it.
	IsRefusal bool
}

func (e *RemoteError) Error() string { return e.Message }

// unknownMethodText is the same in every release.
const unknownMethodText = "does not serve method"

// IgnoreUnknownMethod returns nil if err is from a peer without the method, as one of an earlier release is.
func IgnoreUnknownMethod(err error) error {
	if remote, isRemote := errors.AsType[*RemoteError](err); isRemote && strings.Contains(remote.Message, unknownMethodText) {
		return nil
	}
	return err
}

// Call sends request as JSON to the handler of method on peer and returns its
// response. The handler runs at most once. Its context ends when ctx does.
func Call[Request, Response any](ctx context.Context, t *Transport, peer, method string, request Request) (Response, error) {
	return exchangeJSON[Response](peer, method, request, func(body []byte) ([]byte, error) { return t.call(ctx, peer, method, body, Control) })
}

// exchangeJSON encodes request, passes it to exchange and decodes the result.
func exchangeJSON[Response any](peer, method string, request any, exchange func([]byte) ([]byte, error)) (Response, error) {
	var response Response
	body, err := json.Marshal(request)
	if err != nil {
		return response, fmt.Errorf("encode the request of %s: %w", method, err)
	}
	if body, err = exchange(body); err != nil {
		return response, err
	}
	if err := json.Unmarshal(body, &response); err != nil {
		return response, fmt.Errorf("decode the response of %s from %s: %w", method, peer, err)
	}
	return response, nil
}

// Serve sets the handler of method. Each call runs on its own goroutine.
func Serve[Request, Response any](t *Transport, method string, handler func(ctx context.Context, from string, request Request) (Response, error)) {
	t.server.methods.Store(method, methodHandler{Control, func(ctx context.Context, from string, body []byte) ([]byte, error) {
		var request Request
		if err := json.Unmarshal(body, &request); err != nil {
			return nil, fmt.Errorf("decode the request of %s: %w", method, err)
		}
		response, err := handler(ctx, from, request)
		if err != nil {
			return nil, err
		}
		return json.Marshal(response)
	}})
}

// CallBytes is Call for raw payloads. A request or response of more than 1 KiB travels as Bulk.
func CallBytes(ctx context.Context, t *Transport, peer, method string, request []byte) ([]byte, error) {
	return t.call(ctx, peer, method, request, Bulk)
}

// ServeBytes is Serve for CallBytes.
func ServeBytes(t *Transport, method string, handler func(ctx context.Context, from string, request []byte) ([]byte, error)) {
	t.server.methods.Store(method, methodHandler{Bulk, handler})
}

// classifyBody returns the class for a body of a method whose class is preferred.
func classifyBody(preferred Class, body []byte) Class {
	if len(body) > maxControlCallBytes || preferred == Bulk && len(body) > 1<<10 {
		return Bulk
	}
	return Control
}

type callResult struct {
	body []byte
	err  error
	// isStored is true if body is that of outcomeStored.
	isStored bool
}

type pendingCall struct {
	peer      string
	startedAt time.Duration
	result    chan callResult
	// hasEnded keeps a request that is still queued from being sent.
	hasEnded atomic.Bool
}

// finish sets the result unless one is set.
func (p *pendingCall) finish(result callResult) {
	if !p.hasEnded.Swap(true) {
		p.result <- result
	}
}

func (t *Transport) call(ctx context.Context, peer, method string, body []byte, preferred Class) ([]byte, error) {
	result := t.sendCall(ctx, peer, method, body, preferred, false)
	return result.body, result.err
}

func checkMessageSize(header, body []byte) error {
	if size := len(header) + len(body); size > MaxMessageBytes {
		return fmt.Errorf("a size of %d bytes exceeds the message limit of %d", size, MaxMessageBytes)
	}
	return nil
}

func (t *Transport) sendCall(ctx context.Context, peer, method string, body []byte, preferred Class, acceptsChunks bool) callResult {
	ctx, cancel := context.WithTimeout(ctx, maxCallDuration)
	defer cancel()
	deadline, _ := ctx.Deadline()
	// The incarnation keeps the ID from matching a response to this node's previous process.
	id := t.incarnation>>32 + t.sequence.Add(1)
	header := wire.AppendBytes(encodeFields(id, uint64(max(time.Until(deadline), 0).Microseconds())), method)
	options := callOptions{acceptsChunks: acceptsChunks, isUrgent: ctx.Value(urgencyKey{}) != nil}
	header, flow := options.appendTo(header), options.getFlow(method)
	if err := checkMessageSize(header, body); err != nil {
		return callResult{err: fmt.Errorf("call %s on %s: %w", method, peer, err)}
	}
	if t.isFlowFull(peer, flow) {
		return callResult{err: fmt.Errorf("call %s on %s: %w", method, peer, ErrBusy)}
	}
	pending := &pendingCall{peer: peer, startedAt: t.clock.Monotonic(), result: make(chan callResult, 1)}
	defer t.trackCall(id, pending)()
	t.Send(peer, Message{
		Kind: kindRequest, Class: classifyBody(preferred, body), IsCall: true, Flow: flow, Header: header, Payload: body,
		IsCanceled: pending.hasEnded.Load, OnDrop: func() { pending.finish(callResult{err: ErrUnreachable}) },
	})
	select {
	case <-ctx.Done():
		pending.finish(callResult{err: ctx.Err()})
	case <-t.lifetime.Done():
		pending.finish(callResult{err: ErrUnreachable})
	case result := <-pending.result:
		pending.result <- result
	}
	result := <-pending.result
	if errors.Is(result.err, context.Canceled) {
		t.Send(peer, Message{Kind: kindCancel, Header: encodeFields(id), Deadline: t.Now().Add(time.Second)})
	}
	if errors.Is(result.err, ErrUnreachable) && !errors.Is(result.err, ErrBusy) && ctx.Err() != nil {
		result.err = ctx.Err()
	}
	if _, isRemote := errors.AsType[*RemoteError](result.err); result.err != nil && !isRemote {
		result.err = fmt.Errorf("call %s on %s: %w", method, peer, result.err)
	}
	return result
}

// trackCall lets a response, or the failure of the link, finish pending until untrack is called.
func (t *Transport) trackCall(id uint64, pending *pendingCall) (untrack func()) {
	t.calls.Store(id, pending)
	if pending.peer == t.self.Name {
		return func() { t.calls.Delete(id) }
	}
	p, now := t.lockPeer(pending.peer)
	defer p.unlock(now)
	p.calls[id] = pending
	return func() {
		t.calls.Delete(id)
		p.mutex.Lock()
		defer p.mutex.Unlock()
		delete(p.calls, id)
	}
}

// failCalls requires p.mutex, as do the next two methods.
func (p *peer) failCalls() {
	for _, pending := range p.calls {
		pending.finish(callResult{err: ErrUnreachable})
	}
	clear(p.calls)
}

// findCallExpiry returns when expireCalls must run next.
func (p *peer) findCallExpiry(now time.Duration) time.Duration {
	if len(p.calls) == 0 || !p.link.IsSilent() {
		return link.Never
	}
	return now.Truncate(tickInterval) + tickInterval
}

func (p *peer) expireCalls(now time.Duration) {
	if !p.link.IsSilent() || p.link.MeasureOutage(now) < callSilenceTimeout {
		return
	}
	for _, pending := range p.calls {
		if now-pending.startedAt > callSilenceTimeout {
			pending.finish(callResult{err: ErrUnreachable})
		}
	}
}

type methodHandler struct {
	class Class
	run   func(ctx context.Context, from string, request []byte) ([]byte, error)
}

type callKey struct {
	peer string
	id   uint64
}

// callServer holds the handlers of methods and the calls that they are running.
type callServer struct {
	methods   sync.Map // of string to methodHandler
	responses sync.Map // of callKey to storedResponse

	mutex   sync.Mutex // guards the fields below
	running map[callKey]runningCall
	// runningCounts is indexed by flow.
	runningCounts map[string]int
}

type runningCall struct {
	flow   string
	cancel context.CancelFunc
}

func (t *Transport) registerCallHandlers() {
	t.server.running, t.server.runningCounts = map[callKey]runningCall{}, map[string]int{}
	t.Handle(kindRequest, t.handleRequest)
	t.Handle(kindResponse, t.handleResponse)
	t.Handle(kindCancel, t.handleCancel)
	ServeBytes(t, methodReadChunk, t.server.handleReadChunk)
}

// handleCancel ends a call's handler, or drops its response if that is a large one that still waits.
func (t *Transport) handleCancel(from string, header, _ []byte) {
	fields := wire.NewReader(header)
	if t.server.endCall(callKey{from, fields.ReadUvarint()}); from == t.self.Name {
		return
	}
	p, now := t.lockPeer(from)
	defer p.unlock(now)
	p.link.CancelCalls(func(queued *Message) bool {
		return queued.Kind == kindResponse && bytes.HasPrefix(queued.Header, header)
	})
}

func (s *callServer) startCall(key callKey, call runningCall) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.runningCounts[call.flow] >= maxRunningCalls {
		return false
	}
	s.running[key] = call
	s.runningCounts[call.flow]++
	return true
}

func (s *callServer) endCall(key callKey) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if call, found := s.running[key]; found {
		call.cancel()
		s.runningCounts[call.flow]--
		delete(s.running, key)
	}
}

func (t *Transport) handleRequest(from string, header, body []byte) {
	fields := wire.NewReader(header)
	id, timeout, method := fields.ReadUvarint(), time.Duration(fields.ReadUvarint())*time.Microsecond, fields.ReadString()
	if fields.Err() != nil {
		return
	}
	options := readCallOptions(&fields)
	if err := t.authorizeCall(from, method); err != nil {
		t.sendResponse(from, id, refusalFlow, Control, outcomeRefused, []byte(err.Error()))
		return
	}
	stored, found := t.server.methods.Load(method)
	if !found {
		t.respond(from, id, refusalFlow, Control, nil, fmt.Errorf("node %s %s %q", t.self.Name, unknownMethodText, method))
		return
	}
	handler, key, flow := stored.(methodHandler), callKey{from, id}, options.getFlow(method)
	ctx, cancel := context.WithTimeout(t.lifetime, min(timeout, maxCallDuration))
	if t.isFlowFull(from, flow) || !t.server.startCall(key, runningCall{flow, cancel}) {
		cancel()
		t.sendResponse(from, id, refusalFlow, Control, outcomeBusy, nil)
		return
	}
	go func() {
		defer t.server.endCall(key)
		switch response, err := handler.run(ctx, from, body); {
		case ctx.Err() != nil: // A caller whose context has ended reports that itself.
		case err == nil && options.acceptsChunks && len(response) > minChunkBytes:
			t.server.storeResponse(key, response)
			t.sendResponse(from, id, flow, Control, outcomeStored, encodeFields(id, uint64(len(response))))
		default:
			t.respond(from, id, flow, handler.class, response, err)
		}
	}()
}

func (t *Transport) respond(peer string, id uint64, flow string, preferred Class, body []byte, err error) {
	outcome := uint64(outcomeSuccess)
	if err == nil {
		err = checkMessageSize(encodeFields(id, outcome), body)
	}
	if err != nil {
		outcome, body = outcomeError, []byte(err.Error())
	}
	t.sendResponse(peer, id, flow, preferred, outcome, body)
}

func (t *Transport) sendResponse(peer string, id uint64, flow string, preferred Class, outcome uint64, body []byte) {
	t.Send(peer, Message{
		Kind: kindResponse, Class: classifyBody(preferred, body), IsCall: true, Flow: flow, Header: encodeFields(id, outcome), Payload: body,
		OnDrop: func() { t.Send(peer, Message{Kind: kindResponse, Header: encodeFields(id, outcomeDropped)}) },
	})
}

func (t *Transport) handleResponse(from string, header, body []byte) {
	fields := wire.NewReader(header)
	id, outcome := fields.ReadUvarint(), fields.ReadUvarint()
	stored, _ := t.calls.Load(id)
	switch pending, _ := stored.(*pendingCall); {
	case pending == nil || pending.peer != from || fields.Err() != nil:
	case outcome == outcomeSuccess || outcome == outcomeStored:
		pending.finish(callResult{body: body, isStored: outcome == outcomeStored})
	case outcome == outcomeError || outcome == outcomeRefused:
		pending.finish(callResult{err: &RemoteError{Message: string(body), IsRefusal: outcome == outcomeRefused}})
	case outcome == outcomeBusy:
		pending.finish(callResult{err: ErrBusy})
	default:
		pending.finish(callResult{err: ErrUnreachable})
	}
}
