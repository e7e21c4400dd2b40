package edge

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"net/http"
	"runtime/debug"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/sobel-market/livedge/internal/control/auth"
	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/delivery/admission"
	"github.com/sobel-market/livedge/internal/delivery/httpserver"
	"github.com/sobel-market/livedge/internal/node/directory"
	"github.com/sobel-market/livedge/internal/node/shows"
	"github.com/sobel-market/livedge/internal/protocol/hls"
	"github.com/sobel-market/livedge/internal/storage/replay"
	"github.com/sobel-market/livedge/internal/system/bytecache"
)

const (
	replayPrefix     = "/replay/"
	replayCacheBytes = 128 << 20
	// maxReplayFetches bounds the segments in transit to the node, and maxReplayRequests the requests that wait for them.
	maxReplayFetches  = 16
	maxReplayRequests = 20_000
	// replayEgressShare is the share of a stated egress capacity that replays may use.
	replayEgressShare = 0.25
	// maxEgressWait is how long a response waits for that share.
	maxEgressWait = 4 * time.Second
	// accessLease is how long the replicas' confirmation of a record replaces a current directory. A withdrawal of access waits for longer.
	accessLease = 4 * time.Second
	// maxReplayCacheAge is how long a cache outside the node serves a file after its channel has become private.
	maxReplayCacheAge = 5 * time.Second
)

var (
	failureUnknownReplay = newFailure(http.StatusNotFound, "the channel has no such show or file: GET /v1/channels/{id}/shows lists each replay_url")
	failureExpiredReplay = newFailure(http.StatusGone, "the media is past retention, and the cluster has no archive")
	failureReplayYields  = newFailure(http.StatusServiceUnavailable, "this edge needs its capacity for live viewers", httpserver.NewField("Retry-After", "2"))
)

// replayServer serves /replay/{channel}/{show}/ and thumbnails from a cache in front of the channels' replicas.
type replayServer struct {
	service *Service
	// readFile asks the replicas of a channel.
	readFile     func(ctx context.Context, record *cluster.Channel, showID, name string) (shows.File, error)
	cache        *bytecache.Cache[*shows.File]
	fetches      chan struct{}
	requestCount atomic.Int64
	egress       *rate.Limiter
	// signal is broadcast when a request has its response.
	signal httpserver.Signal
}

func newReplayServer(s *Service) *replayServer {
	return &replayServer{
		service: s, cache: bytecache.New[*shows.File](replayCacheBytes), fetches: make(chan struct{}, maxReplayFetches), egress: rate.NewLimiter(rate.Inf, 32<<20),
		readFile: func(ctx context.Context, record *cluster.Channel, showID, name string) (shows.File, error) {
			return shows.ReadFile(ctx, s.env, record, showID, name)
		},
	}
}

// replayRequest is a parsed request.
type replayRequest struct {
	channel, showID, name, token string
	hasTokenInPath, isGzip       bool
	kind                         replay.Kind
}

func parseReplayRequest(request *httpserver.Request) (parsed replayRequest, isValid bool) {
	parsed.channel, parsed.name, _ = strings.Cut(string(request.Path[len(replayPrefix):]), "/")
	parsed.showID, parsed.name, _ = strings.Cut(parsed.name, "/")
	if rest, hasToken := strings.CutPrefix(parsed.name, tokenDirectory); hasToken {
		parsed.token, parsed.name, parsed.hasTokenInPath = strings.Cut(rest, "/")
	} else {
		token, _ := findParameter(request.Query, auth.TokenParameter)
		parsed.token = cmp.Or(string(token), string(request.BearerToken))
	}
	file, isValid := replay.ParseName(parsed.name)
	// A playlist that passes on a token is made for each request, and is not compressed.
	parsed.kind, parsed.isGzip = file.Kind, request.AcceptsGzip && file.Kind == replay.KindPlaylist && (parsed.token == "" || parsed.hasTokenInPath)
	return parsed, isValid && replay.IsShowID(parsed.showID)
}

func (r *replayServer) newResponder(request *httpserver.Request) func(*httpserver.Output) {
	parsed, isValid := parseReplayRequest(request)
	if !isValid {
		return r.newFailureResponder(failureUnknownReplay)
	}
	return r.startRequest(parsed, r.prepareResponse)
}

// startRequest runs prepare, which may block, on a new goroutine.
func (r *replayServer) startRequest(request replayRequest, prepare func(replayRequest) func(*httpserver.Output)) func(*httpserver.Output) {
	if r.requestCount.Add(1) > maxReplayRequests {
		r.requestCount.Add(-1)
		return r.newFailureResponder(failureReplayYields)
	}
	var responder atomic.Pointer[func(*httpserver.Output)]
	topic := httpserver.Topic(r.requestCount.Load() % httpserver.TopicCount)
	go func() {
		defer r.requestCount.Add(-1)
		defer r.signal.Broadcast(1 << topic)
		defer func() {
			if cause := recover(); cause != nil {
				r.service.env.Logger.Error("HTTP handler panicked", "channel", request.channel, "panic", cause, "stack", string(debug.Stack()))
				responder.Store(new(r.newFailureResponder(newFailure(http.StatusInternalServerError, "internal error"))))
			}
		}()
		responder.Store(new(prepare(request)))
	}()
	return func(output *httpserver.Output) {
		if respond := responder.Load(); respond != nil {
			(*respond)(output)
		} else {
			output.Wait(&r.signal, topic)
		}
	}
}

func (r *replayServer) newFailureResponder(cause *failure) func(*httpserver.Output) {
	return func(output *httpserver.Output) {
		r.service.metrics.countFailure(cause.status)
		r.respond(output, cause.status, cause.body, cause.fields...)
	}
}

func (r *replayServer) respond(output *httpserver.Output, status int, body []byte, fields ...*httpserver.Field) {
	(&exchange{service: r.service}).sendHeader(output, status, fields...)
	output.Write(body)
	output.Close()
	r.service.metrics.sentBytes.Add(uint64(len(body)))
}

func (r *replayServer) prepareResponse(request replayRequest) func(*httpserver.Output) {
	record, file, cause := r.fetchAuthorized(request)
	if cause != nil {
		return r.newFailureResponder(cause)
	}
	cacheControl, uriPrefix := fieldNoStore, ""
	check, isPlaylist := exchange{service: r.service, grant: grant{token: request.token}}, request.kind == replay.KindMultivariant || request.kind == replay.KindPlaylist
	if isPlaylist && !request.hasTokenInPath && check.selectToken(record) != "" {
		uriPrefix = tokenDirectory + request.token + "/"
	} else if !record.Private {
		cacheControl = httpserver.NewField("Cache-Control", "max-age="+strconv.Itoa(int(min(file.Lifetime, maxReplayCacheAge).Seconds())))
	}
	if !r.waitForEgress(len(file.Content)) {
		return r.newFailureResponder(failureReplayYields)
	}
	fields := []*httpserver.Field{httpserver.NewField("Content-Type", replay.GetContentType(request.name)), cacheControl}
	if request.kind == replay.KindPlaylist {
		fields = append(fields, fieldVary)
	}
	if request.isGzip {
		fields = append(fields, fieldGzip)
	}
	return func(output *httpserver.Output) {
		body := file.Content
		if uriPrefix != "" {
			body = replay.PrefixURIs(body, uriPrefix)
			output.SetPrivate()
		}
		r.respond(output, http.StatusOK, body, fields...)
	}
}

// confirmRecord gives the directory every withdrawal of access from before the last accessLease.
func (r *replayServer) confirmRecord(id string) error {
	_, err := r.cache.Get(id, func() (bytecache.Entry[*shows.File], error) {
		ctx, cancel := context.WithTimeout(context.Background(), recordTimeout)
		defer cancel()
		return bytecache.Entry[*shows.File]{Lifetime: accessLease}, directory.ConfirmRecord(ctx, r.service.env, id)
	})
	return err
}

func (r *replayServer) authorize(request replayRequest) (*cluster.Channel, *failure) {
	s := r.service
	if _, found := s.env.Directory.FindChannel(request.channel); found && !s.hasCurrentDirectory() && r.confirmRecord(request.channel) != nil {
		return nil, failureStaleDirectory
	}
	record, found := s.env.Directory.FindChannel(request.channel)
	switch {
	case s.env.Transport.CheckClock() != nil:
		return nil, failureUnconfirmedClock
	case !found && !s.hasCurrentDirectory():
		return nil, failureStaleDirectory
	case !found:
		return nil, failureUnknownChannel
	}
	if check := (exchange{service: s, grant: grant{token: request.token}}); record.Private && !check.isAuthorized(record, s.now()) {
		return nil, check.explainUnauthorized(s.now())
	}
	return record, nil
}

func (r *replayServer) fetchAuthorized(request replayRequest) (*cluster.Channel, *shows.File, *failure) {
	record, cause := r.authorize(request)
	if cause != nil {
		return nil, nil, cause
	} else if request.kind == replay.KindSegment && r.service.admission.isSaturated() {
		return nil, nil, failureReplayYields
	}
	file, err := r.fetchFile(record, request)
	if err != nil {
		r.service.env.Logger.Debug("cannot read a replay", "channel", record.ID, "error", err)
		return nil, nil, newFailure(http.StatusServiceUnavailable, "the channel's replicas, or its archive, cannot answer now", fieldRetryAfter)
	}
	if file.AccessVersion > record.AccessVersion {
		ctx, cancel := context.WithTimeout(context.Background(), recordTimeout)
		defer cancel()
		_ = directory.Refresh(ctx, r.service.env, record.ID) // The version below shows a failure.
	}
	// Access may have been withdrawn during the fetch.
	latest, cause := r.authorize(request)
	switch {
	case cause != nil:
		return nil, nil, cause
	case file.AccessVersion > latest.AccessVersion || latest.GetFirstGeneration() != record.GetFirstGeneration():
		return nil, nil, failureStaleDirectory
	case file.Status == shows.FileExpired:
		return nil, nil, failureExpiredReplay
	case file.Status == shows.FileFailed:
		return nil, nil, newFailure(http.StatusServiceUnavailable, string(file.Content), fieldRetryAfter)
	case file.Status != shows.FileFound:
		return nil, nil, failureUnknownReplay
	}
	return latest, file, nil
}

func (r *replayServer) fetchFile(record *cluster.Channel, request replayRequest) (*shows.File, error) {
	key := fmt.Sprint(record.ID, " ", record.GetFirstGeneration(), " ", request.showID, " ", request.name, " ", request.isGzip)
	if request.name == shows.ThumbnailName {
		key = fmt.Sprint(key, " ", record.AccessVersion)
	}
	return r.cache.Get(key, func() (bytecache.Entry[*shows.File], error) {
		if request.kind == replay.KindSegment {
			r.fetches <- struct{}{}
			defer func() { <-r.fetches }()
		}
		file, err := r.readFile(context.Background(), record, request.showID, request.name)
		if request.isGzip && err == nil && file.Status == shows.FileFound {
			file.Content = hls.Compress(file.Content)
		}
		return bytecache.Entry[*shows.File]{Value: &file, Size: len(file.Content), Lifetime: file.Lifetime}, err
	})
}

// waitForEgress reports whether size bytes fit the share of replays within maxEgressWait.
func (r *replayServer) waitForEgress(size int) bool {
	limit := rate.Inf
	if capacity := r.service.getSelf().Capacity.EgressBitsPerSecond; capacity > 0 {
		limit = rate.Limit(replayEgressShare * float64(capacity) / 8)
		r.egress.SetBurst(max(int(limit), size))
	}
	r.egress.SetLimit(limit)
	ctx, cancel := context.WithTimeout(context.Background(), maxEgressWait)
	defer cancel()
	return r.egress.WaitN(ctx, size) == nil
}

// isSaturated reports whether the node withholds renditions from live viewers, or moves them away, for lack of capacity.
func (a *admitter) isSaturated() bool {
	return a.hasMoves.Load() || math.Float64frombits(a.reduction.Load()) > 0 || a.maxBitrate.Load() != admission.NoMaxBitrate
}
