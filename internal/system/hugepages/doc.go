// Package hugepages backs the Go heap and the program with transparent huge pages.
//
// A node touches the state of thousands of channels and connections in turn, so with small pages most of those
// accesses miss the TLB, which is expensive in a virtual machine. Go never asks for huge pages, and most
// distributions give them only on request. journal/saving-and-streaming-cost.md has the gain.
package hugepages
