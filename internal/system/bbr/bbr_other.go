//go:build !linux

package bbr

func setOption(uintptr) {}
