//go:build !linux

package timerslack

// Raise has no effect on this system.
func Raise() {}
