package httpserver

// Measure implements Socket.
func (c *connection) Measure() SocketState { return measureSocket(c.descriptor) }

func (c *connection) describePeer() Peer { return describeSocketPeer(c.descriptor) }

// RestartCongestionControl implements Socket.
func (c *connection) RestartCongestionControl() {
	if !c.isShared() {
		restartBBR(c.descriptor)
	}
}

// LimitPacingRate implements Socket.
func (c *connection) LimitPacingRate(bitrate int) {
	if !c.isShared() {
		c.isPaced = bitrate > 0
		limitPacingRate(c.descriptor, bitrate)
	}
}

// removePacingLimit precedes each request, which an earlier one's limit must not slow.
func (c *connection) removePacingLimit() {
	if c.isPaced {
		c.isPaced = false
		limitPacingRate(c.descriptor, 0)
	}
}

// isShared reports whether several requests are in progress.
func (c *connection) isShared() bool {
	multiplexed, isMultiplexed := c.protocol.(*http2Protocol)
	return isMultiplexed && len(multiplexed.streams) > 1
}
