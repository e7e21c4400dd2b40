// Package client publishes to and plays from a livedge cluster.
//
// A Publisher sends a host's H.264 and AAC frames by the native publish
// protocol. It reports each saved part, and resends unsaved frames after a
// reconnect or a failover. A Viewer plays a channel from an edge site, with a
// playout buffer and the degradation ladder.
package client
