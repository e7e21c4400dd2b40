// Package registry stores channels, members and settings in a Raft group, and
// has the client with which any node changes them.
package registry

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/sobel-market/livedge/internal/cluster"
	"github.com/sobel-market/livedge/internal/node/service"
	"github.com/sobel-market/livedge/internal/transport"
)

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
	wakeup   chan struct{}

	mutex sync.Mutex // guards the fields below
	log   *raftLog
	id    uint64 // set by recovery
	// senders has the name of each Raft ID that has sent a message.
	senders      map[uint64]string
	raft         *raft.RawNode // nil until recovery is complete
	failure      error
	appliedIndex uint64
	voters       *raftpb.ConfState
	reads        []raft.ReadState // confirmed by a quorum, waiting for appliedIndex
	waiters      map[uint64]chan bool
}

// New opens the log in the node's data directory.
func New(env *service.Environment) (*Service, error) {
	initial, err := newInitialImage(env.Directory.Members())
	if err != nil {
		return nil, err
	}
	log, err := openLog(filepath.Join(env.Config.DataDirectory, "registry.log"), initial)
	if err != nil {
		return nil, err
	}
	s := &Service{
		env: env, senders: map[uint64]string{}, state: cluster.NewDirectory(cluster.Membership{}), log: log,
		messages: make(chan receivedMessage, 4096), wakeup: make(chan struct{}, 1), waiters: map[uint64]chan bool{},
	}
	env.Transport.Handle(kindRaft, func(from string, _, payload []byte) {
		if message := (&raftpb.Message{}); proto.Unmarshal(payload, message) == nil {
			select {
			case s.messages <- receivedMessage{from, message}:
			default: // Raft retransmits.
			}
		}
	})
	transport.Serve(env.Transport, methodFence, s.handleFence)
	transport.Serve(env.Transport, methodCommit, s.handleCommit)
	transport.Serve(env.Transport, methodRead, s.handleRead)
	env.Ready("registry", s.CheckLeader)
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

// Run recovers the log and then takes part in Raft until ctx ends. It copies
// each committed change to the node's directory.
func (s *Service) Run(ctx context.Context) error {
	defer func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.failure = context.Canceled
		s.log.close()
	}()
	go s.state.Watch(ctx, s.env.Directory.Apply)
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
// a current leader knows this node under another ID.
func (s *Service) receive(message receivedMessage) (isAddedAgain bool) {
	if message.GetTo() != s.id {
		return message.GetType() == raftpb.MsgHeartbeat && message.GetTerm() >= s.raft.BasicStatus().GetTerm()
	}
	s.senders[message.GetFrom()] = message.from
	// Step fails only for messages that Raft ignores, such as those of a removed member.
	_ = s.raft.Step(message.Message)
	return false
}

// CheckLeader returns an error unless this member has recovered and knows a leader.
func (s *Service) CheckLeader() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case s.raft == nil:
		return errRecovering
	case s.raft.BasicStatus().Lead == raft.None:
		return errNoLeader
	}
	return nil
}

// IsLeader reports whether this member leads the registry.
func (s *Service) IsLeader() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.raft != nil && s.raft.BasicStatus().RaftState == raft.StateLeader
}

type commitRequest struct {
	Command command `json:"command"`
	// Revision is that of the caller's directory.
	Revision int64 `json:"revision"`
}

type commitResponse struct {
	Committed bool           `json:"committed"`
	Update    cluster.Update `json:"update"`
}

func (s *Service) handleCommit(ctx context.Context, _ string, request commitRequest) (commitResponse, error) {
	committed, err := s.submit(ctx, func(id uint64) error {
		request.Command.ID = id
		data, err := json.Marshal(request.Command)
		if err != nil {
			return err
		}
		return s.raft.Propose(data)
	})
	if err != nil {
		return commitResponse{}, err
	}
	return commitResponse{Committed: committed, Update: s.state.ChangesSince(request.Revision)}, nil
}

// handleRead returns the changes since revision, as of a point after the call began.
func (s *Service) handleRead(ctx context.Context, _ string, revision int64) (cluster.Update, error) {
	if _, err := s.submit(ctx, func(id uint64) error {
		s.raft.ReadIndex(binary.BigEndian.AppendUint64(nil, id))
		return nil
	}); err != nil {
		return cluster.Update{}, err
	}
	return s.state.ChangesSince(revision), nil
}

// submit runs start under the mutex and waits for the result that complete reports for its id.
func (s *Service) submit(ctx context.Context, start func(id uint64) error) (bool, error) {
	if err := s.CheckLeader(); err != nil {
		return false, err
	}
	id, result := rand.Uint64(), make(chan bool, 1)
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
		return false, err
	}
	select {
	case s.wakeup <- struct{}{}:
	default:
	}
	select {
	case value := <-result:
		return value, nil
	case <-time.After(requestTimeout):
		return false, errNoLeader
	case <-ctx.Done():
		return false, ctx.Err()
	}
}

// complete needs the mutex.
func (s *Service) complete(id uint64, value bool) {
	if result, found := s.waiters[id]; found {
		delete(s.waiters, id)
		result <- value
	}
}
