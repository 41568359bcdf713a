package compaction

import (
	"crypto/sha256"
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/buildqueue"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/odb/packlist"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// At 1,000 pushes a second, 14 days add 41 billion objects. The summaries have the lengths that such packs and files have.
const (
	busyName                                = reponame.Name("organization/monorepo")
	objectsPerDay                           = 41_000_000_000 / 14
	slotsPerDay, operationsPerSlot          = 475_000, 180
	packSummaryLength, runPartSummaryLength = 72, 40
)

var fullSegment = buildqueue.Size{ObjectCount: buildqueue.MaxSegmentObjectCount, ByteCount: buildqueue.MaxSegmentSize}

// syntheticLog has only the operations that add the final packs of a busy repository, cover them and seal them.
type syntheticLog struct {
	state       *repostate.State
	policy      job.CohortPolicy
	packsPerDay int
}

func newSyntheticLog(packsPerDay int, policy job.CohortPolicy) *syntheticLog {
	l := &syntheticLog{state: &repostate.State{}, policy: policy, packsPerDay: packsPerDay}
	l.applyOperations(&repostate.Operation{Create: &repostate.Create{}})
	return l
}

func (l *syntheticLog) applyOperations(operations ...*repostate.Operation) {
	record := &repostate.SlotRecord{Slot: l.state.Slot + 1}
	for _, operation := range operations {
		record.Decisions = append(record.Decisions, repostate.Decision{Operation: operation})
	}
	l.state = l.state.Apply(record).CollapseCohorts()
}

func (l *syntheticLog) newPack(index, objectCount int) *repostate.Pack {
	upload := keys.Upload{Base: l.state.Slot, Expiry: l.state.Slot + 16, Hash: sha256.Sum256(fmt.Append(nil, l.state.Slot, index)), HasPack: true}
	return &repostate.Pack{Key: upload.GetKey(busyName), Base: upload.Base, Size: 100 << 20, ObjectCount: uint32(objectCount), Summary: make([]byte, packSummaryLength)}
}

func (l *syntheticLog) addRun(inputs []repostate.RunInput, objectCount uint32) {
	run := &repostate.RoutingRun{ID: l.state.Slot << 32, ObjectCount: objectCount}
	for index := range int64(objectCount)*storedBytesPerObject/fullSegment.ByteCount + 1 {
		key := keys.GetPackKey(busyName, l.state.Slot, sha256.Sum256(fmt.Append(nil, index)))
		run.Parts = append(run.Parts, &repostate.Pack{Key: key, Base: l.state.Slot, Size: fullSegment.ByteCount, Summary: make([]byte, runPartSummaryLength)})
	}
	l.applyOperations(&repostate.Operation{ReplaceRuns: &repostate.ReplaceRuns{Inputs: inputs, Run: run}})
}

// addCoveredPacks runs the planners of the routing jobs after packCount new packs.
func (l *syntheticLog) addCoveredPacks(packCount int) {
	skipped := *l.state
	skipped.Slot += uint64(slotsPerDay * packCount / l.packsPerDay)
	skipped.Sequence, l.state = skipped.Slot*operationsPerSlot, &skipped
	var pushes []*repostate.Operation
	var inputs []repostate.RunInput
	objectsPerPack := objectsPerDay / l.packsPerDay
	for index := range packCount {
		pushes = append(pushes, &repostate.Operation{Push: &repostate.Push{}, Pack: l.newPack(index, objectsPerPack)})
		inputs = append(inputs, repostate.RunInput{PackKey: pushes[index].Pack.Key, Offset: uint32(index * objectsPerPack)})
	}
	l.applyOperations(pushes...)
	for _, merged := range l.state.Packs[len(l.state.Packs)-packCount:] {
		merged.Contents, merged.FirstSlot = repostate.SequenceRange{First: merged.AddedAt / 2, Last: merged.AddedAt}, merged.Slot
	}
	l.addRun(inputs, uint32(packCount*objectsPerPack))
	for runs := planRunMerge(l.state.RoutingRuns); runs != nil; runs = planRunMerge(l.state.RoutingRuns) {
		l.addRun(listRunInputs(runs))
	}
	for members := planCohort(l.state, l.policy); members != nil; members = planCohort(l.state, l.policy) {
		l.applyOperations(&repostate.Operation{Seal: &repostate.Seal{Repository: busyName, Packs: members, StoredSize: 1 << 40}})
	}
}

// addDays returns the largest checkpoint of those days, and the most entries of State.Packs.
func (l *syntheticLog) addDays(dayCount int) (maxCheckpointBytes, maxEntryCount int) {
	const packsPerRun = 128
	for index := range dayCount * l.packsPerDay / packsPerRun {
		l.addCoveredPacks(packsPerRun)
		if entryCount := len(l.state.Packs); entryCount > maxEntryCount && l.policy.PackCount < l.packsPerDay || index == dayCount*l.packsPerDay/packsPerRun-1 {
			maxCheckpointBytes, maxEntryCount = max(maxCheckpointBytes, len(l.state.NewCheckpoint(0).Encode())), max(maxEntryCount, entryCount)
		}
	}
	return maxCheckpointBytes, maxEntryCount
}

func TestCheckpointOfFourteenDaysAtTheTargetIsBelowOneMegabyte(t *testing.T) {
	t.Parallel()
	log := newSyntheticLog(5_500, job.NewEnvironment(job.Options{}).Cohorts)

	checkpointBytes, entryCount := log.addDays(14)

	require.Greater(t, log.state.CountPacks(), 76_000)
	assert.Less(t, checkpointBytes, 700_000)
	assert.Less(t, entryCount, 1_500, "each slot costs an instance time for every entry")
	assert.LessOrEqual(t, len(log.state.RoutingRuns), 40)
}

func TestConstantUnsealsDelayOnlyTheSealOfTheirOwnPacks(t *testing.T) {
	t.Parallel()
	const packCount = 8
	log := newSyntheticLog(slotsPerDay, job.CohortPolicy{UnsealedPackCount: packCount, PackCount: packCount, ResealDelay: 1024})
	log.addCoveredPacks(packCount)
	oldest := log.state.Packs[:packCount]
	log.addCoveredPacks(packCount)
	require.True(t, log.state.Packs[0].IsCohort())
	unseal := &repostate.Operation{ValidatedAt: log.state.Slot, Unseal: repostate.NewUnseal(oldest)}

	for range 4 {
		log.applyOperations(unseal)
		log.addCoveredPacks(packCount)
	}
	assert.Len(t, log.state.ListCohorts(), 4)
	assert.Equal(t, job.ListKeys(oldest), job.ListKeys(log.state.Packs[:packCount]))

	log.addCoveredPacks(1024)
	assert.True(t, log.state.Packs[0].IsCohort())
}

// BenchmarkSlotAfterDaysAtTheTarget measures what an instance computes for a slot with one push, and for the first request on it.
func BenchmarkSlotAfterDaysAtTheTarget(b *testing.B) {
	policies := map[string]job.CohortPolicy{"sealed": job.NewEnvironment(job.Options{}).Cohorts, "unsealed": {PackCount: 1 << 30}}
	for _, name := range []string{"unsealed", "sealed"} {
		for _, packsPerDay := range []int{5_500, 16_250} {
			for _, dayCount := range []int{1, 14} {
				b.Run(fmt.Sprint(name, "/packs per day=", packsPerDay, "/days=", dayCount), func(b *testing.B) {
					log := newSyntheticLog(packsPerDay, policies[name])
					checkpointBytes, _ := log.addDays(dayCount)
					state := log.state
					for b.Loop() {
						log.state = state
						log.applyOperations(&repostate.Operation{Push: &repostate.Push{}, Pack: log.newPack(0, 30)})
						packlist.NewPreferring(state.Format, packlist.Preference{}, packlist.NewOrder(log.state.Packs, log.state.RoutingRuns, nil))
					}
					b.ReportMetric(float64(checkpointBytes), "checkpoint-bytes")
					b.ReportMetric(float64(len(state.Packs)), "entries")
					b.ReportMetric(float64(len(state.RoutingRuns)), "runs")
				})
			}
		}
	}
}
