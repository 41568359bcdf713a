package purge

import (
	"context"
	"errors"

	"github.com/veltrane/packlog/internal/maintenance/collection"
	"github.com/veltrane/packlog/internal/maintenance/inventory"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/maintenance/lineage"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// networkSearch is the result of one search of a fork network.
type networkSearch struct {
	network []lineage.SyncedRepository
	links   repository.Links
	// ids holds the objects of every target, and goneIDs those of the targets without a holder.
	ids, goneIDs inventory.ObjectIDs
	// isPurgedName holds the name of each target, and the current name of its repository.
	isPurgedName map[reponame.Name]bool
	lfsMatches   []lfsMatch
}

// deleteCopies deletes every key of member that may hold a purged object and is not a protected pack, and then the gone objects
// from its records. A merge in flight relies on the deleted uploads to lead a sweep to its output, so a marker takes their place.
func (p *Purger) deleteCopies(ctx context.Context, member lineage.SyncedRepository, search *networkSearch) (job.Usage, error) {
	if err := p.PutPurgeMarker(ctx, member.Name); err != nil {
		return job.Usage{}, err
	}
	var isUploadSelected collection.UploadFilter
	if member.State.Exists() && !search.isPurgedName[member.Name] {
		isUploadSelected = func(ctx context.Context, pack *repostate.Pack) bool {
			stored, err := inventory.FindStoredObjectIDs(ctx, member, pack, search.ids)
			return err != nil || len(stored) > 0
		}
	}
	deleted, err := p.collector.CollectOnlyGarbage(ctx, member.Repository, search.links, 0, isUploadSelected, job.Observer{})
	// The other keys of a repository that was never pruned or deleted hold only objects that are also live there.
	if err != nil || member.State.Exists() && member.State.ValidationFloor == 0 {
		return deleted, err
	}
	return deleted, errors.Join(
		p.collector.DeleteDerivedKeys(ctx, keys.GetPrefix(keys.DerivedRoot, member.Name), purgePolicy),
		p.Store.Delete(ctx, keys.ListHintKeys(member.Name)...),
		inventory.EraseFromRecords(ctx, p.Environment, member, search.goneIDs))
}
