package logwriter

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/commitpolicy"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// anchoredLog is a Log that has cached one anchor.
type anchoredLog struct {
	Log
	anchor repostate.Position
}

func (l anchoredLog) FindAnchor(slot uint64) (repostate.Position, bool) {
	return l.anchor, slot == l.anchor.Slot
}

func TestBatchOmitsAnUploadWhoseAnchorWasReplacedAfterItsAdoption(t *testing.T) {
	applied, lost, uncached := repostate.Position{Slot: 8, Hash: repostate.SlotHash{1}}, repostate.Position{Slot: 8, Hash: repostate.SlotHash{2}}, repostate.Position{Slot: 7}
	combiner := &driver{Writer: newTestWriter(objstore.NewMemory())}
	combiner.log, combiner.queue = anchoredLog{anchor: applied}, newUploadQueue(combiner.Writer)
	for _, anchor := range []repostate.Position{applied, lost, uncached} {
		combiner.queue.ready = append(combiner.queue.ready, pendingProposal{anchor: anchor})
	}

	var proposedAnchors []repostate.Position
	for _, proposal := range combiner.planBatch(&commitpolicy.Action{}, &repostate.State{}).proposals {
		proposedAnchors = append(proposedAnchors, proposal.anchor)
	}
	require.Equal(t, []repostate.Position{applied, uncached}, proposedAnchors)
}
