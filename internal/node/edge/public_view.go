package edge

import (
	"slices"
	"time"
)

// Making a channel public raises its access version, so a slot with a lower one
// may be from its private time. Such slots need a token until they leave the window.

// isFromPrivateTime reports whether slot, which is in v, needs a token although the channel is public.
func (v *view) isFromPrivateTime(slot *slot) bool {
	return !v.isPrivate && slot.accessVersion < v.accessVersion
}

// buildPublicView returns v from the first segment after the channel's private time, or nil if v has no slot of that time.
func (v *view) buildPublicView() *view {
	if len(v.window) == 0 || !v.isFromPrivateTime(v.window[0]) {
		return nil
	}
	public := new(*v)
	public.isRestricted, public.window = true, nil
	if start := slices.IndexFunc(v.window, func(slot *slot) bool { return !v.isFromPrivateTime(slot) && slot.entry.PartInSegment == 0 }); start >= 0 {
		public.window = v.window[start:]
	}
	public.isWarm = v.isWarm && len(public.window) > 0
	for track, last := range public.listed {
		if last != nil && public.find(last.entry.Index) == nil {
			public.listed[track] = nil
		}
	}
	return public
}

// reloadView returns the channel's latest view with the restriction of current, or current if access has changed since.
func (c *channel) reloadView(current *view) *view {
	switch latest := c.view.Load(); {
	case current.isRestricted && latest.accessVersion != current.accessVersion:
		return current
	case !current.isRestricted && !current.isPrivate && current.public == nil && latest.public != nil:
		return current // The request has shown no token for the slots that have arrived since.
	case current.isRestricted && latest.public != nil:
		return latest.public
	default:
		return latest
	}
}

// selectView returns what the request may list of current, and sets e.hasPrivateAccess.
// Parts, segments and events are checked one by one.
func (e *exchange) selectView(current *view, now time.Time) *view {
	e.hasPrivateAccess = current.isPrivate || current.public != nil && e.grant.token != "" && e.isAuthorized(e.channel.record.Load(), now)
	if current.public != nil && !e.hasPrivateAccess && (e.resource.isEntryPoint() || e.resource == resourcePlaylist) {
		return current.public
	}
	return current
}
