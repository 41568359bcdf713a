package compaction

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"unsafe"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/process/trace"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/routing"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const (
	// A part has the size of a segment, or a quarter of the spool, but at least minPartBytes.
	minPartBytes = 1 << 20
	// storedBytesPerObject covers both tables of a run and their free slots.
	storedBytesPerObject = 12
)

// routingJob adds one run to the routing index of a repository, or removes one.
type routingJob struct {
	*Compactor
	repo  *repository.Repository
	state *repostate.State
}

// runRoutingJob covers the new packs of a backlog, seals old ones or merges runs, if that is due and unclaimed. The three may run on different instances at once.
func (c *Compactor) runRoutingJob(ctx context.Context, repo *repository.Repository, state *repostate.State) (hasRun bool, err error) {
	j := routingJob{Compactor: c, repo: repo, state: state}
	if listUncoveredPacks(state, c.queues.MaxSize) != nil {
		hasRun, err = c.getNamedClaim(repo.Name, "cover packs").runIfAcquired(ctx, j.coverPacks)
	}
	if !hasRun && err == nil && (listUncoveredCohorts(state) != nil || planCohort(state, c.Cohorts) != nil) {
		hasRun, err = c.getNamedClaim(repo.Name, "seal packs").runIfAcquired(ctx, j.updateCohorts)
	}
	if !hasRun && err == nil && planRunMerge(state.RoutingRuns) != nil {
		return c.getNamedClaim(repo.Name, "merge runs").runIfAcquired(ctx, j.mergeRuns)
	}
	return hasRun, err
}

// UpdateRoutingIndex runs the routing jobs that are due in the repository, whoever has claimed them.
func (c *Compactor) UpdateRoutingIndex(ctx context.Context, name reponame.Name) (err error) {
	j := routingJob{Compactor: c, repo: c.OpenRepository(name)}
	if j.state, err = j.repo.Log.ReadState(ctx, repolog.Fresh); err == nil {
		err = j.coverPacks(ctx)
	}
	if err == nil {
		err = j.mergeRuns(ctx)
	}
	if err == nil {
		err = j.updateCohorts(ctx)
	}
	return job.IgnoreSuperseded(err)
}

// DropRun removes, in the background, the run with the unreadable file partKey. The next job covers its packs again.
func (c *Compactor) DropRun(partKey string) {
	name, ok := keys.ParseRepository(partKey)
	if !ok {
		return
	}
	c.StartBackgroundJob("run "+partKey, "removal of a routing run failed", name, 0, func(ctx context.Context) (err error) {
		j := routingJob{Compactor: c, repo: c.OpenRepository(name)}
		if j.state, err = j.repo.Log.ReadState(ctx, repolog.Fresh); err != nil {
			return err
		}
		return j.dropRun(ctx, partKey)
	})
}

func (j *routingJob) dropRun(ctx context.Context, partKey string) error {
	index := j.state.RoutingRuns.FindPart(partKey)
	if index < 0 {
		return nil
	}
	return j.submitReplacement(ctx, &repostate.ReplaceRuns{Inputs: []repostate.RunInput{{RunID: j.state.RoutingRuns[index].ID}}})
}

// coverPacks commits one run after the other, so a crash loses the work of one.
func (j *routingJob) coverPacks(ctx context.Context) error {
	ctx = trace.WithCause(ctx, trace.CauseRouting)
	for packs := listUncoveredPacks(j.state, j.queues.MaxSize); len(packs) > 0; {
		count, objectCount := 0, 0
		for ; count < len(packs) && objectCount < segmentsPerFirstRun*j.queues.MaxSize.ObjectCount; count++ {
			objectCount += int(packs[count].ObjectCount)
		}
		if err := j.addFirstRun(ctx, packs[:count], objectCount); err != nil {
			return err
		}
		packs = packs[count:]
	}
	return nil
}

// addFirstRun omits the packs that are unreadable. Requests then search those, and report the damage.
func (j *routingJob) addFirstRun(ctx context.Context, packs []*repostate.Pack, objectCount int) error {
	memory, err := admission.Reserve(ctx, admission.Memory, repository.MaxReadMemory+int64(objectCount)*int64(unsafe.Sizeof(routing.Entry{})))
	if err != nil {
		return err
	}
	defer memory.Release()
	objects, entries := j.repo.OpenObjects(j.state), routing.NewEntryList(objectCount)
	var inputs []repostate.RunInput
	for _, listed := range packs {
		offset := entries.CountObjects()
		err := objects.VisitIDs(ctx, listed, func(id *object.ID, objectType object.Type) {
			entries.AddObject(routing.GetPrefix(id), objectType == object.TypeCommit || objectType == object.TypeTag)
		})
		switch {
		case err == nil:
			inputs = append(inputs, repostate.RunInput{PackKey: listed.Key, Offset: offset})
		case odb.NeedsOtherPack(err) || errors.Is(err, odb.ErrDamaged):
			entries.Truncate(offset)
		default:
			return err
		}
	}
	if inputs == nil {
		return nil
	}
	return j.addRun(ctx, inputs, entries.CountObjects(), entries)
}

func (j *routingJob) mergeRuns(ctx context.Context) error {
	ctx = trace.WithCause(ctx, trace.CauseRouting)
	memory, err := admission.Reserve(ctx, admission.Memory, repository.MaxReadMemory+maxMergedRunCount*routing.MergeWindowBytes)
	if err != nil {
		return err
	}
	defer memory.Release()
	for runs := planRunMerge(j.state.RoutingRuns); runs != nil && err == nil; runs = planRunMerge(j.state.RoutingRuns) {
		inputs, objectCount := listRunInputs(runs)
		blocks := j.repo.OpenObjects(j.state).NewBlockReader()
		blocks.SetExpectedBytes(job.SumSizes(runs.ListParts()))
		err = j.addRun(ctx, inputs, objectCount, routing.RunMerge{Reader: blocks, Inputs: runs})
		if key, isUnreadable := odb.FindUnreadablePack(err); isUnreadable && runs.FindPart(key) >= 0 {
			err = j.dropRun(ctx, key)
		}
	}
	return err
}

// listRunInputs returns the inputs and the size of the run that replaces runs.
func listRunInputs(runs repostate.RoutingRuns) (inputs []repostate.RunInput, objectCount uint32) {
	for _, run := range runs {
		inputs, objectCount = append(inputs, repostate.RunInput{RunID: run.ID, Offset: objectCount}), objectCount+run.ObjectCount
	}
	return inputs, objectCount
}

// addRun stores the parts of a run and commits it. The uploads of the repository, or else the guard marker, lead a sweep to what a crash orphans.
func (j *routingJob) addRun(ctx context.Context, inputs []repostate.RunInput, objectCount uint32, source routing.Source) error {
	digest := sha256.Sum256(fmt.Appendf(nil, "%v", inputs))
	run := &repostate.RoutingRun{ID: max(binary.BigEndian.Uint64(digest[:]), 1), ObjectCount: objectCount}
	partBytes := max(min(j.queues.MaxSize.ByteCount, admission.GetMaxAmount(ctx, admission.Disk)/4), minPartBytes)
	run.Parts = make([]*repostate.Pack, int64(objectCount)*storedBytesPerObject/partBytes+1)
	return j.GuardWrites(ctx, j.repo, func() (err error) {
		for index := range run.Parts {
			if run.Parts[index], err = j.storePart(ctx, source, index, len(run.Parts)); err != nil {
				return err
			}
		}
		return j.submitReplacement(ctx, &repostate.ReplaceRuns{Inputs: inputs, Run: run})
	})
}

func (j *routingJob) storePart(ctx context.Context, source routing.Source, partIndex, partCount int) (_ *repostate.Pack, err error) {
	spool, hasher := pack.NewRequestSpool(ctx, j.SpoolDirectory), sha256.New()
	defer func() { err = errors.Join(err, spool.Close()) }()
	part, err := routing.WritePart(ctx, io.MultiWriter(spool, hasher), source, partIndex, partCount)
	if err != nil {
		return nil, err
	}
	part.Base = j.repo.Log.NewCursor().State.Slot
	part.Key = keys.GetPackKey(j.repo.Name, part.Base, [sha256.Size]byte(hasher.Sum(nil)))
	return part, job.PutUnlessOutdated(ctx, j.Store, j.repo, j.state.Slot, part.Key, spool.NewReader())
}

// submitReplacement moves the job to the state after replacement.
func (j *routingJob) submitReplacement(ctx context.Context, replacement *repostate.ReplaceRuns) error {
	result, err := job.SubmitUpload(ctx, j.repo, repostate.Operation{ValidatedAt: j.state.Slot, ReplaceRuns: replacement}, nil)
	if err == nil {
		j.state = result.State
	}
	return err
}
