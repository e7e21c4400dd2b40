//go:build !linux

package threads

// RaiseTimerSlack does nothing, since only Linux has a timer slack.
func RaiseTimerSlack() {}
