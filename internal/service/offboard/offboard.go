// Package offboard deletes and purges every repository of a namespace.
package offboard

import (
	"context"
	"errors"
	"slices"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/purge"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/parallel"
	"github.com/veltrane/packlog/internal/repository/namescan"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

// Purger purges one namespace. Every field but AwaitsDelayedUploads is required.
type Purger struct {
	Store       objstore.Store
	Admin       *repoadmin.Service
	Maintainer  *maintenance.Maintainer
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
}

// ListNames returns every name of the namespace that has a log, also the deleted and renamed ones.
func (p Purger) ListNames(ctx context.Context) (names []reponame.Name, _ error) {
	query := namescan.Query{Prefixes: []string{p.Namespace + "/"}, Limit: objstore.MaxPageKeys}
	for name, err := range namescan.ScanNames(ctx, objstore.ConfirmListings(p.Store), query) {
		if err != nil {
			return nil, err
		}
		names = append(names, name)
	}
	return names, nil
}

// PurgeNames deletes all of names first, so that no fork among them keeps another's objects. It can be repeated after a crash.
func (p Purger) PurgeNames(ctx context.Context, names []reponame.Name) ([]*Remainder, error) {
	if remainders, err := p.runForEach(ctx, names, p.deleteName); err != nil || len(remainders) > 0 {
		return remainders, err
	}
	remainders, err := p.runUntilUnchanged(ctx, names, p.purgeName)
	if err != nil {
		return nil, err
	}
	namespace, observer := reponame.Name(p.Namespace), maintenance.Observer{OnProgress: p.OnProgress}
	if len(remainders) > 0 || !p.AwaitsDelayedUploads {
		return remainders, purge.AwaitCachedStates(ctx, namespace, observer)
	}
	if err := purge.AwaitDelayedUploads(ctx, namespace, observer); err != nil {
		return nil, err
	}
	return p.runUntilUnchanged(ctx, names, p.purgeUnusedName)
}

// EraseLogs erases the logs of the purged ones among names, or none while a relative holds their objects.
// It deletes no repository, so it can be repeated after a name is used again.
func (p Purger) EraseLogs(ctx context.Context, names []reponame.Name) ([]*Remainder, error) {
	remainders, err := p.runUntilUnchanged(ctx, names, p.purgeUnusedName)
	if err != nil || slices.ContainsFunc(remainders, func(remainder *Remainder) bool { return !remainder.IsInUse }) {
		return remainders, err
	}
	inUse := make(map[reponame.Name]*Remainder, len(remainders))
	for _, remainder := range remainders {
		inUse[remainder.Name] = remainder
	}
	return p.runForEach(ctx, names, func(ctx context.Context, name reponame.Name) *Remainder {
		if remainder := inUse[name]; remainder != nil {
			return remainder
		}
		return p.eraseLog(ctx, name)
	})
}

func (p Purger) eraseLog(ctx context.Context, name reponame.Name) *Remainder {
	if err := p.Maintainer.EraseLog(ctx, name); err != nil {
		return &Remainder{Name: name, Error: err.Error()}
	}
	p.OnProgress(name, "erased")
	return nil
}

// nameFunc processes one name, and returns nil if nothing remains.
type nameFunc func(context.Context, reponame.Name) *Remainder

// runUntilUnchanged repeats run for the remainders. A deleted fork holds its source's
// objects until it is purged itself, and concurrent purges of relatives can supersede each other.
func (p Purger) runUntilUnchanged(ctx context.Context, names []reponame.Name, run nameFunc) ([]*Remainder, error) {
	for passCount := 1; ; passCount++ {
		remainders, err := p.runForEach(ctx, names, run)
		if err != nil || len(remainders) == 0 || passCount > 1 && len(remainders) == len(names) {
			return remainders, err
		}
		names = nil
		for _, remainder := range remainders {
			names = append(names, remainder.Name)
		}
	}
}

func (p Purger) runForEach(ctx context.Context, names []reponame.Name, run nameFunc) ([]*Remainder, error) {
	remainders, err := parallel.Map(ctx, parallel.NewPool(p.Concurrency), names, func(ctx context.Context, name reponame.Name) (*Remainder, error) {
		return run(ctx, name), ctx.Err()
	})
	return slices.DeleteFunc(remainders, func(remainder *Remainder) bool { return remainder == nil }), err
}

func (p Purger) deleteName(ctx context.Context, name reponame.Name) *Remainder {
	_, err := p.Admin.Delete(ctx, p.Actor, name)
	if rejection, found := errors.AsType[*repoadmin.RejectionError](err); err == nil || found && rejection.Verdict.Code == repostate.NotFound {
		return nil
	}
	return &Remainder{Name: name, Error: err.Error()}
}

func (p Purger) purgeName(ctx context.Context, name reponame.Name) *Remainder {
	if remainder := p.deleteName(ctx, name); remainder != nil { // A push may have created it again.
		return remainder
	}
	return p.purgeStore(ctx, name, purge.Request{})
}

func (p Purger) purgeUnusedName(ctx context.Context, name reponame.Name) *Remainder {
	return p.purgeStore(ctx, name, purge.Request{RequiresUnusedName: true})
}

func (p Purger) purgeStore(ctx context.Context, name reponame.Name, request purge.Request) *Remainder {
	result, err := p.Maintainer.PurgeStore(ctx, name, request, maintenance.Observer{})
	switch {
	case err != nil:
		return &Remainder{Name: name, Error: err.Error(), IsInUse: errors.Is(err, purge.ErrNameInUse)}
	case len(result.Holders)+len(result.UnverifiedRelatives) > 0:
		return &Remainder{Name: name, Holders: result.Holders, UnverifiedRelatives: result.UnverifiedRelatives}
	default:
		p.OnProgress(name, "purged")
		return nil
	}
}
