package simulation

import "time"

// resolution is the precision of virtual time, like that of the runtime's timers.
const resolution = time.Millisecond

// scheduler runs actions in the order of their times, and then in the order in which they were scheduled.
type scheduler struct {
	now time.Duration
	// actions is indexed by time, in units of resolution.
	actions [][]func()
}

func newScheduler(end time.Duration) *scheduler {
	return &scheduler{actions: make([][]func(), end/resolution)}
}

// schedule runs action at the next multiple of resolution from at, unless the run has ended by then.
func (s *scheduler) schedule(at time.Duration, action func()) {
	if at < time.Duration(len(s.actions)-1)*resolution {
		index := (max(at, s.now) + resolution - 1) / resolution
		s.actions[index] = append(s.actions[index], action)
	}
}

// repeat runs action at first and then every interval.
func (s *scheduler) repeat(first, interval time.Duration, action func()) {
	s.schedule(first, func() {
		action()
		s.repeat(first+interval, interval, action)
	})
}

func (s *scheduler) run() {
	for index := range s.actions {
		s.now = time.Duration(index) * resolution
		for position := 0; position < len(s.actions[index]); position++ {
			s.actions[index][position]()
		}
		s.actions[index] = nil
	}
}
