package pruning

import (
	"context"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// batchBasis is what one batch of a partial pruning passes to the next. That one reads only the reference lists of the packs that have
// become live since, and copies no further branch that continues in a recent pack. The zero value is that of the first batch.
type batchBasis struct {
	// surveyed and recent are those of the scope of the batch.
	surveyed, recent []*repostate.Pack
	// roots holds the references of recent that surveyed holds. Packs are immutable, so it is valid in every state.
	roots []object.ID
}

// narrowScope surveys only packs of b.surveyed, because b.roots omits the objects of all others.
// The exception is a pack that another pruning has condemned: its Retire does not use b.roots, and no plan is executed before that.
func (b batchBasis) narrowScope(state *repostate.State) scope {
	wasSurveyed := job.NewPackMatcher(b.surveyed)
	surveyed, recent := job.SplitPacks(state.Packs, func(pack *repostate.Pack) bool { return wasSurveyed(pack) || pack.Condemned })
	return scope{state: state, isPartial: true, surveyed: surveyed, recent: recent}
}

// advanceBasis returns the basis of s, which is a result of p.basis.narrowScope unless that is the zero value.
func (p *Pruner) advanceBasis(ctx context.Context, s scope) (next batchBasis, err error) {
	_, unread := job.SplitPacks(s.recent, job.NewPackMatcher(p.basis.recent))
	next = batchBasis{surveyed: s.surveyed, recent: s.recent}
	next.roots, err = p.selectRoots(ctx, s, p.basis.roots, unread)
	return next, err
}
