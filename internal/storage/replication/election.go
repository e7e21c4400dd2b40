package replication

import (
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

const (
	// prepareRetryInterval is added to the round trip between the requests of a campaign.
	prepareRetryInterval  = 100 * time.Millisecond
	promiseRepeatInterval = time.Second
	// requestLifetime is how long a host's request keeps a campaign going.
	requestLifetime = 500 * time.Millisecond
	// handOverLifetime is how long a successor waits for the origin's vote. An
	// origin that has voted has stopped, so a slow link must not end the campaign.
	handOverLifetime = 5 * time.Second
	// candidateGrace is added to the round trip to let a candidate use a promise.
	candidateGrace = 300 * time.Millisecond
	// handOverTimeout is how long an origin waits for a good moment to vote for its successor.
	handOverTimeout = 300 * time.Millisecond
	// declinedLeadershipDelay lets the other replicas campaign first.
	declinedLeadershipDelay = 200 * time.Millisecond
	// recoveringPeerMemory spans the longest interval between the requests of a campaign.
	recoveringPeerMemory = 1500 * time.Millisecond
	// probeDelay is the silence, longer than any between entries, after which a
	// follower checks that a live node is still the origin.
	probeDelay = 3 * time.Second
	// idleProbeDelay replaces probeDelay once the origin has confirmed its role.
	idleProbeDelay = 20 * time.Second
)

// campaign is an attempt to become the origin. The candidate promises its own
// epoch only after a peer has, so a failed campaign disturbs no origin.
type campaign struct {
	epoch, nonce       uint64
	flags              messageFlags
	startedAt, retryAt time.Duration
	attemptCount       int
}

// peerRequest is a message that has not been answered.
type peerRequest struct {
	from       *peer
	message    Message
	receivedAt time.Duration
}

type electionState struct {
	// campaignAfter is the earliest start of a campaign.
	campaignAfter time.Duration
	// hostWaitsUntil and handOverUntil end the campaigns that were asked for.
	hostWaitsUntil, handOverUntil time.Duration
	handOverFlags                 messageFlags
	// originLostAt is when the stream began to need a new origin, or 0.
	originLostAt time.Duration
	// unansweredPrepare waits for the flush of its promise, for this replica's
	// failure detector to agree with the candidate's, or for finishHandOver.
	unansweredPrepare *peerRequest
	// The campaign with promisedNonce gets its promise again from repeatPromiseAt on.
	promisedNonce   uint64
	repeatPromiseAt time.Duration
	// peerRecoversUntil is when a peer's last report that it has not caught up expires.
	peerRecoversUntil              time.Duration
	refusalCount, originStartCount int
}

// getLiveOrigin returns the node that is the origin as far as this replica knows, or "".
func (s *stream) getLiveOrigin() string {
	if s.origin != nil {
		return s.machine.self
	}
	if other := s.findLiveOriginPeer(); other != nil {
		return other.name
	}
	return ""
}

func (s *stream) findLiveOriginPeer() *peer {
	owner := s.config.getOwner(s.promised)
	for _, other := range s.peers {
		if other.name == owner && !other.Silent && !s.follower.originResigned && !s.ambiguous {
			return other
		}
	}
	return nil
}

// needsOrigin reports whether a show is running or a tentative slot is undecided.
func (s *stream) needsOrigin() bool {
	return s.log.pending.len() > 0 || s.log.hasShow
}

func (s *stream) requestOrigin() {
	s.hostWaitsUntil = s.machine.now + requestLifetime
	if s.origin != nil {
		s.origin.idle = false
	} else if s.isVoter() {
		s.tickElection()
	}
}

// shouldCampaign returns whether to campaign, and the reason to give to the voters.
func (s *stream) shouldCampaign() (bool, messageFlags) {
	now := s.machine.now
	needsOrigin := s.needsOrigin()
	if !needsOrigin || s.findLiveOriginPeer() != nil {
		s.originLostAt = 0
	} else if s.originLostAt == 0 {
		s.originLostAt = now
	}
	switch {
	case s.ambiguous, s.isIsolated():
		// Peers that hear the request would promise, and then wait in vain.
		return false, 0
	case now < s.handOverUntil:
		return true, s.handOverFlags
	case now < s.campaignAfter:
		return false, 0
	case now < s.hostWaitsUntil:
		return true, flagHostWaiting
	case s.originLostAt != 0:
		return !s.machine.declinesLeadership() || now >= s.originLostAt+declinedLeadershipDelay+s.machine.getSlack(), 0
	}
	return needsOrigin && now >= s.follower.probeAt+s.machine.getSlack(), 0
}

func (s *stream) tickElection() {
	s.updateCampaign()
	if request := s.unansweredPrepare; request != nil && request.message.epoch > s.promised {
		if s.machine.now > request.receivedAt+candidateGrace {
			s.unansweredPrepare = nil
		} else if s.mayPromise(request) {
			s.promise(request)
		}
	}
}

func (s *stream) updateCampaign() {
	should, flags := s.shouldCampaign()
	if !should {
		s.campaign = nil
		return
	}
	if s.campaign == nil {
		s.campaign = &campaign{epoch: s.selectCampaignEpoch(), nonce: s.machine.random.Uint64(), startedAt: s.machine.now}
	}
	flags |= s.describeStall()
	state := s.campaign
	if s.machine.now < state.retryAt && flags == state.flags {
		return
	}
	state.flags, state.retryAt = flags, s.machine.now+s.getQuorumRoundTrip()+prepareRetryInterval<<min(state.attemptCount/eagerAttemptCount, 3)
	state.attemptCount++
	s.broadcast(Message{
		kind: typePrepare, epoch: state.epoch, nonce: state.nonce, flags: flags, index: s.log.getNextIndex(), slots: s.log.listGaps(LiveWindow),
	})
}

// selectCampaignEpoch ranks this replica among concurrent candidates, of which the higher epoch wins. It skips a round of
// epochs unless the replica may be behind a cap, and another if a legacy replica could otherwise succeed an upgraded origin.
func (s *stream) selectCampaignEpoch() uint64 {
	epoch, previousOrigin := s.config.getNextEpoch(s.promised, s.machine.self), s.findPeer(s.config.getOwner(s.promised))
	if s.promised != 0 && !s.mayBeCapped(previousOrigin) {
		epoch = s.config.getNextEpoch(epoch, s.machine.self)
	}
	if previousOrigin != nil && !previousOrigin.isLegacy.Load() && slices.ContainsFunc(s.peers, func(other *peer) bool { return other.isLegacy.Load() }) {
		return s.config.getNextEpoch(epoch, s.machine.self)
	}
	return epoch
}

// mayBeCapped reports that the link from previousOrigin has lately shed live video, or without such a peer, that all of this node's links do.
// Hosts' connections follow no link's budget, so those to an origin behind a cap would fill its queue and delay the audio of every channel.
func (s *stream) mayBeCapped(previousOrigin *peer) bool {
	if previousOrigin != nil {
		return s.machine.now < previousOrigin.inboundCongestedUntil
	}
	return !slices.ContainsFunc(s.peers, func(other *peer) bool { return !other.Congested && !other.Silent })
}

// getQuorumRoundTrip returns the round trip to the nearest peer that is not silent, or 0.
func (s *stream) getQuorumRoundTrip() time.Duration {
	var nearest time.Duration
	for _, other := range s.peers {
		if !other.Silent && (nearest == 0 || other.RoundTrip < nearest) {
			nearest = other.RoundTrip
		}
	}
	return nearest
}

// getQuorumLag returns the least lag of the peers that are not silent, or 0.
func (s *stream) getQuorumLag() time.Duration {
	var least *peer
	for _, other := range s.peers {
		if !other.Silent && (least == nil || other.Lag < least.Lag) {
			least = other
		}
	}
	if least == nil {
		return 0
	}
	return least.Lag
}

func (s *stream) handlePrepare(from *peer, message *Message) {
	if s.config.getOwner(message.epoch) != from.name {
		return
	}
	request := &peerRequest{from: from, message: *message, receivedAt: s.machine.now}
	if message.epoch > s.promised && s.findLiveOriginPeer() == from && s.outranksCandidate(request) {
		s.follower.originResigned = true
	}
	if s.origin == nil {
		s.updateCampaign()
	}
	switch {
	case message.nonce == s.promisedNonce && s.machine.now < s.repeatPromiseAt:
		// The promise is probably queued on a slow link, where copies would delay it further.
	case message.epoch == s.promised && s.campaign != nil:
		// This replica's own campaign has a later epoch, and a promise would end it.
	case message.epoch == s.promised, message.epoch > s.promised && s.mayPromise(request):
		s.promise(request)
	case message.epoch > s.promised && s.origin != nil && s.origin.isSuccessor(from, s.machine.now):
		if s.unansweredPrepare != nil {
			request.receivedAt = s.unansweredPrepare.receivedAt
		}
		s.unansweredPrepare = request
	case message.epoch < s.promised || s.origin != nil:
		s.sendEpoch(from)
	case s.unansweredPrepare == nil || message.epoch >= s.unansweredPrepare.message.epoch:
		s.unansweredPrepare = request
	}
}

func (s *stream) mayPromise(request *peerRequest) bool {
	if s.outranksCandidate(request) {
		return false
	}
	if request.message.hasFlag(flagForced) {
		return true
	}
	if s.origin != nil {
		return s.origin.idle && request.message.hasFlag(flagHostWaiting)
	}
	if s.campaign != nil && s.campaign.epoch > request.message.epoch && (!s.hasStalled() || request.message.hasFlag(flagStalled)) {
		return false
	}
	// When a partition ends, the requests of campaigns that are long over arrive first.
	if request.from.Silent || request.receivedAt < request.from.staleUntil {
		return false
	}
	origin := s.findLiveOriginPeer()
	return origin == nil || origin == request.from || request.message.hasFlag(flagUnanswered) && s.isOriginStalled()
}

func (s *stream) promise(request *peerRequest) {
	s.raisePromise(request.message.epoch)
	s.unansweredPrepare, s.promisedNonce, s.repeatPromiseAt = request, request.message.nonce, s.machine.now+promiseRepeatInterval
	s.campaignAfter, s.follower.probeAt = 0, 0
	s.waitForCandidate(request.from)
	s.onPromiseFlushed()
}

// isFlushingVote reports whether a candidate waits for this replica's promise to be on disk.
func (s *stream) isFlushingVote() bool {
	return s.unansweredPrepare != nil && s.unansweredPrepare.message.epoch == s.promised
}

// waitForCandidate postpones this replica's campaigns until candidate has had time to use a promise that is sent now.
func (s *stream) waitForCandidate(candidate *peer) {
	grace := candidate.RoundTrip + candidateGrace
	s.campaignAfter = max(s.campaignAfter, s.machine.now+grace)
	// A candidate that has given up says nothing, so its first entry is awaited only briefly.
	s.follower.probeAt = max(s.follower.probeAt, s.campaignAfter+grace)
}

// onPromiseFlushed continues the work that waits for s.promised to be on disk.
// Every entry that was written before the promise is then on disk too.
func (s *stream) onPromiseFlushed() {
	if s.unflushedPromiseCount > 0 {
		return
	}
	s.answerCatchUps()
	if request := s.unansweredPrepare; s.isFlushingVote() {
		s.unansweredPrepare = nil
		s.send(request.from, Message{
			kind: typePromise, epoch: s.promised, nonce: request.message.nonce,
			Records: s.log.exportTail(request.message.slots, request.message.index),
		})
	}
	if s.origin != nil && !s.origin.recovered {
		s.recoverTail()
	}
}

func (s *stream) handlePromise(message *Message) {
	state := s.campaign
	if state == nil && message.epoch > s.promised && s.origin == nil {
		// A vote for a campaign that has ended still fences the origin, and the voter now waits for this node.
		s.raisePromise(message.epoch)
		s.campaignAfter = 0
		s.tickElection()
		return
	}
	if state == nil || message.nonce != state.nonce || !s.mergeAll(message.Records) {
		return
	}
	s.raisePromise(state.epoch)
	s.originLostAt = 0
	s.origin = &originState{electedAt: s.machine.now, progressAt: s.machine.now, connectedAt: s.machine.now, inspections: map[Slot]*inspection{}, followerFloors: map[*peer]uint64{}}
	for _, other := range s.peers {
		s.sendEpoch(other)
	}
}

// sendEpoch refuses a request, or announces an election, with the replica's promise.
func (s *stream) sendEpoch(to *peer) {
	s.send(to, Message{kind: typeEpoch, epoch: s.promised, flags: selectFlag(s.origin != nil, flagLeading)})
}

func (s *stream) handleEpoch(from *peer, message *Message) {
	if message.hasFlag(flagRecovering) {
		s.peerRecoversUntil = s.machine.now + recoveringPeerMemory
		// A node that catches up is not the origin, whatever epoch it owns.
		s.follower.originResigned = s.follower.originResigned || s.findLiveOriginPeer() == from
	}
	s.raisePromise(message.epoch)
	if message.hasFlag(flagLeading) && message.epoch == s.promised && s.findLiveOriginPeer() == from {
		s.refusalCount++
		s.hostWaitsUntil, s.handOverUntil, s.follower.probeAt = 0, 0, s.machine.now+idleProbeDelay
		s.machine.effects.OnStatusChange(s.id)
	}
}

func (s *stream) handleResign(message *Message) {
	s.raisePromise(message.epoch)
	if message.epoch == s.promised && s.origin == nil {
		s.follower.originResigned = true
		s.tickElection()
	}
}

// finishHandOver votes for the waiting successor as soon as the last entry and
// its media are saved, or after handOverTimeout. The election and the host's
// switch then fall between two entries, and leave no video to recover.
func (s *stream) finishHandOver(hasJustSaved bool) {
	request := s.unansweredPrepare
	if request == nil {
		return
	}
	for track := range media.Track(media.TrackCount) {
		hasJustSaved = hasJustSaved && s.log.pending.get(Slot{s.origin.nextIndex - 1, track}) == nil
	}
	if hasJustSaved || s.machine.now >= request.receivedAt+handOverTimeout {
		s.promise(request)
		// An early vote must not shorten the time that the successor has to use it.
		s.follower.probeAt += max(0, request.receivedAt+handOverTimeout-s.machine.now)
	}
}

// handOver asks target to succeed this origin, which continues until target asks for its vote.
// A forced handover succeeds without this node's disk, but may drop unsaved entries.
func (s *stream) handOver(target *peer, flags messageFlags) {
	if s.unansweredPrepare == nil || flags&flagForced != 0 {
		s.origin.successor, s.origin.successorUntil = target, s.machine.now+progressTimeout
		s.send(target, Message{kind: typeHandOver, epoch: s.promised, flags: flags})
	}
}

func (s *stream) handleHandOver(message *Message) {
	s.raisePromise(message.epoch)
	if message.epoch == s.promised && (!message.hasFlag(flagOptional) || s.reserveRoom()) {
		s.takeOver(message.flags & flagForced)
	}
}

// takeOver campaigns against the live origin, with the given reason for the voters.
func (s *stream) takeOver(flags messageFlags) {
	if s.origin == nil && !s.machine.declinesLeadership() {
		s.handOverUntil, s.handOverFlags = s.machine.now+handOverLifetime, flags
		s.tickElection()
	}
}

// resign steps down when no other origin is known, and tells the followers to elect one.
func (s *stream) resign() {
	if s.origin != nil {
		s.broadcast(Message{kind: typeResign, epoch: s.promised})
		s.stepDown()
	}
}

// stepDown ends this node's time as the origin. Its proposals stay, as tentative records.
func (s *stream) stepDown() {
	if s.origin == nil {
		return
	}
	for _, record := range s.origin.deferred {
		s.machine.deferredBytes.Add(-int64(record.Size))
	}
	s.origin, s.hostWaitsUntil, s.campaignAfter = nil, 0, s.machine.now+candidateGrace
	s.machine.effects.OnStatusChange(s.id)
}
