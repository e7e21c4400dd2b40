package edge

import (
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/node/service/servicetest"
)

func TestRedirectKeepsABearerToken(t *testing.T) {
	f := newThreeSiteFixture(t, [3]int{})
	token := f.makePrivate()
	f.addHeader("Authorization", "Bearer "+token)
	f.service.isLeaving.Store(true)
	f.service.updateHealth(f.service.now())
	response := f.get("session")
	require.Equal(t, http.StatusTemporaryRedirect, response.status)
	assert.Equal(t, f.findURL("edge-b")+"/live/ch0/session?redirects=1&token="+token, response.header.Get("Location"))
}

func TestNodeUsesItsPublicURLFromTheDirectory(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	f.putParts(1)
	directory := f.service.env.Directory
	members, revision := directory.GetMembership()
	members.Nodes = slices.Clone(members.Nodes)
	members.Nodes[0].PublicURL = "https://west.example"
	directory.Apply(cluster.Update{Membership: &members, MembershipRevision: revision + 1})
	assert.Contains(t, f.get("session").body, `"push_url":"https://west.example/live/ch0/push"`)
	assert.Contains(t, f.getURL(f.findURL("edge-a")+"/edges").body, `"url":"https://west.example"`)
	assert.Contains(t, f.getURL(f.findURL("edge-a")+"/edges?channel=ch0").body, `"url":"https://west.example"`)
}
