package tenant

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/repository/odb/attachment"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// Gate is the commit.Gate that enforces the settings of namespaces. It is safe for concurrent use.
type Gate struct {
	directory *Directory
	meter     Meter
	logger    *slog.Logger

	// taskContext is canceled by Close.
	taskContext context.Context
	cancelTasks context.CancelFunc
	tasks       sync.WaitGroup
	// mutex orders additions to tasks before Close, and guards accounts and their fields.
	mutex    sync.Mutex
	accounts map[string]*account
}

// NewGate sends no request. budget may be nil. The caller closes the result.
func NewGate(directory *Directory, meter Meter, budget *admission.Budget, logger *slog.Logger) *Gate {
	g := &Gate{directory: directory, meter: meter, logger: logger, accounts: map[string]*account{}}
	g.taskContext, g.cancelTasks = context.WithCancel(budget.NewContext(context.Background(), "", admission.High))
	return g
}

// Close cancels the measurements, and waits until they have returned.
func (g *Gate) Close() {
	g.mutex.Lock()
	g.cancelTasks()
	g.mutex.Unlock()
	g.tasks.Wait()
}

func (g *Gate) startTaskLocked(run func(context.Context)) {
	if g.taskContext.Err() == nil {
		g.tasks.Go(func() { run(g.taskContext) })
	}
}

// Prefetch starts the reads that AdmitOperation may need, so that they overlap with those of the write.
func (g *Gate) Prefetch(name reponame.Name) {
	namespace := name.GetNamespace()
	g.directory.source.PrefetchIndex()
	if settings, isCached := g.directory.GetCachedSettings(namespace); isCached && settings.MaxBytes == 0 {
		return
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.startTaskLocked(func(ctx context.Context) {
		if settings, _ := g.directory.loadFromIndex(ctx, g.directory.source.GetCachedIndex(), namespace); settings.MaxBytes > 0 { // AdmitOperation reports an error.
			_ = g.prefetchTotal(namespace, settings)
		}
	})
}

// AdmitOperation refuses operation, a client's write to name on state, if the settings of a namespace forbid it.
// A rename is also a write to the namespace of its target. The caller calls release once the write has ended.
func (g *Gate) AdmitOperation(ctx context.Context, name reponame.Name, state *repostate.State, operation *repostate.Operation) (_ repostate.Verdict, release func(mayHaveApplied bool), _ error) {
	namespace, change := name.GetNamespace(), classifyOperation(name, state, operation)
	if !change.isWrite {
		return repostate.Verdict{}, releaseNothing, nil
	}
	verdict, releaseSource, err := g.admitChange(ctx, namespace, change)
	if err != nil || !verdict.IsAccepted() || operation.Freeze == nil || operation.Freeze.Target.GetNamespace() == namespace {
		return verdict, releaseSource, err
	}
	moved := newCopy(name, state.Packs, slices.Collect(state.LFSObjects.All()))
	verdict, releaseTarget, err := g.admitChange(ctx, operation.Freeze.Target.GetNamespace(), moved)
	return verdict, func(mayHaveApplied bool) { releaseSource(mayHaveApplied); releaseTarget(mayHaveApplied) }, err
}

func (g *Gate) admitChange(ctx context.Context, namespace string, change usageChange) (_ repostate.Verdict, release func(mayHaveApplied bool), _ error) {
	settings, err := g.directory.LoadSettings(ctx, namespace)
	switch {
	case err != nil || settings.MaxBytes == 0 && !settings.ReadOnly:
		return repostate.Verdict{}, releaseNothing, err
	case settings.ReadOnly:
		return newRefusal("namespace %s is read-only", namespace), releaseNothing, nil
	default:
		return g.reserveBytes(ctx, namespace, settings, change)
	}
}

func releaseNothing(bool) {}

func newRefusal(format string, arguments ...any) repostate.Verdict {
	return repostate.Verdict{Code: repostate.Restricted, Message: fmt.Sprintf(format, arguments...)}
}

// usageChange is what an operation means to the settings.
type usageChange struct {
	// isWrite means that a read-only namespace refuses it, and needsQuota that a full one does.
	isWrite, needsQuota bool
	// byteCount is an upper bound of what it adds.
	byteCount int64
	// copied is nil if the files are new.
	copied *copiedFiles
}

// classifyOperation exempts the operations that only record an outcome or coordinate writers, and the pin of a fork, which reads its source.
func classifyOperation(name reponame.Name, state *repostate.State, operation *repostate.Operation) usageChange {
	switch {
	case operation.Push != nil:
		return classifyPush(operation)
	case operation.Create != nil:
		return classifyCreation(name, state, operation.Create)
	case operation.AddLFSObjects != nil:
		return usageChange{isWrite: true, needsQuota: true, byteCount: sumSizes(nil, operation.AddLFSObjects.Objects)}
	default:
		return usageChange{isWrite: operation.Delete != nil || operation.Freeze != nil || operation.Configure != nil || operation.ReportCheck != nil}
	}
}

func classifyPush(operation *repostate.Operation) usageChange {
	updates, step := operation.Push.Updates, operation.QueueChange
	change := usageChange{byteCount: cmp.Or(operation.Pack, &repostate.Pack{}).Size}
	if step != nil { // Open entries can always end, and a built one can land in a full namespace.
		change.needsQuota = operation.Pack != nil || step.Added != nil
		change.isWrite = change.needsQuota || operation.Merges != nil
		return change
	}
	change.needsQuota = operation.Pack != nil || slices.ContainsFunc(updates, func(update repostate.RefUpdate) bool { return update.New != update.Old && !update.New.IsZero() })
	change.isWrite = change.needsQuota || operation.Push.Configure != nil || slices.ContainsFunc(updates, func(update repostate.RefUpdate) bool { return update.New != update.Old })
	return change
}

func classifyCreation(name reponame.Name, state *repostate.State, create *repostate.Create) usageChange {
	switch {
	case create.RestoredPinID != 0:
		return newCopy(name, state.GetDeletedPacks(create.RestoredPinID), create.LFSObjects)
	case create.Source != nil && create.Source.Name.GetNamespace() != name.GetNamespace():
		return newCopy(create.Source.Name, create.Packs, create.LFSObjects)
	default:
		return usageChange{isWrite: true, needsQuota: true}
	}
}

func sumSizes(packs []*repostate.Pack, lfsObjects []repostate.LFSObject) (byteCount int64) {
	for _, pack := range packs {
		byteCount += attachment.GetStoredSize(pack)
	}
	for _, lfsObject := range lfsObjects {
		byteCount += lfsObject.Size
	}
	return byteCount
}

func (g *Gate) readStoreTime() time.Time { return g.directory.clock.ReadTime() }
