package repoadmin

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/process/panicguard"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/odb/packlist"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// repositoryPair is the source and the target of a fork or rename.
type repositoryPair struct {
	actor          string
	source, target observedRepository
	// creationID and checkCreationAccess are for the target's Create. A rename has neither.
	creationID          repostate.RequestID
	checkCreationAccess func(context.Context) error
}

func checkNamesDiffer(source, target reponame.Name) error {
	if source == target {
		return newRejection(target, repostate.Invalid, "the new name must differ from the current name")
	}
	return nil
}

// attributeRejection names the repository that a rejection in err is about. The verdict that the log holds for a copy names none.
func attributeRejection(source, target reponame.Name, err error) error {
	switch rejection, found := errors.AsType[*RejectionError](err); {
	case !found || rejection.Verdict.Code == repostate.Invalid:
		return err
	case rejection.Verdict.Code == repostate.AlreadyExists:
		return CheckVerdict(target, rejection.Verdict)
	default:
		return CheckVerdict(source, rejection.Verdict)
	}
}

// Fork creates target with the refs of source. It copies no object: target
// refers to the packs of source, which a pin protects from collection.
func (s *Service) Fork(ctx context.Context, actor string, source, target reponame.Name) (*Description, error) {
	return s.ForkWithOptions(ctx, actor, source, target, ForkOptions{})
}

// ForkWithOptions is Fork for some of the refs. The fork can still read every object that source has.
func (s *Service) ForkWithOptions(ctx context.Context, actor string, source, target reponame.Name, options ForkOptions) (_ *Description, err error) {
	defer func() { err = attributeRejection(source, target, err) }()
	if err := checkNamesDiffer(source, target); err != nil {
		return nil, err
	}
	if options.RefPatterns, err = options.normalizePatterns(source); err != nil {
		return nil, err
	}
	pair := repositoryPair{actor: actor, creationID: s.request.ID, checkCreationAccess: s.request.CheckAccess}
	var group errgroup.Group
	group.Go(panicguard.Wrap(func() (err error) {
		pair.source, err = s.observeRepository(ctx, source)
		return err
	}))
	group.Go(panicguard.Wrap(func() (err error) {
		pair.target, err = s.withoutStatedSlot().observeName(ctx, target)
		return err
	}))
	if err := group.Wait(); err != nil {
		return nil, err
	}
	if err := pair.checkTargetIsFree(); err != nil {
		return s.describeWrite(ctx, actor, target, nil, err)
	}
	if err := CheckExistence(ctx, pair.source.Repository, pair.source.state); err != nil {
		return s.describeWrite(ctx, actor, target, nil, err)
	}
	refCount, err := pair.source.countForkedRefs(ctx, options)
	if err != nil {
		return s.describeWrite(ctx, actor, target, nil, err)
	}
	creation := &repostate.Operation{Actor: actor, Create: &repostate.Create{Settings: repostate.Settings{ForkedFrom: source}}}
	if err := pair.target.write.CheckOrder(ctx, creation); err != nil {
		return s.describeWrite(ctx, actor, target, nil, err)
	}
	if err := pair.previewGate(ctx, creation, refCount); err != nil {
		return s.describeWrite(ctx, actor, target, nil, err)
	}
	state, err := pair.createCopy(ctx, copyPlan{
		freeSlot: pair.target.observedSlot, refCount: refCount, commitPin: pair.source.commitFirstStep,
		buildCreation: func(ctx context.Context, pinned *repostate.State) (*repostate.Create, error) {
			return s.buildFork(ctx, &pair, pinned, options.RefPatterns)
		},
	})
	return s.describeWrite(ctx, actor, target, state, err)
}

// previewGate keeps a client's fork of refCount refs from storing a ref file in a namespace that refuses every creation.
func (p *repositoryPair) previewGate(ctx context.Context, creation *repostate.Operation, refCount int) error {
	if p.checkCreationAccess == nil || !p.target.Log.NeedsRefFile(refCount) {
		return nil
	}
	verdict, err := p.target.Committer.PreviewGate(ctx, creation)
	if err != nil {
		return err
	}
	return CheckVerdict(p.target.Name, verdict)
}

// buildFork returns the Create of a fork of pinned. If it stores a ref file, a due marker leads a sweep to that after a crash.
func (s *Service) buildFork(ctx context.Context, pair *repositoryPair, pinned *repostate.State, patterns []string) (create *repostate.Create, _ error) {
	_, err := pair.source.Log.Refs.ReadRefsAtSlot(ctx, pinned, func(refs repostate.RefView) { create = refs.NewFork(pair.source.Name, patterns) })
	if err != nil {
		return nil, err
	}
	// The packs of a busy source hold mostly the omitted branches, so a pruning becomes due that drops those packs and narrows the pin.
	create.HasDiscards = create.HasDiscards || len(patterns) > 0 && pinned.CountPacks() > packlist.MaxQuietPackCount
	if !pair.target.Log.NeedsRefFile(len(create.Refs)) {
		return create, nil
	}
	content := create.DetachRefs(pair.target.Name, pair.target.Log.NewCursor().State.Slot)
	if err := s.store.Put(ctx, job.NewGuardKey(pair.target.Repository, s.clock.ReadTime()), objstore.NewBody(nil)); err != nil {
		return nil, err
	}
	return create, s.store.Put(ctx, create.RefFile.Key, objstore.NewBody(content))
}

// copyPlan holds what differs between a fork and a rename.
type copyPlan struct {
	// freeSlot is a slot of the target's log at which its name was free.
	freeSlot uint64
	// refCount is an estimate, for the reservation of memory.
	refCount      int
	commitPin     func(context.Context, repostate.Operation) (*repostate.State, error)
	buildCreation func(ctx context.Context, pinned *repostate.State) (*repostate.Create, error)
}

// createCopy pins the source and creates the target from the pinned state, unless its name was taken
// after plan.freeSlot. A crash between the two leaves a pin, which collection removes after it has
// fenced the target. A paused call then gets Revalidate, and needs a new pin.
func (p *repositoryPair) createCopy(ctx context.Context, plan copyPlan) (*repostate.State, error) {
	if memory := repository.EstimateMemoryOfRefs(ctx, plan.refCount); memory > 0 {
		lease, err := admission.Reserve(admission.Demote(ctx), admission.Memory, memory)
		if err != nil {
			return nil, err
		}
		defer lease.Release()
	}
	for {
		targetState := p.target.Log.NewCursor().State
		addPin := &repostate.AddPin{Holder: p.target.Name, HolderSlot: targetState.Slot}
		pinned, err := plan.commitPin(ctx, repostate.Operation{AddPin: addPin}) // An erasure of the fork could not remove an actor from this log.
		if err != nil {
			return nil, err
		}
		create, err := plan.buildCreation(ctx, pinned)
		if err == nil {
			create.Packs, err = p.source.ExpandPacks(ctx, create.Packs)
		}
		if err != nil {
			return nil, err
		}
		operation := repostate.Operation{Actor: p.actor, RequestID: p.creationID, Create: create}
		created, err := p.commitCreation(ctx, targetState, plan.freeSlot, operation)
		if err == nil {
			p.target.Log.StoreRefTable(ctx, p.target.Log.NewCursor().State)
		} else if isRejection(err) {
			// If this fails, collection removes the pin.
			_, _ = p.source.commitOperation(ctx, repostate.Operation{Unpin: &repostate.Unpin{PinIDs: []uint64{pinned.Sequence}}})
		}
		if !hasCode(err, repostate.Revalidate) {
			return created, err
		}
	}
}

// commitCreation returns a Revalidate verdict as a rejection, because the creation then needs another pin.
func (p *repositoryPair) commitCreation(ctx context.Context, state *repostate.State, freeSlot uint64, operation repostate.Operation) (*repostate.State, error) {
	if err := p.target.evaluateOperation(state, freeSlot, &operation); err != nil {
		return nil, err
	}
	write := p.target.startWrite(ctx, &operation, p.checkCreationAccess)
	return p.target.getStateAfter(write.CommitOnce(ctx, commit.Upload{Operation: operation}))
}

func (p *repositoryPair) checkTargetIsFree() error {
	if p.target.state.Exists() {
		return p.newTargetTakenError()
	}
	return nil
}

func (p *repositoryPair) newTargetTakenError() error {
	return newRejection(p.target.Name, repostate.AlreadyExists, "repository already exists")
}
