package pruning

import (
	"context"

	"github.com/veltrane/packlog/internal/maintenance/buildqueue"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const (
	// surveyMemoryPerObject covers an object's index entry, its ID and its lookup while a pruning compares packs with the reachable objects.
	surveyMemoryPerObject = 200
	// maxListedObjectCount is the number of objects that it lists at once. The others cost bitmapMemoryPerObject.
	maxListedObjectCount  = buildqueue.MaxSegmentObjectCount
	bitmapMemoryPerObject = 16
)

func estimateSurveyMemory(state *repostate.State) int64 {
	objectCount := int64(job.SumObjectCounts(state.Packs))
	return max(min(objectCount, maxListedObjectCount)*surveyMemoryPerObject, objectCount*bitmapMemoryPerObject) +
		min(buildqueue.ContentMemoryPerByte*job.SumSizes(state.Packs), repository.MaxReadMemory)
}

// acquirePruningMemory bounds the prunings of the process, which keep lists of object IDs until they end. A large one runs alone.
func (p *Pruner) acquirePruningMemory(ctx context.Context, state *repostate.State) (release func(), _ error) {
	byteCount := min(estimateSurveyMemory(state), p.queues.PruningMemoryLimit)
	return func() { p.queues.PruningMemory.Release(byteCount) }, p.queues.PruningMemory.Acquire(ctx, byteCount)
}

// reserveSurveyMemory charges a walk of all objects of state to the server's budget. The caller releases it before it builds a pack.
func reserveSurveyMemory(ctx context.Context, state *repostate.State) (*admission.Lease, error) {
	return admission.Reserve(ctx, admission.Memory, estimateSurveyMemory(state))
}
