//go:build !linux

package httpserver

import "net"

// limitUnsentBytes is needed only on Linux.
func limitUnsentBytes(net.Conn) {}

// hasUnacknowledgedOutput is implemented only on Linux.
func hasUnacknowledgedOutput(net.Conn) bool { return false }
