// Package offboard deletes and purges every repository of a namespace.
package offboard

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/purge"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/parallel"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/service/repoadmin"
	"github.com/veltrane/packlog/internal/service/tenant"
)

// Purger purges one namespace. Every field but AwaitsDelayedUploads is required.
type Purger struct {
	Store       objstore.Store
	Admin       *repoadmin.Service
	Maintainer  *maintenance.Maintainer
	Settings    *tenant.Directory
	Namespace   string
	Actor       string
	Concurrency int
	// AwaitsDelayedUploads makes PurgeNames collect every name again after purge.MaxUploadDelay.
	AwaitsDelayedUploads bool
	OnProgress           func(name reponame.Name, message string)
}

// Remainder is a name whose objects are not known to be gone.
type Remainder struct {
	Name                reponame.Name        `json:"name"`
	Holders             []maintenance.Holder `json:"holders,omitempty"`
	UnverifiedRelatives []reponame.Name      `json:"unverified,omitempty"`
	Error               string               `json:"error,omitempty"`
	IsInUse             bool                 `json:"in_use,omitempty"`
	// IsShared means that a repository in another namespace needs the log, or a log with its actors.
	IsShared bool `json:"shared,omitempty"`
}

// PurgeNames deletes all of names first, so that no fork among them keeps another's objects. It can be repeated after a crash.
// It leaves unchanged each repository that a name gains after its first read.
func (p Purger) PurgeNames(ctx context.Context, names []reponame.Name) ([]*Remainder, error) {
	observedSlots, undeleted, err := p.deleteNames(ctx, names)
	if err != nil {
		return nil, err
	}
	names = slices.Sorted(maps.Keys(observedSlots))
	remainders, err := p.purgeUntilUnchanged(ctx, names, purge.Request{ObservedSlots: observedSlots})
	if err != nil {
		return nil, err
	}
	namespace, observer := reponame.Name(p.Namespace), maintenance.Observer{OnProgress: p.OnProgress}
	if remainders = append(undeleted, remainders...); len(remainders) > 0 || !p.AwaitsDelayedUploads {
		return remainders, purge.AwaitCachedStates(ctx, namespace, observer)
	}
	if err := purge.AwaitDelayedUploads(ctx, namespace, observer); err != nil {
		return nil, err
	}
	if remainders, err = p.removeDelayedUploads(ctx, observedSlots); err != nil || len(remainders) > 0 {
		return remainders, err
	}
	return nil, p.Maintainer.CheckForgottenUploads(ctx, names)
}

// removeDelayedUploads purges the names of observedSlots again, and the new names of the namespace, since the network may have delayed a first push.
// A repository of a new name is newer than the purge, so it stays and is no remainder.
func (p Purger) removeDelayedUploads(ctx context.Context, observedSlots map[reponame.Name]uint64) ([]*Remainder, error) {
	listedNames, err := p.ListNames(ctx)
	if err != nil {
		return nil, err
	}
	slots := maps.Clone(observedSlots)
	for _, name := range listedNames {
		slots[name] = observedSlots[name] // That is 0 for a new name.
	}
	remainders, err := p.purgeUntilUnchanged(ctx, slices.Sorted(maps.Keys(slots)), purge.Request{RequiresUnusedName: true, ObservedSlots: slots})
	return slices.DeleteFunc(remainders, func(remainder *Remainder) bool {
		_, isObserved := observedSlots[remainder.Name]
		return !isObserved && (remainder.IsInUse || remainder.Error == "")
	}), err
}

// EraseLogs erases the logs of the purged ones among names, or none while a relative holds their objects.
// It deletes no repository, so it can be repeated after a name is used again.
func (p Purger) EraseLogs(ctx context.Context, names []reponame.Name) ([]*Remainder, error) {
	names, skipped, err := p.skipNamesWithoutLog(ctx, names)
	if err != nil {
		return nil, err
	}
	remainders, err := p.purgeUntilUnchanged(ctx, names, purge.Request{RequiresUnusedName: true})
	remainders = append(remainders, skipped...)
	if err != nil || slices.ContainsFunc(remainders, func(remainder *Remainder) bool { return !remainder.IsInUse }) {
		return remainders, err
	}
	isInUse := make(map[reponame.Name]bool, len(remainders))
	for _, remainder := range remainders {
		isInUse[remainder.Name] = true
	}
	names = slices.DeleteFunc(slices.Clone(names), func(name reponame.Name) bool { return isInUse[name] })
	p.OnProgress(reponame.Name(p.Namespace), "searching every log of the bucket for forks")
	creations, err := p.Maintainer.ScanCreations(ctx)
	if err != nil {
		return remainders, fmt.Errorf("search every log for forks: %w", err)
	}
	failures, err := p.runForEach(ctx, names, func(ctx context.Context, name reponame.Name) *Remainder {
		return newRemainder(name, p.Maintainer.RecordRelatedLogs(ctx, name, creations))
	})
	if err == nil && len(failures) == 0 {
		if err := p.Maintainer.RemovePinActors(ctx, p.Namespace); err != nil { // eraseLog reports each source that keeps an actor.
			p.OnProgress(reponame.Name(p.Namespace), err.Error())
		}
		failures, err = p.runForEach(ctx, names, p.eraseLog)
	}
	return append(remainders, failures...), err
}

func (p Purger) eraseLog(ctx context.Context, name reponame.Name) *Remainder {
	if err := p.Maintainer.EraseLog(ctx, name); err != nil {
		return newRemainder(name, err)
	}
	p.OnProgress(name, "erased")
	return newRemainder(name, p.Maintainer.EraseRelatedLogs(ctx, name))
}

// nameFunc processes one name, and returns nil if nothing remains.
type nameFunc func(context.Context, reponame.Name) *Remainder

// purgeUntilUnchanged repeats the purge of the remainders, since concurrent purges of relatives can supersede each other.
func (p Purger) purgeUntilUnchanged(ctx context.Context, names []reponame.Name, request purge.Request) ([]*Remainder, error) {
	request.IgnoresOtherNamespaces, request.Concurrency = true, p.Concurrency
	for passCount := 1; ; passCount++ {
		var remainders []*Remainder
		for index, result := range p.Maintainer.PurgeStores(ctx, names, request, maintenance.Observer{}) {
			switch {
			// Without a repository, a log holds only rejections.
			case result.Err != nil && !errors.Is(result.Err, maintenance.ErrNotFound):
				remainders = append(remainders, newRemainder(names[index], result.Err))
			case len(result.Holders)+len(result.UnverifiedRelatives) > 0:
				remainders = append(remainders, &Remainder{Name: names[index], Holders: result.Holders, UnverifiedRelatives: result.UnverifiedRelatives})
			default:
				p.OnProgress(names[index], "purged")
			}
		}
		if ctx.Err() != nil || len(remainders) == 0 || passCount > 1 && len(remainders) == len(names) {
			return remainders, ctx.Err()
		}
		names = nil
		for _, remainder := range remainders {
			names = append(names, remainder.Name)
		}
	}
}

// newRemainder returns nil if err is.
func newRemainder(name reponame.Name, err error) *Remainder {
	if err == nil {
		return nil
	}
	isShared := errors.Is(err, purge.ErrHasDescendants) || errors.Is(err, purge.ErrRelatedLogRemains)
	isInUse := errors.Is(err, purge.ErrNameInUse) || errors.Is(err, purge.ErrRepositoryChanged)
	return &Remainder{Name: name, Error: err.Error(), IsInUse: isInUse, IsShared: isShared}
}

func (p Purger) runForEach(ctx context.Context, names []reponame.Name, run nameFunc) ([]*Remainder, error) {
	remainders, err := parallel.Map(ctx, parallel.NewPool(p.Concurrency), names, func(ctx context.Context, name reponame.Name) (*Remainder, error) {
		return run(ctx, name), ctx.Err()
	})
	return slices.DeleteFunc(remainders, func(remainder *Remainder) bool { return remainder == nil }), err
}
