//go:build !linux

package httpserver

import (
	"net"
	"time"
)

// getLastInputTime returns the zero time, so every request after a pause counts as one that waited.
func getLastInputTime(net.Conn) time.Time { return time.Time{} }

func getConnectionTime(net.Conn) time.Time { return time.Time{} }

func hasReceivedInput(net.Conn) bool { return false }

func countInputSegments(net.Conn) uint32 { return 0 }
