package devcluster

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"strconv"
)

// The ports lie below the kernel's ephemeral range, so that no outgoing
// connection takes one while its process restarts.
const (
	firstPort       = 12_000
	portCount       = 20_000
	maxPortAttempts = 1000
)

// portReservations holds the UDP port of the same number for each TCP port,
// which keeps other clusters from choosing it while nothing listens on it.
type portReservations struct{ locks []io.Closer }

// ReserveLoopbackAddress returns a free address that no cluster and no other call takes before release.
func ReserveLoopbackAddress() (address string, release func(), err error) {
	var reservations portReservations
	address, err = reservations.reserveAddress(anyLoopbackPort)
	return address, reservations.releaseAll, err
}

// reserveAddress returns address with a free port in place of port 0.
func (r *portReservations) reserveAddress(address string) (string, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return "", fmt.Errorf("listen address %q does not have the form HOST:PORT", address)
	}
	if port != "0" {
		return address, checkPortIsFree(address)
	}
	for range maxPortAttempts {
		candidate := net.JoinHostPort(host, strconv.Itoa(firstPort+rand.N(portCount)))
		if err = checkPortIsFree(candidate); err != nil {
			continue
		}
		var lock net.PacketConn
		if lock, err = net.ListenPacket("udp", candidate); err == nil {
			r.locks = append(r.locks, lock)
			return candidate, nil
		}
	}
	return "", fmt.Errorf("no free port in %d attempts: %w", maxPortAttempts, err)
}

func checkPortIsFree(address string) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	return listener.Close()
}

func (r *portReservations) releaseAll() {
	for _, lock := range r.locks {
		_ = lock.Close()
	}
}
