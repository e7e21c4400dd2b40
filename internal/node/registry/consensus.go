package registry

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"log/slog"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/network/transport"
)

// The methods in this file need Service.mutex.

const (
	kindRaft transport.Kind = 128
	// electionTicks gives an election timeout of 1 to 2 s, three times the longest round trip or more.
	electionTicks = 10
	// Either compactionEntries or compactionBytes of applied entries cause a snapshot, once they are as large as the last one.
	compactionEntries = 2000
	compactionBytes   = 4 << 20
	// initialIndex is the index of a new cluster's snapshot.
	initialIndex = 1
)

// newInitialImage returns the log of a new cluster.
func newInitialImage(members *cluster.Members) (*raftpb.Message, error) {
	return newImage(cluster.Update{Revision: initialIndex, Membership: &members.Membership, MembershipRevision: initialIndex})
}

// newImage returns a log that has only a snapshot of state. Its voters are the registry nodes, under the IDs of their names.
func newImage(state cluster.Update) (*raftpb.Message, error) {
	voters := &raftpb.ConfState{}
	for _, node := range cluster.NewMembers(*state.Membership).WithRole(cluster.RoleRegistry) {
		voters.Voters = append(voters.Voters, getRaftID(node.Name, nil))
	}
	data, err := json.Marshal(state)
	term, index := new(uint64(1)), new(uint64(state.Revision))
	return &raftpb.Message{
		Term: term, Commit: index,
		Snapshot: &raftpb.Snapshot{Data: data, Metadata: &raftpb.SnapshotMetadata{ConfState: voters, Index: index, Term: term}},
	}, err
}

func (s *Service) startRaft() (err error) {
	if err := s.applySnapshot(s.log.getImage().GetSnapshot()); err != nil {
		return err
	}
	s.voterChangeIndex, s.deferredProposals = 0, nil
	s.recordVoterChanges(s.log.getImage().GetEntries())
	s.raft, err = raft.NewRawNode(&raft.Config{
		ID: s.id, Storage: s.log.MemoryStorage, Applied: s.appliedIndex,
		ElectionTick: electionTicks, HeartbeatTick: 2, CheckQuorum: true, PreVote: true, StepDownOnRemoval: true,
		MaxSizePerMsg: 256 << 10, MaxInflightMsgs: 256, MaxUncommittedEntriesSize: 16 << 20,
		Logger: &raft.DefaultLogger{Logger: slog.NewLogLogger(s.env.Logger.Handler(), slog.LevelDebug)},
	})
	if err != nil {
		return err
	}
	// The fence has deposed any leader, so waiting for an election timeout gains nothing.
	if err := s.processReady(); err != nil {
		return err
	}
	return s.raft.Campaign()
}

// processReady saves, sends and applies Raft's pending work, in that order. An
// error is final, because the state on disk is then unknown.
func (s *Service) processReady() error {
	for s.failure == nil && s.raft.HasReady() {
		ready := s.raft.Ready()
		if s.failure = s.handleReady(ready); s.failure != nil {
			break
		}
		s.raft.Advance(ready)
		s.releaseProposals()
		for _, message := range ready.Messages {
			if message.GetType() == raftpb.MsgSnap {
				// Raft then repeats the offer until the follower has acknowledged the snapshot.
				// After SnapshotFinish it would repeat an append, which delays the download.
				s.raft.ReportSnapshot(message.GetTo(), raft.SnapshotFailure)
			}
		}
	}
	return s.failure
}

func (s *Service) handleReady(ready raft.Ready) error {
	record := &raftpb.Message{Snapshot: ready.Snapshot, Entries: ready.Entries}
	if !raft.IsEmptyHardState(ready.HardState) {
		record.Term, record.Vote, record.Commit = ready.Term, ready.Vote, ready.Commit
	}
	if proto.Size(record) > 0 {
		if err := s.log.save(record); err != nil {
			return fmt.Errorf("save the registry log: %w", err)
		}
	}
	s.recordVoterChanges(ready.Entries)
	for _, message := range ready.Messages {
		s.sendRaftMessage(message)
	}
	if !raft.IsEmptySnap(ready.Snapshot) {
		if err := s.applySnapshot(ready.Snapshot); err != nil {
			return err
		}
	}
	for _, entry := range ready.CommittedEntries {
		if err := s.applyEntry(entry); err != nil {
			return fmt.Errorf("apply registry entry %d: %w", entry.GetIndex(), err)
		}
	}
	s.reads = slices.DeleteFunc(append(s.reads, ready.ReadStates...), func(read raft.ReadState) bool {
		if read.Index <= s.appliedIndex {
			s.complete(binary.BigEndian.Uint64(read.RequestCtx))
		}
		return read.Index <= s.appliedIndex
	})
	if firstIndex, _ := s.log.FirstIndex(); s.appliedBytes < s.snapshotBytes || s.appliedIndex < firstIndex+compactionEntries && s.appliedBytes < compactionBytes {
		return nil
	}
	state, err := json.Marshal(s.state.ChangesSince(0))
	if err != nil {
		return err
	}
	s.snapshotBytes, s.appliedBytes = len(state), 0
	return s.log.compact(s.appliedIndex, s.voters, state)
}

func (s *Service) sendRaftMessage(message *raftpb.Message) {
	kind := kindRaft
	if message.GetType() == raftpb.MsgSnap {
		kind, message = kindSnapshotOffer, &raftpb.Message{Type: message.Type, From: message.From, To: message.To, Term: message.Term, Index: message.GetSnapshot().GetMetadata().Index}
	}
	encoded, err := proto.Marshal(message)
	if err != nil {
		panic(err) // Raft's own messages always encode.
	}
	outgoing := transport.Message{Kind: kind, Class: transport.Control, Payload: encoded}
	if message.GetType() == raftpb.MsgApp || message.GetType() == raftpb.MsgProp {
		// The API's clients decide how many entries there are, and Raft tolerates their reordering.
		outgoing.Flow = "raft.entries"
	}
	if name := s.findRecipient(message); name != "" {
		s.env.Transport.Send(name, outgoing)
	}
}

// findRecipient returns the name of the member that message is for, or "". A member
// that lags must answer a leader whose ID it has not learned yet, and a node
// that has left the membership votes until its removal from the voters is committed.
func (s *Service) findRecipient(message *raftpb.Message) string {
	directory := s.getNewestDirectory()
	if name, found := s.senders[message.GetTo()]; found {
		if _, isMember := directory.Members().FindNode(name); !isMember || raft.IsResponseMsg(message.GetType()) {
			return name
		}
	}
	incarnations := readIncarnations(directory)
	for _, node := range directory.Members().WithRole(cluster.RoleRegistry) {
		if getRaftID(node.Name, incarnations) == message.GetTo() {
			return node.Name
		}
	}
	return ""
}

// getNewestDirectory returns the newest copy of the registry that this node has.
func (s *Service) getNewestDirectory() *cluster.Directory {
	if s.state.Revision() > s.env.Directory.Revision() {
		return s.state
	}
	return s.env.Directory
}

func (s *Service) applySnapshot(snapshot *raftpb.Snapshot) error {
	if err := loadSnapshot(s.state, snapshot); err != nil {
		return err
	}
	s.appliedIndex = snapshot.GetMetadata().GetIndex()
	s.setVoters(snapshot.GetMetadata().GetConfState())
	s.snapshotBytes, s.appliedBytes = len(snapshot.GetData()), 0
	s.history.start = max(s.history.start, int64(s.appliedIndex))
	return nil
}

func (s *Service) applyEntry(entry *raftpb.Entry) error {
	s.appliedIndex = entry.GetIndex()
	s.appliedBytes += len(entry.GetData())
	change, voterChange, err := decodeEntry(entry)
	switch {
	case err != nil:
		return err
	case voterChange != nil:
		s.setVoters(s.raft.ApplyConfChange(voterChange))
	case change != nil:
		isApplied := change.apply(s.state, int64(s.appliedIndex))
		if s.claims.recordOutcome(change, isApplied); isApplied {
			s.history.addRequest(change.RequestID, int64(s.appliedIndex))
		}
		s.complete(change.ID)
	}
	return nil
}

// reconcileVoters makes the leader propose one step toward a voter set that
// equals the registry nodes of the membership. Raft ignores the proposal while
// an earlier one is pending.
func (s *Service) reconcileVoters() {
	if !s.isLeading() {
		return
	}
	extraVoters, incarnations := slices.Clone(s.voters.GetVoters()), readIncarnations(s.state)
	for _, node := range s.state.Members().WithRole(cluster.RoleRegistry) {
		id := getRaftID(node.Name, incarnations)
		if index := slices.Index(extraVoters, id); index >= 0 {
			extraVoters = slices.Delete(extraVoters, index, index+1)
		} else if s.env.Transport.Peer(node.Name).Alive {
			_ = s.raft.ProposeConfChange(&raftpb.ConfChange{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: &id})
			return
		}
	}
	if len(extraVoters) > 0 && len(s.voters.GetVoters()) > 1 {
		_ = s.raft.ProposeConfChange(&raftpb.ConfChange{Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: &extraVoters[0]})
	}
}

func (s *Service) isLeading() bool { return s.raft.BasicStatus().RaftState == raft.StateLeader }

// propose passes a MsgProp to Raft, or defers it while this leader has not applied a change of voters. The previous
// voters could commit it until then, and recovery asks only the new ones once it knows that the change is committed.
func (s *Service) propose(proposal *raftpb.Message) error {
	if s.isLeading() && s.voterChangeIndex > s.appliedIndex {
		s.deferredProposals = append(s.deferredProposals, proposal)
		return nil
	}
	return s.raft.Step(proposal)
}

// releaseProposals repeats propose for the deferred proposals.
func (s *Service) releaseProposals() {
	proposals := s.deferredProposals
	s.deferredProposals = nil
	for _, proposal := range proposals {
		_ = s.propose(proposal) // The client repeats a proposal that Raft drops.
	}
}

// recordVoterChanges sets voterChangeIndex for entries, which replace the log from their first index on.
func (s *Service) recordVoterChanges(entries []*raftpb.Entry) {
	for _, entry := range entries {
		if entry.GetType() == raftpb.EntryConfChange {
			s.voterChangeIndex = entry.GetIndex()
		} else if entry.GetIndex() <= s.voterChangeIndex {
			s.voterChangeIndex = entry.GetIndex() - 1
		}
	}
}
