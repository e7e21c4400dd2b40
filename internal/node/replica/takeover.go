package replica

// takeOverRate limits the calls of TakeOver that start an election, per second and node.
const takeOverRate = 20

// TakeOver makes this replica the channel's origin in place of a live one, with
// the vote of the third replica. Call it when a host finds that origin too slow.
func (s *Service) TakeOver(channel string) {
	stream, found := s.findCurrentStream(channel)
	s.mutex.Lock()
	defer s.unlock()
	if found && s.takeOverLimiter.Allow() {
		s.env.Logger.Info("taking over from an origin that its host finds too slow", "channel", channel)
		s.machine.TakeOver(stream)
	}
}
