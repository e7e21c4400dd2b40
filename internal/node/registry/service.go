// Package registry stores channels, members and settings in a Raft group, and
// has the client with which any node changes them.
package registry

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/network/transport"
	"github.com/sobel-market/livedge/internal/node/service"
)

// ReadinessCheck names the check that fails while a member cannot vote or knows no leader.
const ReadinessCheck = "registry"

const (
	methodCommit = "registry.commit"
	methodRead   = "registry.read"
	tickInterval = 100 * time.Millisecond
	// requestTimeout bounds the wait for a quorum. Raft drops requests when the leader changes.
	requestTimeout = 1500 * time.Millisecond
)

var (
	errRecovering = errors.New("registry member is recovering its log")
	errAddedAgain = errors.New("registry member was added under a new Raft ID")
	errNoLeader   = errors.New("registry has no leader")
)

type receivedMessage struct {
	from string
	*raftpb.Message
}

// Service is one member of the registry.
type Service struct {
	env      *service.Environment
	state    *cluster.Directory
	messages chan receivedMessage
	// snapshotOffers has no buffer, so offers are dropped during a download.
	snapshotOffers chan receivedMessage
	wakeup         chan struct{}
	possibleVoters atomic.Pointer[voterSet]
	// isLogUnmarked reports a log of a release that did not mark its logs, at the first start on it.
	isLogUnmarked bool

	mutex sync.Mutex // guards the fields below
	log   *raftLog
	id    uint64 // set by recovery
	// logDoubt is why the recovery does not accept its log, or nil.
	logDoubt error
	// incarnation is the revision from which id derives, or 0.
	incarnation int64
	// senders has the name of each Raft ID that has sent a message or was in the recovered log.
	senders      map[uint64]string
	raft         *raft.RawNode // nil until recovery is complete
	failure      error
	appliedIndex uint64
	voters       *raftpb.ConfState
	// voterChangeIndex is at least the index of the last change of voters in the log.
	voterChangeIndex  uint64
	deferredProposals []*raftpb.Message
	reads             []raft.ReadState // confirmed by a quorum, waiting for appliedIndex
	waiters           map[uint64]chan struct{}
	history           requestHistory
	claims            priorityClaims
	// appliedBytes is the size of the entries since the last snapshot, which has snapshotBytes.
	appliedBytes, snapshotBytes int
}

// New opens the log in the node's data directory.
func New(env *service.Environment) (*Service, error) {
	initial, err := newInitialImage(env.Directory.Members())
	if err != nil {
		return nil, err
	}
	isLogUnmarked, err := prepareLogFile(env)
	if err != nil {
		return nil, err
	}
	log, err := openLog(getLogPath(env), env.Self.Name, initial)
	if err != nil {
		return nil, err
	}
	s := &Service{
		env: env, senders: map[uint64]string{}, state: cluster.NewDirectory(cluster.Membership{}), log: log, isLogUnmarked: isLogUnmarked,
		messages: make(chan receivedMessage, 4096), wakeup: make(chan struct{}, 1), waiters: map[uint64]chan struct{}{},
		snapshotOffers: make(chan receivedMessage), claims: priorityClaims{}, history: requestHistory{revisions: map[uint64]int64{}},
	}
	env.Transport.SetVoterCheck(s.isVoter)
	for kind, queue := range map[transport.Kind]chan receivedMessage{kindRaft: s.messages, kindSnapshotOffer: s.snapshotOffers} {
		env.Transport.Handle(kind, func(from string, _, payload []byte) {
			if message := (&raftpb.Message{}); proto.Unmarshal(payload, message) == nil {
				enqueueMessage(queue, receivedMessage{from, message})
			}
		})
	}
	transport.Serve(env.Transport, methodFence, s.handleFence)
	transport.Serve(env.Transport, methodCheckVote, func(context.Context, string, struct{}) (struct{}, error) { return struct{}{}, nil })
	transport.Serve(env.Transport, methodSnapshot, s.handleSnapshot)
	transport.Serve(env.Transport, methodCommit, s.handleCommit)
	transport.Serve(env.Transport, methodRead, s.handleRead)
	env.Ready(ReadinessCheck, s.CheckLeader)
	env.Metrics.MustRegister(prometheus.NewGaugeFunc(
		prometheus.GaugeOpts{Name: "livedge_registry_leader", Help: "1 if this member leads the registry."},
		func() float64 {
			if s.IsLeader() {
				return 1
			}
			return 0
		}))
	return s, nil
}

func enqueueMessage(queue chan<- receivedMessage, message receivedMessage) {
	select {
	case queue <- message:
	default: // Raft retransmits.
	}
}

// Run recovers the log and then takes part in Raft until ctx ends. It copies
// each committed change to the node's directory.
func (s *Service) Run(ctx context.Context) error {
	defer func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.failure = context.Canceled
		s.log.close()
	}()
	if err := s.checkUnmarkedLog(ctx); err != nil || ctx.Err() != nil {
		return err
	}
	go s.state.Watch(ctx, s.env.Directory.Apply)
	go s.downloadSnapshots(ctx)
	for {
		if err := s.recoverLog(ctx); err != nil && ctx.Err() == nil {
			return err
		}
		if err := s.runRaft(ctx); !errors.Is(err, errAddedAgain) {
			return err
		}
		s.env.Logger.Info("recovering the registry log again", "reason", errAddedAgain)
	}
}

func (s *Service) runRaft(ctx context.Context) error {
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	for ctx.Err() == nil {
		var message receivedMessage
		isTick := false
		select {
		case <-ctx.Done():
			return nil
		case <-s.wakeup:
		case message = <-s.messages:
		case <-ticker.C:
			isTick = true
		}
		if err := s.step(message, isTick); err != nil {
			return err
		}
	}
	return nil
}

// step passes every queued message to Raft, so that they share one flush.
func (s *Service) step(message receivedMessage, isTick bool) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isTick {
		s.raft.Tick()
		s.reconcileVoters()
		// A change of voters must be in the log before the next proposal.
		if err := s.processReady(); err != nil {
			return err
		}
	}
	isAddedAgain := message.Message != nil && s.receive(message)
	for range len(s.messages) {
		isAddedAgain = s.receive(<-s.messages) || isAddedAgain
	}
	if err := s.processReady(); err != nil || !isAddedAgain {
		return err
	}
	s.raft, s.reads = nil, nil
	return errAddedAgain
}

// receive passes message to Raft if it is for this member's ID. It reports whether
// the sender knows this node under a later ID.
func (s *Service) receive(message receivedMessage) (isAddedAgain bool) {
	if message.GetTo() != s.id {
		// Without a leader, which may need this node's vote, the directory has the new ID.
		name, incarnations := s.env.Self.Name, readIncarnations(s.env.Directory)
		return message.GetType() == raftpb.MsgHeartbeat && message.GetTerm() >= s.raft.BasicStatus().GetTerm() ||
			incarnations[name] > s.incarnation && message.GetTo() == getRaftID(name, incarnations)
	}
	s.senders[message.GetFrom()] = message.from
	// Step fails only for messages that Raft ignores, such as those of a removed member.
	if message.GetType() == raftpb.MsgProp {
		_ = s.propose(message.Message)
	} else {
		_ = s.raft.Step(message.Message)
	}
	return false
}

// CheckLeader returns an error unless this member has recovered and knows a leader.
func (s *Service) CheckLeader() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case s.raft == nil && s.logDoubt != nil:
		return fmt.Errorf("%w: %w", errRecovering, s.logDoubt)
	case s.raft == nil:
		return errRecovering
	// A removed voter has no election timeout, and so never forgets its last leader.
	case s.raft.BasicStatus().Lead == raft.None || !slices.Contains(s.voters.GetVoters(), s.id):
		return errNoLeader
	}
	return nil
}

// IsLeader reports whether this member leads the registry.
func (s *Service) IsLeader() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.raft != nil && s.isLeading()
}

// maxResponseChanges is about 3 MB of records.
const maxResponseChanges = 4 * cluster.PageSize

type commitRequest struct {
	Command command `json:"command"`
	// Revision is that of the caller's directory.
	Revision int64 `json:"revision"`
}

type commitResponse struct {
	Committed bool           `json:"committed"`
	Update    cluster.Update `json:"update"`
	// Revision is that at which the request took effect, in this attempt or an earlier one.
	Revision int64 `json:"revision,omitempty"`
	// IsConflict reports that no attempt at the request has taken effect. If neither
	// it nor Committed is set, the member knows that only of this attempt.
	IsConflict bool `json:"conflict,omitempty"`
}

func (s *Service) handleCommit(ctx context.Context, _ string, request commitRequest) (commitResponse, error) {
	if err := s.checkCallerRevision(request.Revision); err != nil {
		return commitResponse{}, err
	}
	if channel := request.Command.Channel; channel != nil && raiseGeneration(s.state, new(*channel)) {
		return commitResponse{IsConflict: true, Update: s.state.ChangesSince(request.Revision)}, nil
	}
	s.waitForPriorityClaim(&request.Command)
	err := s.submit(ctx, func(id uint64) error {
		request.Command.ID, request.Command.RequestID = id, cmp.Or(request.Command.RequestID, id)
		data, err := json.Marshal(request.Command)
		if err != nil {
			return err
		}
		return s.propose(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: new(s.id), Entries: []*raftpb.Entry{{Data: data}}})
	})
	if err != nil {
		return commitResponse{}, err
	}
	if request.Command.Membership != nil {
		if err := s.waitForVoterRemoval(ctx); err != nil {
			return commitResponse{}, err
		}
	}
	s.mutex.Lock()
	revision, historyStart := s.history.revisions[request.Command.RequestID], s.history.start
	s.mutex.Unlock()
	return commitResponse{
		Committed: revision > 0, Revision: revision, IsConflict: revision == 0 && historyStart <= request.Revision,
		Update: s.state.ChangesSince(request.Revision),
	}, nil
}

// checkCallerRevision refuses a caller whose directory lacks more than a response should hold. Its
// directory catches up in pages. Each attempt at such a response would time out, and cost seconds of CPU time.
func (s *Service) checkCallerRevision(revision int64) error {
	if count := s.state.CountChangesSince(revision); count > maxResponseChanges {
		return fmt.Errorf("the directory at revision %d is still catching up with %d changes", revision, count)
	}
	return nil
}

// handleRead returns the changes since revision, as of a point after the call began.
func (s *Service) handleRead(ctx context.Context, _ string, revision int64) (cluster.Update, error) {
	if err := s.checkCallerRevision(revision); err != nil {
		return cluster.Update{}, err
	}
	if err := s.submit(ctx, func(id uint64) error {
		s.raft.ReadIndex(binary.BigEndian.AppendUint64(nil, id))
		return nil
	}); err != nil {
		return cluster.Update{}, err
	}
	return s.state.ChangesSince(revision), nil
}

// submit runs start under the mutex and waits until complete is called for its id.
func (s *Service) submit(ctx context.Context, start func(id uint64) error) error {
	if err := s.CheckLeader(); err != nil {
		return err
	}
	id, result := rand.Uint64(), make(chan struct{})
	defer func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.waiters, id)
	}()
	s.mutex.Lock()
	s.waiters[id] = result
	err := errRecovering
	if s.raft != nil {
		err = start(id)
	}
	s.mutex.Unlock()
	if err != nil {
		return err
	}
	select {
	case s.wakeup <- struct{}{}:
	default:
	}
	select {
	case <-result:
		return nil
	case <-time.After(requestTimeout):
		return errNoLeader
	case <-ctx.Done():
		return ctx.Err()
	}
}

// complete needs the mutex.
func (s *Service) complete(id uint64) {
	if result, found := s.waiters[id]; found {
		delete(s.waiters, id)
		close(result)
	}
}
