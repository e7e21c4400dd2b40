package replica

import "github.com/sobel-market/livedge/internal/control/plan"

// FillReport marks the node as degraded while it sheds video.
func (s *Service) FillReport(report *plan.Report) {
	s.lock()
	defer s.unlock()
	report.Degraded = s.machine.IsShortOfCPU()
}
