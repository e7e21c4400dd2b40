// Package streaming passes chunks from an origin to its followers, and decides when their frames are saved. It does
// no I/O and reads no clock: the caller passes in messages, flush completions and ticks, and carries out the Effects.
//
// # Demand
//
// A replica whose hub needs chunks leases those tracks from both peers, and a peer without demand answers with an
// empty lease. An origin sends chunks only under a lease, so an unwatched channel and a node of an earlier release get none.
//
// # References
//
// A follower that has been sent all frames of a part gets the part's proposal without them, and rebuilds
// it. If a chunk does not arrive, the follower asks for the whole proposal.
//
// # Saving
//
// A frame has one content whoever stores it, so chunks need no agreement. The origin and its followers append
// each chunk to their chunk logs at the same time, and tell a peer whose hub needs it once it is flushed. A replica
// announces a chunk that it and a peer have flushed. A follower flushes no chunk of an epoch that it has fenced.
//
// Each replica keeps a logged chunk until a saved part has its frames. If none does in time, as after the loss
// of the origin together with the host, the chunk is overdue: the caller then gives its frames to an
// origin, like a host's resend. A logged chunk has no age limit here. Any two replicas include one that holds an announced chunk.
package streaming
