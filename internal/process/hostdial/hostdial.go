// Package hostdial spreads new connections over all addresses of a host, and caches the lookups.
// A net.Dialer looks the host up for each connection, and prefers the first address. See journal/s3-first-use.md.
package hostdial

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"
)

const (
	// refreshAge is the time to live of S3's DNS records. Older addresses are used while a lookup replaces them.
	refreshAge = 5 * time.Second
	// maxAge bounds the use of addresses while lookups fail, and after an idle period.
	maxAge = time.Minute
	// attemptDelay separates the concurrent attempts of one connection, as in RFC 8305.
	attemptDelay = 250 * time.Millisecond
)

// LookupFunc has the signature of net.Resolver.LookupNetIP.
type LookupFunc func(ctx context.Context, network, host string) ([]netip.Addr, error)

// Options holds the functions of a net.Resolver and a net.Dialer.
type Options struct {
	LookupNetIP LookupFunc
	DialContext func(ctx context.Context, network, address string) (net.Conn, error)
	// Timeout limits each lookup, and each call of Dialer.DialContext.
	Timeout time.Duration
}

// Dialer is safe for concurrent use. It sends no lookup while it is not used, and suits a few hosts: it evicts none.
type Dialer struct {
	options Options
	lookups singleflight.Group
	// cache maps each host to its lookupResult.
	cache sync.Map
}

type lookupResult struct {
	addresses  []netip.Addr
	receivedAt time.Time
}

// New returns a Dialer with an empty cache.
func New(options Options) *Dialer { return &Dialer{options: options} }

// DialContext connects to a random address of the host in hostPort. If all of them fail, the next call looks the host up again.
func (d *Dialer) DialContext(ctx context.Context, network, hostPort string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, d.options.Timeout)
	defer cancel()
	host, port, err := net.SplitHostPort(hostPort)
	if _, parseErr := netip.ParseAddr(host); err != nil || parseErr == nil {
		return d.options.DialContext(ctx, network, hostPort)
	}
	addresses, err := d.resolveHost(ctx, host)
	if err != nil {
		return nil, err
	}
	connection, err := d.raceAddresses(ctx, network, shuffleAddresses(addresses), port)
	if err != nil {
		d.cache.Delete(host)
	}
	return connection, err
}

func (d *Dialer) resolveHost(ctx context.Context, host string) ([]netip.Addr, error) {
	entry, _ := d.cache.Load(host)
	cached, _ := entry.(lookupResult)
	age := time.Since(cached.receivedAt)
	if age < refreshAge {
		return cached.addresses, nil
	}
	lookup := d.lookups.DoChan(host, func() (any, error) { return d.lookUpHost(host) })
	if age < maxAge {
		return cached.addresses, nil
	}
	select {
	case result := <-lookup:
		return result.Val.([]netip.Addr), result.Err
	case <-ctx.Done():
		return nil, fmt.Errorf("look up %s: %w", host, ctx.Err())
	}
}

// lookUpHost caches its result. It has no caller's context, because concurrent calls share it.
func (d *Dialer) lookUpHost(host string) ([]netip.Addr, error) {
	ctx, cancel := context.WithTimeout(context.Background(), d.options.Timeout)
	defer cancel()
	addresses, err := d.options.LookupNetIP(ctx, "ip", host)
	if err != nil || len(addresses) == 0 {
		return nil, cmp.Or[error](err, &net.DNSError{Err: "no address", Name: host, IsNotFound: true})
	}
	d.cache.Store(host, lookupResult{addresses, time.Now()})
	return addresses, nil
}

// shuffleAddresses returns a random order that alternates between IPv4 and IPv6, and starts with the family that the resolver prefers.
func shuffleAddresses(addresses []netip.Addr) []netip.Addr {
	var order, others []netip.Addr
	for _, index := range rand.Perm(len(addresses)) {
		if address := addresses[index].Unmap(); address.Is4() == addresses[0].Unmap().Is4() {
			order = append(order, address)
		} else {
			others = append(others, address)
		}
	}
	for index, address := range others {
		order = slices.Insert(order, min(2*index+1, len(order)), address)
	}
	return order
}

type attemptResult struct {
	connection net.Conn
	err        error
}

// raceAddresses returns the first connection. It tries the next address after each failure or attemptDelay. The caller cancels ctx afterwards.
func (d *Dialer) raceAddresses(ctx context.Context, network string, addresses []netip.Addr, port string) (_ net.Conn, firstErr error) {
	results, hasReturned := make(chan attemptResult), make(chan struct{})
	defer close(hasReturned)
	dialAddress := func(address netip.Addr) {
		connection, err := d.options.DialContext(ctx, network, net.JoinHostPort(address.String(), port))
		select {
		case results <- attemptResult{connection, err}:
		case <-hasReturned:
			if err == nil {
				_ = connection.Close()
			}
		}
	}
	for startedCount, failedCount := 0, 0; failedCount < len(addresses); {
		var nextAttempt <-chan time.Time
		if startedCount < len(addresses) {
			go dialAddress(addresses[startedCount])
			startedCount, nextAttempt = startedCount+1, time.After(attemptDelay)
		}
		select {
		case <-nextAttempt:
		case result := <-results:
			if result.err == nil {
				return result.connection, nil
			}
			failedCount, firstErr = failedCount+1, cmp.Or(firstErr, result.err)
		}
	}
	return nil, firstErr
}
