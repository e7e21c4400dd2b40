// Package distribution carries live parts from a channel's replicas to the edge
// nodes. Every hop runs the same Hub: it keeps the last few seconds of each
// channel, subscribes upstream for what its subscribers need, and forwards each
// part once, before it is saved. A save notice that matches a part's hash
// releases it. For push viewers, frames travel ahead of their part as chunks,
// from which each hub rebuilds it. docs/reference/distribution.md describes the protocol.
//
// A Hub has no rate logic: it gives each message a priority, and the link
// decides what fits. It reads time only from its Network, and given the same
// calls in the same order it sends the same messages.
//
// Each channel is a stream with one mutex. A stream may lock a peer, a
// Subscription and the hub, never the reverse.
package distribution
