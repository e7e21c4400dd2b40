package api

import (
	"fmt"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/placement"
	"github.com/sobel-market/livedge/internal/node/controller"
)

func TestChannelQuery(t *testing.T) {
	newActivity := func(state string, viewerCount, lateCount int, delay float64) controller.ChannelActivity {
		return controller.ChannelActivity{State: state, Playback: placement.Playback{Viewers: map[string]int{"v0": viewerCount}, LateViewers: lateCount, Delay: &delay}}
	}
	activities := map[string]controller.ChannelActivity{
		"a-ended": newActivity("ended", 0, 0, 0), "b-fast": newActivity("live", 900, 0, 720), "c-slow": newActivity("live", 5, 0, 1400),
		"d-unknown": newActivity("unknown", 0, 0, 0), "e-silent": newActivity("reconnecting", 0, 0, 0), "f-Late": newActivity("live", 8, 3, 1600),
	}
	channels := []*cluster.Channel{{ID: "deleted", Deleted: true}}
	for id := range activities {
		channels = append(channels, &cluster.Channel{ID: id, Region: map[bool]string{true: "east", false: "west"}[id < "c"]})
	}
	for parameters, expected := range map[string]string{
		"": "abcdef", "sort=worst": "fecbda", "sort=viewers": "bfcade", "live=true": "bcdef", "live=false": "ad", "search=lATE": "f", "region=east": "ab",
		"live=true&known=true": "bcef", "live=false&known=true": "a", "known=false": "d",
	} {
		query, err := readChannelQuery(httptest.NewRequest("GET", "/?"+parameters, nil))
		require.NoError(t, err)
		initials := ""
		matches, unknownCount := query.selectChannels(channels, func(channel *cluster.Channel) controller.ChannelActivity { return activities[channel.ID] })
		require.Equal(t, query.search == "" && query.region == "", unknownCount == 1, parameters)
		for _, match := range matches {
			initials += match.ID[:1]
		}
		require.Equal(t, expected, initials, parameters)
	}
	for name, value := range map[string]string{"live": "yes", "known": "1", "sort": "delay", "limit": "0", "offset": "-1"} {
		_, err := readChannelQuery(httptest.NewRequest("GET", fmt.Sprintf("/?%s=%s", name, value), nil))
		require.ErrorContains(t, err, name)
	}
}
