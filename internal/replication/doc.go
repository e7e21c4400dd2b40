// Package replication decides what a replica writes, sends and announces. It
// does no I/O and reads no clock: the caller passes in messages, flush
// completions and ticks, and carries out the Effects.
//
// # Saving
//
// Each slot of a stream is one instance of Paxos, and all slots share the
// stream's epoch as their ballot. The origin flushes a record before it sends
// it. With three replicas, a follower that flushes the record has therefore
// completed a majority, and stores and announces it as saved. Only an origin
// creates tentative records, whose outcome is unknown.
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
// it learns their epochs and the end of the index log, and fences its own earlier
// epochs. It then votes and accepts, but answers "unknown" for slots that it lacks
// until it has also copied both peers' history. A replacement replica takes over
// the seat of its predecessor and starts in the same way, with an empty disk.
//
// If two replicas catch up at the same time, both disks may be old and the end of
// the log is ambiguous. They still merge and recover what they hold, and the
// caller continues the channel in a new generation.
package replication
