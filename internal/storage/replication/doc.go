// Package replication decides what a replica writes, sends and announces. It
// does no I/O and reads no clock: the caller passes in messages, flush
// completions and ticks, and carries out the Effects.
//
// # Saving
//
// Each slot of a stream is one instance of Paxos, and all slots share the
// stream's epoch as their ballot. The origin flushes a record before it sends
// it. With three replicas, a follower that flushes the record has therefore
// completed a majority, and stores it as saved. Only an origin creates tentative
// records, whose outcome is unknown. A slot is announced once two disks mark it as saved.
//
// Entries form a chain, as in Raft: a term is the epoch in which an entry was
// created, and a follower accepts a record only when its parent is saved. The
// parent of an entry is the previous entry, and the parent of any other slot is
// the entry of its index.
//
// # Elections
//
// A candidate needs one other replica's promise, which carries the end of that
// replica's index log. A replica that still hears the origin does not promise.
// Other slots of inherited entries are recovered one by one, on demand, so audio
// never waits for them.
//
// # Restarts
//
// Every start may be on an old disk. A replica first catches up from both peers:
// it learns their epochs, the end of the index log and which slots they hold or are
// missing, and fences its own earlier epochs. It then votes and accepts. It answers
// "unknown" for those slots until it has copied them, and counts in no quorum for
// them. A slot of which no node has a copy stays missing, so it is never written again.
//
// While a peer is lost, a recovery snapshot with the other peer replaces its answer: see exclusionState.
//
// A replacement replica takes over the replica index of its predecessor. It catches up like
// one with an empty disk, or from the predecessor and either peer. The predecessor
// remains a source of repair until its history is copied, however long it is silent.
//
// If two replicas catch up at the same time, both disks may be old, and nobody knows
// which slots were saved. The stream is sealed: the replicas copy what is known to be
// saved, and save a tentative part only if its entry allows no other content in the slot.
// The caller continues the channel in a new generation.
// It may do so only once the stream is fenced: at most one node has not confirmed the seal.
package replication
