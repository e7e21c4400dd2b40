package registry

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
)

func TestCallerThatIsFarBehindGetsNoResponseWithEveryChannel(t *testing.T) {
	s, update := &Service{state: cluster.NewDirectory(cluster.Membership{})}, cluster.Update{}
	for number := range int64(maxResponseChanges + 1) {
		update.Channels = append(update.Channels, &cluster.Channel{ID: fmt.Sprint("ch", number), Revision: number + 1})
	}
	s.state.Apply(update)
	_, err := s.handleRead(t.Context(), "a", 0)
	require.ErrorContains(t, err, "still catching up")
	_, err = s.handleCommit(t.Context(), "a", commitRequest{})
	require.ErrorContains(t, err, "still catching up")
	require.NoError(t, s.checkCallerRevision(1))
}
