//go:build !linux

package edge

import "github.com/sobel-market/livedge/internal/delivery/admission"

// machineMeter knows the machine's utilization only on Linux.
type machineMeter struct{}

func (*machineMeter) measure() admission.Machine { return admission.Machine{} }
