package ingest

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/git/refname"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// RefNameLengthCeiling caps Limits.MaxRefNameLength, so that every protocol
// line that holds one or two ref names fits a packet.
const RefNameLengthCeiling = 16 << 10

// Limits bounds the cost of one push. A zero field selects the value in DefaultLimits.
type Limits struct {
	pack.Limits
	// MaxCommandCount limits the ref updates.
	MaxCommandCount int
	// MaxCommandListSize limits the bytes that precede the pack.
	MaxCommandListSize int64
	// MaxRefNameLength limits the bytes of the name of a ref that is not being deleted.
	MaxRefNameLength int
	// MaxOptionsSize limits the bytes of all push options, which the log keeps.
	MaxOptionsSize int

	allowsImportOption bool
}

// DefaultLimits is above what real repositories need.
var DefaultLimits = Limits{
	Limits:             pack.DefaultLimits,
	MaxCommandCount:    500_000,
	MaxCommandListSize: 128 << 20,
	MaxRefNameLength:   1024,
	MaxOptionsSize:     64 << 10,
}

func (l *Limits) applyDefaults() {
	l.MaxObjectCount = cmp.Or(l.MaxObjectCount, DefaultLimits.MaxObjectCount)
	l.MaxObjectSize = cmp.Or(l.MaxObjectSize, DefaultLimits.MaxObjectSize)
	l.MaxInflatedSize = cmp.Or(l.MaxInflatedSize, DefaultLimits.MaxInflatedSize)
	l.MaxDeltaBaseSize = cmp.Or(l.MaxDeltaBaseSize, DefaultLimits.MaxDeltaBaseSize)
	l.MaxPackSize = cmp.Or(l.MaxPackSize, DefaultLimits.MaxPackSize)
	l.MaxParsedObjectSize = cmp.Or(l.MaxParsedObjectSize, DefaultLimits.MaxParsedObjectSize)
	l.MaxCommandCount = cmp.Or(l.MaxCommandCount, DefaultLimits.MaxCommandCount)
	l.MaxCommandListSize = cmp.Or(l.MaxCommandListSize, DefaultLimits.MaxCommandListSize)
	l.MaxRefNameLength = min(cmp.Or(l.MaxRefNameLength, DefaultLimits.MaxRefNameLength), RefNameLengthCeiling)
	l.MaxOptionsSize = cmp.Or(l.MaxOptionsSize, DefaultLimits.MaxOptionsSize)
}

// CheckCommandCount returns an error if a push may not have commandCount ref updates.
func (l *Limits) CheckCommandCount(commandCount int) error {
	if commandCount > l.MaxCommandCount {
		return fmt.Errorf("command count exceeds the limit of %d; push fewer refs at once", l.MaxCommandCount)
	}
	return nil
}

// CheckOptions returns an error if options, each with a terminator, exceed MaxOptionsSize.
func (l *Limits) CheckOptions(options []string) error {
	size := 0
	for _, option := range options {
		size += len(option) + 1
	}
	if size > l.MaxOptionsSize {
		return fmt.Errorf("size of the push options exceeds the limit of %d bytes", l.MaxOptionsSize)
	}
	return nil
}

// checkRequest applies the rules that do not depend on the repository's state.
func (l *Limits) checkRequest(request *Request) repostate.Verdict {
	if len(request.Updates) == 0 && request.Pack == nil {
		return newInvalidVerdict("", "push has no ref update")
	}
	commandCount := len(request.Updates)
	if request.QueueChange != nil { // The length of the queue bounds it.
		commandCount = 0
	}
	if err := cmp.Or(l.CheckCommandCount(commandCount), l.CheckOptions(request.Options), l.CheckReservedOptions(request.Options...)); err != nil {
		return newInvalidVerdict("", "%v", err)
	}
	for _, update := range request.Updates {
		// A ref that was created under a higher limit can still be deleted.
		if length := len(update.Name); length > l.MaxRefNameLength && !update.New.IsZero() || length > RefNameLengthCeiling {
			return newInvalidVerdict(update.Name, "ref name length exceeds the limit of %d bytes", l.MaxRefNameLength)
		}
		if err := refname.Validate(update.Name); err != nil {
			return newInvalidVerdict(update.Name, "%v", err)
		}
		// CI trusts these names. A ref from before format version 4 belongs to no entry, and can be deleted.
		if strings.HasPrefix(update.Name+"/", repostate.QueueRefPrefix) && !update.New.IsZero() && request.QueueChange == nil {
			return newInvalidVerdict(update.Name, "the refs under %s are reserved for merge queues", repostate.QueueRefPrefix)
		}
		if err := refname.ValidateFetchable(update.Name); err != nil && !update.New.IsZero() {
			return newInvalidVerdict(update.Name, "%v", err)
		}
	}
	return repostate.Verdict{}
}
