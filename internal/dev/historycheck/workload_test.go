package historycheck

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// workload runs clients like those of package chaos against a correct server, in virtual time.
type workload struct {
	seed        uint64
	clientCount int
	duration    time.Duration
	// stallPercent of the requests, and as many replies, are delayed by up to maxStall.
	stallPercent float64
	// unknownPercent of the writes lose their reply. Half of those apply, up to maxStall later.
	unknownPercent float64
	// outagePeriod, unless it is zero, is the time between the starts of outages that last for maxStall.
	outagePeriod time.Duration
	// hasOwnBranches records the pushes to the clients' own branches, which otherwise only take time.
	hasOwnBranches bool
}

const (
	maxStall         = 40 * time.Second
	sharedGroupCount = 12
	// hotGroup is the most popular group.
	hotGroup = "shared-0/"
)

type simulatedServer struct {
	startedAt  time.Time
	goroutines sync.WaitGroup

	mutex     sync.Mutex
	refs      refs
	protected map[string]bool
	// parents holds the first parent of each value.
	parents    []Value
	operations []*Operation
}

type simulatedClient struct {
	workload
	*simulatedServer
	random *rand.Rand
}

// generateHistory returns a linearizable history of one repository.
func (w workload) generateHistory(t *testing.T) []*Operation {
	var server *simulatedServer
	synctest.Test(t, func(*testing.T) {
		server = &simulatedServer{startedAt: time.Now(), refs: refs{}, protected: map[string]bool{}, parents: []Value{Absent}}
		for index := range w.clientCount {
			client := &simulatedClient{w, server, rand.New(rand.NewPCG(w.seed, uint64(index)))}
			server.goroutines.Go(func() { client.sendTraffic(fmt.Sprintf("own-%d/", index)) })
		}
		server.goroutines.Wait()
		end := time.Since(server.startedAt) + 1
		fetch := &Operation{Kind: KindFetch, Outcome: OutcomeOK, Call: end, Return: end}
		for value := range server.parents {
			fetch.Wants = append(fetch.Wants, Value(value))
		}
		server.operations = append(server.operations, newListing(end, end, server.refs), fetch)
	})
	return server.operations
}

func (c *simulatedClient) isDrawn(percent float64) bool { return 100*c.random.Float64() < percent }

func (c *simulatedClient) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(c.random.Int64N(int64(limit)))
}

func listRefNames(group string, refCount int) (names []string) {
	for index := range refCount {
		names = append(names, fmt.Sprint(group, index))
	}
	return names
}

func (c *simulatedClient) sendTraffic(ownGroup string) {
	groupRank := rand.NewZipf(c.random, 1.2, 1, sharedGroupCount-1)
	for time.Since(c.startedAt) < c.duration {
		switch choice := c.random.IntN(100); {
		case choice < 45 && !c.hasOwnBranches:
			for range 4 {
				c.waitForDelivery()
			}
		case choice < 45:
			ref := ownGroup + "0"
			tip := c.listRefs(ownGroup, []string{ref})[ref]
			c.sendWrite(&Operation{Kind: KindPush, Updates: []Update{{ref, tip, c.createValue(tip)}}})
		case choice < 90:
			c.updateSharedGroup(fmt.Sprintf("shared-%d/", groupRank.Uint64()))
		default:
			c.listRefs("", nil)
		}
	}
}

func (c *simulatedClient) updateSharedGroup(group string) {
	names := listRefNames(group, MaxGroupSize)
	tips := c.listRefs(group, names)
	if c.isDrawn(4) {
		c.sendWrite(&Operation{Kind: KindProtect, Prefix: group, Protected: c.isDrawn(30)})
		return
	}
	push, refCount := &Operation{Kind: KindPush}, 1
	if c.isDrawn(35) {
		refCount = 2 + c.random.IntN(MaxGroupSize-1)
	}
	for _, index := range c.random.Perm(MaxGroupSize)[:refCount] {
		update := c.drawUpdate(names[index], tips[names[index]])
		push.Updates = append(push.Updates, update)
		push.Forced = push.Forced || update.Old != Absent && c.getParent(update.New) != update.Old
	}
	c.sendWrite(push)
}

// drawUpdate returns a deletion, a rewind, an update with a stale old value, a new root or a fast-forward.
func (c *simulatedClient) drawUpdate(ref string, tip Value) Update {
	switch choice := c.random.IntN(100); {
	case choice < 8 && tip != Absent:
		return Update{ref, tip, Absent}
	case choice < 14 && c.getParent(tip) != Absent:
		return Update{ref, tip, c.getParent(tip)}
	case choice < 20:
		return Update{ref, c.getParent(tip), c.createValue(Absent)}
	case choice < 25:
		return Update{ref, tip, c.createValue(Absent)}
	default:
		return Update{ref, tip, c.createValue(tip)}
	}
}

func (c *simulatedClient) listRefs(prefix string, names []string) refs {
	listing := &Operation{Kind: KindList, Outcome: OutcomeOK, Prefix: prefix}
	c.recordOperation(listing, func() { listing.Refs = c.readRefs(names) })
	return listing.Refs
}

func (c *simulatedClient) sendWrite(write *Operation) {
	c.recordOperation(write, func() {
		if !c.isDrawn(c.unknownPercent) {
			write.Outcome = c.applyWrite(write)
			return
		}
		if write.Outcome = OutcomeUnknown; c.isDrawn(50) {
			delay := c.drawDuration(maxStall) >> c.random.IntN(16)
			c.goroutines.Go(func() {
				time.Sleep(delay)
				c.applyWrite(write)
			})
		}
	})
}

func (c *simulatedClient) recordOperation(operation *Operation, execute func()) {
	operation.Call = time.Since(c.startedAt)
	c.waitForDelivery()
	execute()
	c.waitForDelivery()
	operation.Return = time.Since(c.startedAt)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.operations = append(c.operations, operation)
}

// waitForDelivery sleeps for as long as one request or reply is in transit.
func (c *simulatedClient) waitForDelivery() {
	if c.isDrawn(c.stallPercent) {
		time.Sleep(c.drawDuration(maxStall))
	}
	if c.outagePeriod > 0 {
		if remaining := c.outagePeriod - time.Since(c.startedAt)%c.outagePeriod; remaining < maxStall {
			time.Sleep(remaining)
		}
	}
	time.Sleep(c.drawDuration(400 * time.Millisecond))
}

func (s *simulatedServer) createValue(parent Value) Value {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.parents = append(s.parents, parent)
	return Value(len(s.parents) - 1)
}

func (s *simulatedServer) getParent(value Value) Value {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.parents[value]
}

// readRefs returns those of names that exist, or all refs if names is nil.
func (s *simulatedServer) readRefs(names []string) refs {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if names == nil {
		return maps.Clone(s.refs)
	}
	values := refs{}
	for _, name := range names {
		if value, exists := s.refs[name]; exists {
			values[name] = value
		}
	}
	return values
}

func (s *simulatedServer) applyWrite(write *Operation) Outcome {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if write.Kind == KindProtect {
		s.protected[write.Prefix] = write.Protected
		return OutcomeOK
	}
	if !isAccepted(write, s.refs, s.protected[getGroup(write.Updates[0].Ref)]) {
		return OutcomeRejected
	}
	applyUpdates(s.refs, write.Updates)
	return OutcomeOK
}
