//go:build !linux

package httpserver

import "net"

// limitUnsentBytes is needed only on Linux.
func limitUnsentBytes(net.Conn) {}
