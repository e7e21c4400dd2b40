// Package distribution carries live parts from a channel's replicas to the edge
// nodes. Every hop runs the same Hub: it keeps the last few seconds of each
// channel, subscribes upstream for what its subscribers need, and forwards each
// part once, before it is saved. A save notice that matches a part's hash
// releases it. docs/distribution.md describes the protocol.
//
// Each channel is a stream with one mutex. A stream may lock a peer and the
// hub, never the reverse.
package distribution
