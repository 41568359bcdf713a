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

// Purger purges one namespace. Every field but ErasesLogs is required.
type Purger struct {
	Store       objstore.Store
	Admin       *repoadmin.Service
	Maintainer  *maintenance.Maintainer
	Namespace   string
	Actor       string
	Concurrency int
	// ErasesLogs also erases the logs, once every name is purged.
	ErasesLogs bool
	OnProgress func(name reponame.Name, message string)
}

// Remainder is a name whose objects are not known to be gone.
type Remainder struct {
	Name                reponame.Name        `json:"name"`
	Holders             []maintenance.Holder `json:"holders,omitempty"`
	UnverifiedRelatives []reponame.Name      `json:"unverified,omitempty"`
	Error               string               `json:"error,omitempty"`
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
	remainders, err := p.purgeDeletedNames(ctx, names)
	if err != nil || len(remainders) > 0 || !p.ErasesLogs {
		return remainders, err
	}
	return p.runForEach(ctx, names, p.eraseLog)
}

func (p Purger) eraseLog(ctx context.Context, name reponame.Name) *Remainder {
	if err := p.Maintainer.EraseLog(ctx, name); err != nil {
		return &Remainder{Name: name, Error: err.Error()}
	}
	p.OnProgress(name, "erased")
	return nil
}

func (p Purger) purgeDeletedNames(ctx context.Context, names []reponame.Name) ([]*Remainder, error) {
	// A deleted fork holds its source's objects until it is purged itself, and concurrent purges of relatives can supersede each other.
	for passCount := 1; ; passCount++ {
		remainders, err := p.runForEach(ctx, names, p.purgeName)
		if err != nil {
			return nil, err
		} else if len(remainders) == 0 || passCount > 1 && len(remainders) == len(names) {
			return remainders, purge.AwaitCachedStates(ctx, reponame.Name(p.Namespace), maintenance.Observer{OnProgress: p.OnProgress})
		}
		names = nil
		for _, remainder := range remainders {
			names = append(names, remainder.Name)
		}
	}
}

func (p Purger) runForEach(ctx context.Context, names []reponame.Name, run func(context.Context, reponame.Name) *Remainder) ([]*Remainder, error) {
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
	result, err := p.Maintainer.PurgeStore(ctx, name, purge.Request{}, maintenance.Observer{})
	switch {
	case err != nil:
		return &Remainder{Name: name, Error: err.Error()}
	case len(result.Holders)+len(result.UnverifiedRelatives) > 0:
		return &Remainder{Name: name, Holders: result.Holders, UnverifiedRelatives: result.UnverifiedRelatives}
	default:
		p.OnProgress(name, "purged")
		return nil
	}
}
