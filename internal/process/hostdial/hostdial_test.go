package hostdial_test

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/process/hostdial"
)

const (
	lookupLatency = 10 * time.Millisecond
	dialTimeout   = 5 * time.Second
)

// fakeNetwork opens no socket. It refuses port 443 of 127.0.1.1, and never answers an IPv6 address.
type fakeNetwork struct {
	*hostdial.Dialer
	records                atomic.Pointer[[]string]
	lookupCount, openCount atomic.Int64
}

type fakeConnection struct {
	net.Conn
	network *fakeNetwork
	address string
}

func (c fakeConnection) Close() error {
	c.network.openCount.Add(-1)
	return nil
}

func newFakeNetwork(records ...string) *fakeNetwork {
	n := &fakeNetwork{}
	n.setRecords(records...)
	n.Dialer = hostdial.New(hostdial.Options{LookupNetIP: n.lookUpHost, DialContext: n.dialAddress, Timeout: dialTimeout})
	return n
}

func (n *fakeNetwork) setRecords(records ...string) { n.records.Store(&records) }

func (n *fakeNetwork) lookUpHost(context.Context, string, string) (addresses []netip.Addr, _ error) {
	n.lookupCount.Add(1)
	time.Sleep(lookupLatency)
	for _, record := range *n.records.Load() {
		addresses = append(addresses, netip.MustParseAddr(record))
	}
	return addresses, nil
}

func (n *fakeNetwork) dialAddress(ctx context.Context, _, address string) (net.Conn, error) {
	switch address {
	case "127.0.1.1:443":
		return nil, errors.New("connection refused")
	case "[::1]:443":
		<-ctx.Done()
		return nil, ctx.Err()
	case "127.0.2.1:443", "127.0.2.2:443":
		time.Sleep(time.Second)
	}
	n.openCount.Add(1)
	return fakeConnection{network: n, address: address}, nil
}

func (n *fakeNetwork) dialStore(t *testing.T) (address string, duration time.Duration) {
	start := time.Now()
	connection, err := n.DialContext(t.Context(), "tcp", "store.invalid:443")
	if err != nil {
		return "", time.Since(start)
	}
	return connection.(fakeConnection).address, time.Since(start)
}

func TestConnectionsShareOneLookupAndUseEveryAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newFakeNetwork("127.0.0.1", "127.0.0.2", "::ffff:127.0.0.3", "127.0.0.4")
		addresses := make([]string, 1000)
		var group sync.WaitGroup
		for index := range addresses {
			group.Go(func() { addresses[index], _ = network.dialStore(t) })
			time.Sleep(time.Millisecond)
		}
		group.Wait()
		counts := map[string]int{}
		for _, address := range addresses {
			counts[address]++
		}
		assert.InDeltaMapValues(t, map[string]int{"127.0.0.1:443": 250, "127.0.0.2:443": 250, "127.0.0.3:443": 250, "127.0.0.4:443": 250}, counts, 100)
		time.Sleep(time.Hour)
		assert.EqualValues(t, 1, network.lookupCount.Load())
	})
}

func TestRefreshDelaysNoConnectionAndMayFail(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newFakeNetwork("127.0.0.1")
		for _, step := range []struct {
			pause            time.Duration
			records          []string
			expectedAddress  string
			expectedDuration time.Duration
		}{
			{0, []string{"127.0.0.1"}, "127.0.0.1:443", lookupLatency},
			{6 * time.Second, []string{"127.0.0.2"}, "127.0.0.1:443", 0},
			{time.Second, []string{"127.0.0.2"}, "127.0.0.2:443", 0},
			{6 * time.Second, nil, "127.0.0.2:443", 0},
			{30 * time.Second, nil, "127.0.0.2:443", 0},
			{30 * time.Second, nil, "", lookupLatency},
			{0, []string{"127.0.1.1"}, "", lookupLatency},
			{0, []string{"127.0.0.3"}, "127.0.0.3:443", lookupLatency},
		} {
			time.Sleep(step.pause)
			network.setRecords(step.records...)
			address, duration := network.dialStore(t)
			assert.Equal(t, step.expectedAddress, address, step)
			assert.Equal(t, step.expectedDuration, duration, step)
		}
	})
}

func TestFailedAddressIsSkipped(t *testing.T) {
	for _, test := range []struct {
		records           []string
		expectedDuration  time.Duration
		expectedOpenCount int64
	}{
		{[]string{"127.0.1.1", "127.0.1.1", "127.0.0.1"}, 0, 1},
		{[]string{"::1", "::1", "::1", "127.0.0.1"}, 250 * time.Millisecond, 1},
		{[]string{"127.0.2.1", "127.0.2.2"}, time.Second, 1},
		{[]string{"::1", "127.0.1.1"}, dialTimeout - lookupLatency, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			network := newFakeNetwork(test.records...)
			_, duration := network.dialStore(t)
			assert.Equal(t, test.expectedDuration, duration-lookupLatency, test)
			time.Sleep(dialTimeout)
			assert.Equal(t, test.expectedOpenCount, network.openCount.Load(), test)
		})
	}
}

func TestIPAddressNeedsNoLookup(t *testing.T) {
	network := newFakeNetwork()
	_, err := network.DialContext(t.Context(), "tcp", "127.0.0.1:443")
	require.NoError(t, err)
	assert.Zero(t, network.lookupCount.Load())
}
