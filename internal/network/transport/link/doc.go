// Package link is the datagram protocol between two nodes: priorities, shedding, pacing,
// acknowledgements, repair and failure detection. docs/reference/links.md describes it.
//
// It does no I/O and is deterministic. Times are arguments, on a monotonic clock that starts
// at or above zero. Sockets and encryption belong to the caller, which drives a Link so:
//
//	after Connect, Offer, ReportDemand, Watch or Receive: set a timer to NextWake
//	when the timer fires: send what AppendDatagram appends, until it appends nothing, and set the timer again
package link
