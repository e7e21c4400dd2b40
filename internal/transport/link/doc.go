// Package link is the protocol between two nodes, without I/O.
package link
