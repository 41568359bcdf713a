package routing

import (
	"errors"
	"sync"

	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// ErrUnreadable reports that a file of a run is missing or damaged. The search must then read the run's packs.
var ErrUnreadable = errors.New("routing run is unreadable")

// Reader searches runs for one request. It is safe for concurrent use.
type Reader struct {
	Blocks *blockcache.Reader
	// OnUnreadable, if not nil, receives the key of the first file of each run that gives ErrUnreadable.
	OnUnreadable func(key string)
	// parts maps each *repostate.Pack that has been read to its *part. unreadableRuns is a set of *repostate.RoutingRun.
	parts, unreadableRuns sync.Map
}

func (r *Reader) getPart(run *repostate.RoutingRun, partIndex int) (*part, error) {
	known, isKnown := r.parts.Load(run.Parts[partIndex])
	if !isKnown {
		opened, err := openPart(r.Blocks, run, partIndex)
		if err != nil {
			return nil, err
		}
		opened.file.Tag = blockcache.OptionalTag
		known, _ = r.parts.LoadOrStore(run.Parts[partIndex], opened)
	}
	return known.(*part), nil
}

// VisitPositions calls visit, until it returns false, for the entries of table with a prefix from first to last, in their order.
func (r *Reader) VisitPositions(access *blockcache.Access, run *repostate.RoutingRun, table Table, first, last Prefix, visit func(position uint32) bool) error {
	partCount := len(run.Parts)
	for partIndex, lastIndex := first.findPartIndex(partCount), last.findPartIndex(partCount); partIndex <= lastIndex; partIndex++ {
		partLast := last
		if partIndex < lastIndex {
			partLast = getFirstPrefix(partIndex+1, partCount) - 1
		}
		if isStopped, err := r.searchPart(run, partIndex, func(opened *part) (bool, error) {
			return opened.visitPositions(access, table, first, partLast, visit)
		}); isStopped || err != nil {
			return err
		}
		first = partLast + 1
	}
	return nil
}

func (r *Reader) searchPart(run *repostate.RoutingRun, partIndex int, search func(*part) (bool, error)) (isStopped bool, _ error) {
	opened, err := r.getPart(run, partIndex)
	if err == nil && !opened.file.IsUnreadable() {
		if isStopped, err = search(opened); !errors.Is(err, blockcache.ErrMissing) && !errors.Is(err, blockcache.ErrDamaged) {
			return isStopped, err
		}
	}
	if _, isKnown := r.unreadableRuns.LoadOrStore(run, true); !isKnown && r.OnUnreadable != nil {
		r.OnUnreadable(run.Parts[partIndex].Key)
	}
	return false, ErrUnreadable
}

// ListTableSpans returns table in all parts of run, or nil if that exceeds maxBytes.
func (r *Reader) ListTableSpans(run *repostate.RoutingRun, table Table, maxBytes int64) (spans []blockcache.Span) {
	for partIndex := range run.Parts {
		opened, err := r.getPart(run, partIndex)
		if err != nil || opened.file.IsUnreadable() { // The next search reports it.
			return nil
		}
		span := opened.getTableSpan(table)
		if spans, maxBytes = append(spans, span), maxBytes-span.Length; maxBytes < 0 {
			return nil
		}
	}
	return spans
}
