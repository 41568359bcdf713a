package gitclient

import (
	"crypto/sha1" //nolint:gosec // The pack format specifies SHA-1.
	"hash"
	"sync"

	"github.com/cespare/xxhash/v2"
)

// maxMemoEntries covers 4 GiB of distinct packs, in about 7 MiB.
const maxMemoEntries = 32 << 10

// hashState is the immutable SHA-1 state after some segments. Nil is the initial state.
type hashState struct{ hash hash.Cloner }

func (s *hashState) restoreHash() hash.Cloner {
	if s == nil {
		return sha1.New().(hash.Cloner) //nolint:gosec // The pack format specifies SHA-1.
	}
	clone, _ := s.hash.Clone() // SHA-1 can always be cloned.
	return clone
}

// hashMemo computes the SHA-1 of a repeated pack only once. It recognizes a
// segment by its XXH64, which is several times faster and misses accidental
// damage with a probability of 2^-64: see journal/load-generator.md.
type hashMemo struct {
	mutex  sync.Mutex
	states map[hashTransition]*hashState
}

type hashTransition struct {
	previous      *hashState
	segmentDigest uint64
}

// appendSegment returns the state that follows previous and segment.
func (m *hashMemo) appendSegment(previous *hashState, segment []byte) *hashState {
	transition := hashTransition{previous, xxhash.Sum64(segment)}
	m.mutex.Lock()
	next := m.states[transition]
	m.mutex.Unlock()
	if next != nil {
		return next
	}
	next = &hashState{previous.restoreHash()}
	next.hash.Write(segment)
	return m.addState(transition, next)
}

// addState returns the state that another goroutine added meanwhile, or else next.
func (m *hashMemo) addState(transition hashTransition, next *hashState) *hashState {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if known := m.states[transition]; known != nil {
		return known
	}
	if m.states == nil || len(m.states) == maxMemoEntries {
		m.states = map[hashTransition]*hashState{}
	}
	m.states[transition] = next
	return next
}
