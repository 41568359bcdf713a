package pack

import (
	"cmp"
	"fmt"
	"math"
)

// Limits bounds the time and memory that an untrusted pack can cost. A zero
// field selects the value in DefaultLimits.
type Limits struct {
	// MaxPackSize limits the bytes received.
	MaxPackSize int64
	// MaxObjectSize limits the inflated size of an object or a delta.
	MaxObjectSize int64
	// MaxParsedObjectSize limits the inflated size of a commit, tree or tag.
	MaxParsedObjectSize int64
	// MaxInflatedSize limits the sum of the sizes of all objects and deltas.
	MaxInflatedSize int64
	// MaxObjectCount limits the number of entries.
	MaxObjectCount int64
	// MaxDeltaDepth limits the length of a delta chain.
	MaxDeltaDepth int64
	// MaxDeltaBaseSize limits the inflated size of a delta and of its base. It is at least 4 MiB.
	MaxDeltaBaseSize int64
}

// DefaultLimits is above what real repositories need.
var DefaultLimits = Limits{
	MaxPackSize:         2 << 30,
	MaxObjectSize:       1 << 30,
	MaxParsedObjectSize: 64 << 20,
	MaxInflatedSize:     128 << 30,
	MaxObjectCount:      10_000_000,
	MaxDeltaDepth:       10_000,    // git writes at most 4,095.
	MaxDeltaBaseSize:    512 << 20, // git's core.bigFileThreshold, above which it makes no deltas.
}

// NoLimits is for stored objects, which passed the limits in effect when they were pushed.
var NoLimits = Limits{
	MaxPackSize:         math.MaxInt64,
	MaxObjectSize:       math.MaxInt64,
	MaxParsedObjectSize: math.MaxInt64,
	MaxInflatedSize:     math.MaxInt64,
	MaxObjectCount:      math.MaxInt64,
	MaxDeltaDepth:       math.MaxInt64,
	MaxDeltaBaseSize:    math.MaxInt64,
}

func (l *Limits) applyDefaults() {
	l.MaxPackSize = cmp.Or(l.MaxPackSize, DefaultLimits.MaxPackSize)
	l.MaxObjectSize = cmp.Or(l.MaxObjectSize, DefaultLimits.MaxObjectSize)
	l.MaxParsedObjectSize = cmp.Or(l.MaxParsedObjectSize, DefaultLimits.MaxParsedObjectSize)
	l.MaxInflatedSize = cmp.Or(l.MaxInflatedSize, DefaultLimits.MaxInflatedSize)
	l.MaxObjectCount = cmp.Or(l.MaxObjectCount, DefaultLimits.MaxObjectCount)
	l.MaxDeltaDepth = cmp.Or(l.MaxDeltaDepth, DefaultLimits.MaxDeltaDepth)
	l.MaxDeltaBaseSize = cmp.Or(l.MaxDeltaBaseSize, DefaultLimits.MaxDeltaBaseSize)
}

// LimitName identifies a field of Limits.
type LimitName string

// The names of the limits.
const (
	LimitPackSize         LimitName = "pack size"
	LimitObjectSize       LimitName = "object size"
	LimitParsedObjectSize LimitName = "commit, tree or tag size"
	LimitInflatedSize     LimitName = "total inflated size"
	LimitObjectCount      LimitName = "object count"
	LimitDeltaDepth       LimitName = "delta depth"
	LimitDeltaBaseSize    LimitName = "delta base size"
)

// LimitError reports a pack that exceeds one of its Limits.
type LimitError struct {
	Name  LimitName
	Limit int64
}

func (e *LimitError) Error() string {
	unit := " bytes"
	if e.Name == LimitObjectCount || e.Name == LimitDeltaDepth {
		unit = ""
	}
	return fmt.Sprintf("%s exceeds the limit of %d%s", e.Name, e.Limit, unit)
}

func checkLimit(name LimitName, value, limit int64) error {
	if value > limit {
		return &LimitError{Name: name, Limit: limit}
	}
	return nil
}
