//go:build !linux

package srt

import (
	"errors"
	"syscall"
)

func configureSocket(string, string, syscall.RawConn) error {
	return errors.New("an SRT listener needs Linux")
}
