package edge

import (
	"bytes"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/sobel-market/livedge/internal/delivery/httpserver"
)

const (
	// continuityTimeout is how long after a hinted part a viewer is
	// known to be at this node. It exceeds a round trip and the next part.
	continuityTimeout = 500 * time.Millisecond
	freshBit          = 1
)

// cookieTable has the freshTime of each viewer with a cookie, whose requests may use
// several connections. The cookie names the node and an index, which is assigned in rotation.
type cookieTable struct {
	prefix     []byte
	nextIndex  atomic.Uint32
	freshTimes [1 << 16]atomic.Int64
}

func newCookieTable(node string) *cookieTable {
	return &cookieTable{prefix: fmt.Appendf(nil, "livedge-node=%016x.", xxhash.Sum64String(node))}
}

// continuity recognizes a viewer that follows this node's preload hints and
// reloads without a position, as gohlslib does. Such a viewer has seen no newer
// playlist elsewhere, and would miss a part if its reload waited.
type continuity struct {
	// freshTime is when the request's connection last got a playlist or a fresh response, in Unix
	// nanoseconds, with freshBit set for the latter. It is nil if a proxy opened the
	// connection for this request alone.
	freshTime *atomic.Int64
	// cookieFreshTime is the same for the cookie with cookieIndex. It is nil without a cookie of this node.
	cookieFreshTime *atomic.Int64
	cookieIndex     uint16
	// isFresh is true if the request has waited for an entry that the node did not have.
	isFresh bool
	// isContinuous is the result for a playlist request without a position.
	isContinuous bool
}

func (c *continuity) readRequest(request *httpserver.Request, cookies *cookieTable) {
	c.freshTime = request.ConnectionValue
	_, value, _ := bytes.Cut(request.Cookie, cookies.prefix)
	value, _, _ = bytes.Cut(value, []byte(";"))
	if index, isValid := parseNumber(value, 10); isValid {
		c.setCookieIndex(cookies, uint16(index))
	}
}

func (c *continuity) setCookieIndex(cookies *cookieTable, index uint16) {
	c.cookieIndex, c.cookieFreshTime = index, &cookies.freshTimes[index]
}

func (c *continuity) listFreshTimes() [2]*atomic.Int64 {
	return [2]*atomic.Int64{c.freshTime, c.cookieFreshTime}
}

// recordPlaylist follows a playlist response, and adds the cookie to it.
func (c *continuity) recordPlaylist(output *httpserver.Output, cookies *cookieTable, now time.Time) {
	if c.cookieFreshTime == nil {
		c.setCookieIndex(cookies, uint16(cookies.nextIndex.Add(1)))
	}
	// Expiry has a resolution of 1 s in some clients.
	output.AddFields(httpserver.NewField("Set-Cookie", fmt.Sprintf("%s%d; Max-Age=2", cookies.prefix, c.cookieIndex)))
	for _, freshTime := range c.listFreshTimes() {
		if freshTime != nil && !wasRecentlyFresh(freshTime, now) {
			freshTime.Store(now.UnixNano() &^ freshBit)
		}
	}
}

// recordResponse follows a successful response.
func (c *continuity) recordResponse(now time.Time) {
	for _, freshTime := range c.listFreshTimes() {
		if c.isFresh && freshTime != nil {
			freshTime.Store(now.UnixNano() | freshBit)
		}
	}
}

// recordWait notes a request for a part that the node does not have yet. Without
// a recent playlist from this node, another node has listed that part, and maybe later ones.
func (c *continuity) recordWait(requestTime time.Time) {
	c.isFresh = isRecent(c.freshTime, requestTime) || isRecent(c.cookieFreshTime, requestTime)
}

// checkReload requires the cookie, because a proxy may share a connection among
// viewers. A reader of segments, whose join was timed, has no cookie yet.
func (c *continuity) checkReload(request *httpserver.Request, now time.Time) {
	hasCookie := c.cookieFreshTime != nil
	if c.isContinuous = hasCookie; c.freshTime != nil {
		c.isContinuous = wasRecentlyFresh(c.cookieFreshTime, now) || (hasCookie || request.HasRange) && wasRecentlyFresh(c.freshTime, now)
	}
}

func isRecent(freshTime *atomic.Int64, now time.Time) bool {
	return freshTime != nil && now.UnixNano()-freshTime.Load()&^freshBit < int64(continuityTimeout)
}

func wasRecentlyFresh(freshTime *atomic.Int64, now time.Time) bool {
	return isRecent(freshTime, now) && freshTime.Load()&freshBit != 0
}
