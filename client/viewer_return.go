package client

import (
	"slices"
	"time"

	"github.com/sobel-market/livedge/client/internal/httpconn"
	"github.com/sobel-market/livedge/internal/playback/failover"
	"github.com/sobel-market/livedge/internal/protocol/push"
)

// startReturn asks the site of the join for admission when that is due. It waits while audio is missing.
func (v *Viewer) startReturn(now time.Duration) {
	if joined := v.route.joinEdge; now-v.timelyAudioTime < failover.SilenceTimeout && v.route.returnTimer.StartAttempt(now, v.route.edge.Site != joined.Site) {
		v.goroutines.Go(func() { v.returnToSite(joined) })
	}
}

// returnToSite moves the viewer to the site of joined if that admits it, is healthy and has every track.
// The request is not reported, since a refusal costs the viewer nothing.
func (v *Viewer) returnToSite(joined push.Edge) {
	unreported := requester{dialer: httpconn.Dialer{DialContext: v.options.Dial, TLSConfig: v.options.TLSConfig}}
	session, conn, err := unreported.requestAdmission(v.ctx, nil, joined.URL, v.requester.channelPath+"session?"+formatTLSQuery(joined.URL))
	if conn != nil {
		conn.Close()
	}
	if err == nil && session.Edge.Site == joined.Site && session.State != push.StateDegraded && session.Position != nil &&
		!slices.ContainsFunc(session.Tracks, func(track push.Track) bool { return !track.Available }) {
		v.update(nil, func(time.Duration) { v.route.moveTo(session.Edge) })
	}
}
