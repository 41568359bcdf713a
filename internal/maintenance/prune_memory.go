package maintenance

import (
	"context"

	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const (
	// surveyMemoryPerObject covers an object's index entry, its ID and its lookup while a pruning compares packs with the reachable objects.
	surveyMemoryPerObject = 200
	// maxListedObjectCount is the number of objects that it lists at once. The others cost bitmapMemoryPerObject.
	maxListedObjectCount  = maxSegmentObjectCount
	bitmapMemoryPerObject = 16
	// pruningMemoryShare is the reciprocal of the share of Options.MemoryLimit that concurrent prunings take for that.
	pruningMemoryShare = 4
)

func estimateSurveyMemory(state *repostate.State) int64 {
	objectCount := int64(sumObjectCounts(state.Packs))
	return max(min(objectCount, maxListedObjectCount)*surveyMemoryPerObject, objectCount*bitmapMemoryPerObject) +
		min(contentMemoryPerByte*sumSizes(state.Packs), repository.MaxReadMemory)
}

// acquirePruningMemory bounds the prunings of the process, which keep lists of object IDs until they end. A large one runs alone.
func (m *Maintainer) acquirePruningMemory(ctx context.Context, state *repostate.State) (release func(), _ error) {
	byteCount := min(estimateSurveyMemory(state), m.options.MemoryLimit/pruningMemoryShare)
	return func() { m.pruningMemory.Release(byteCount) }, m.pruningMemory.Acquire(ctx, byteCount)
}

// reserveSurveyMemory charges a walk of all objects of state to the server's budget. The caller releases it before it builds a pack.
func reserveSurveyMemory(ctx context.Context, state *repostate.State) (*admission.Lease, error) {
	return admission.Reserve(ctx, admission.Memory, estimateSurveyMemory(state))
}
