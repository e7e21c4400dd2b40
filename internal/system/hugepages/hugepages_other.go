//go:build !linux

package hugepages

import "context"

// Advise does nothing outside Linux.
func Advise(context.Context) {}
