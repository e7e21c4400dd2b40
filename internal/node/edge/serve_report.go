package edge

import (
	"net/http"
	"net/url"

	"github.com/sobel-market/livedge/internal/control/plan"
	"github.com/sobel-market/livedge/internal/delivery/httpserver"
	"github.com/sobel-market/livedge/internal/protocol/push"
)

var failureInvalidReport = newFailure(http.StatusBadRequest, "parameter CMCD must have the key "+plan.RungKey+", and ltc unless the rung is hold")

func (s *Service) getReportSchedule() push.ReportSchedule {
	viewerCount := int(s.pushViewers.Load()) + s.viewerSample.Load().hlsViewers
	return push.ReportSchedule{ReportIntervalMilliseconds: plan.ComputePlayerReportInterval(viewerCount).Milliseconds()}
}

func (e *exchange) startReport(request *httpserver.Request) *failure {
	values, _ := url.ParseQuery(string(request.Query)) // The valid parameters are kept.
	var isValid bool
	if e.playerReport, isValid = plan.ParsePlayerReport([]byte(values.Get("CMCD"))); !isValid {
		return failureInvalidReport
	}
	e.startDelay = parseStartDelay([]byte(values.Get("CMCD")))
	return nil
}

// sendReportSchedule records the report, now that the request is authorized.
func (e *exchange) sendReportSchedule(output *httpserver.Output) {
	e.channel.usage.playback.addReport(e.playerReport)
	e.service.audience.addStartDelay(e.channel.id, e.startDelay)
	e.sendJSON(output, e.service.getReportSchedule())
}
