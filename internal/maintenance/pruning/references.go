package pruning

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/maintenance/buildqueue"
	"github.com/veltrane/packlog/internal/maintenance/inventory"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/maintenance/repack"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const (
	referenceListMagic = "PLRL"
	// storedListDivisor divides the limits of a segment to give the size above which the reference list of a pack is stored.
	// A merge soon replaces a smaller pack.
	storedListDivisor = 16
	// parsedObjectsPerRead bounds the objects whose entries are in memory at once.
	parsedObjectsPerRead = 1 << 13
)

// referenceList holds every ID that an object of a pack refers to and that the pack lacks. It depends only on that immutable pack.
type referenceList struct {
	// PackKeyHash is a SHA-256. The key of an upload names its refs and its actor, which a paused pruning must not store after an erasure.
	PackKeyHash [sha256.Size]byte `cbor:"1,keyasint"`
	IDs         []object.ID       `cbor:"2,keyasint"`
}

// visitReferences calls visit, concurrently, with the reference list of each of packs, which are live in state. If one of them has
// been replaced and deleted, it also visits each pack that has become live since. So the lists always cover every object of packs.
func (p *Pruner) visitReferences(ctx context.Context, state *repostate.State, packs []*repostate.Pack, visit func(*repostate.Pack, []object.ID) error) error {
	visited := map[string]bool{}
	return p.visitWithReplacements(ctx, state, packs, func(state *repostate.State, packs []*repostate.Pack) ([]error, error) {
		_, unvisited := job.SplitPacks(packs, func(pack *repostate.Pack) bool { return visited[pack.Key] })
		for _, pack := range unvisited {
			visited[pack.Key] = true
		}
		return job.MapConcurrently(ctx, inventory.IndexReadConcurrency, unvisited, func(ctx context.Context, pack *repostate.Pack) (error, error) {
			ids, err := p.loadReferences(ctx, state, pack)
			if err == nil {
				err = visit(pack, ids)
			}
			if key, _ := odb.FindUnreadablePack(err); errors.Is(err, odb.ErrPackMissing) && key == pack.Key {
				return err, nil
			}
			return nil, err
		})
	})
}

// visitWithReplacements calls visit with packs, which are live in state. While visit reports deleted packs that have been replaced,
// it calls visit again on a fresh state, with those of packs that are still live, and with each pack that has become live since state.
func (p *Pruner) visitWithReplacements(
	ctx context.Context, state *repostate.State, packs []*repostate.Pack, visit func(*repostate.State, []*repostate.Pack) (deletionErrors []error, _ error),
) error {
	_, others := job.SplitPacks(state.Packs, job.NewPackMatcher(packs))
	for range job.MaxStepAttempts {
		deletionErrors, err := visit(state, packs)
		if err != nil || errors.Join(deletionErrors...) == nil {
			return err
		}
		current, err := p.ReadState(ctx)
		if err != nil {
			return err
		}
		for _, deletionErr := range deletionErrors {
			key, isDeleted := odb.FindUnreadablePack(deletionErr)
			if isDeleted && slices.ContainsFunc(current.Packs, func(pack *repostate.Pack) bool { return pack.Key == key }) {
				return deletionErr
			}
		}
		if current.ValidationFloor > state.Slot {
			break
		}
		_, packs = job.SplitPacks(current.Packs, job.NewPackMatcher(others))
		state = current
	}
	return job.ErrSuperseded
}

// loadReferences returns the sorted IDs of the reference list of pack. It never takes a missing list for an empty one.
func (p *Pruner) loadReferences(ctx context.Context, state *repostate.State, pack *repostate.Pack) ([]object.ID, error) {
	maxSize := p.queues.MaxSize
	if (buildqueue.Size{}).AddPack(pack).IsWithin(buildqueue.Size{ObjectCount: maxSize.ObjectCount / storedListDivisor, ByteCount: maxSize.ByteCount / storedListDivisor}) {
		return parseReferences(ctx, p.openPacks(state, pack), pack)
	}
	key, packKeyHash := getReferenceListKey(p.Run, pack)
	if list, err := loadList[referenceList](ctx, p.Run, referenceListMagic, key); err != nil {
		return nil, err
	} else if list != nil && list.PackKeyHash == packKeyHash {
		return list.IDs, nil
	}
	ids, err := parseReferences(ctx, p.openPacks(state, pack), pack)
	if err != nil {
		return nil, err
	}
	return ids, StoreReferenceList(ctx, p.Run, pack, ids)
}

// StoreReferenceList spares a pruning the read of pack. ids is the result of repack.ListExternalReferences for it.
func StoreReferenceList(ctx context.Context, run *job.Run, pack *repostate.Pack, ids []object.ID) error {
	key, packKeyHash := getReferenceListKey(run, pack)
	return storeList(ctx, run, referenceListMagic, key, referenceList{PackKeyHash: packKeyHash, IDs: ids})
}

func getReferenceListKey(run *job.Run, pack *repostate.Pack) (key string, packKeyHash [sha256.Size]byte) {
	packKeyHash = sha256.Sum256([]byte(pack.Key))
	return keys.GetDerivedKey(run.Repository.Name, keys.ReferenceList, fmt.Sprintf("%x", packKeyHash)), packKeyHash
}

// parseReferences reads every commit, tree and tag of listed. Change lists would omit the references of thin bases and of unreachable objects.
func parseReferences(ctx context.Context, objects *odb.View, listed *repostate.Pack) ([]object.ID, error) {
	entries, err := objects.ReadEntries(ctx, listed)
	if err != nil {
		return nil, err
	}
	references := repack.ReferenceSet{}
	for _, objectType := range []object.Type{object.TypeCommit, object.TypeTree, object.TypeTag} {
		var ids []object.ID
		for index := range entries {
			if entries[index].Type == objectType {
				ids = append(ids, entries[index].ID)
			}
		}
		var previous []byte // The versions of a tree are adjacent.
		for batch := range slices.Chunk(ids, parsedObjectsPerRead) {
			err := objects.VisitObjects(ctx, batch, objectType, func(_ int, content []byte) error {
				err := references.AddObject(objects.GetFormat(), pack.ParsedObject{Type: objectType, Content: content, BaseContent: previous})
				previous = append(previous[:0], content...)
				return err
			})
			if err != nil {
				return nil, err
			}
		}
	}
	return repack.ListExternalReferences(entries, references), nil
}

// openPacks returns a view of packs alone. It moves to all live packs if one of them is deleted.
func (p *Pruner) openPacks(state *repostate.State, packs ...*repostate.Pack) *odb.View {
	return p.Repository.OpenObjects(withPacks(state, packs))
}

// withPacks returns a copy of state whose live packs are packs.
func withPacks(state *repostate.State, packs []*repostate.Pack) *repostate.State {
	view := *state
	view.Packs = packs
	return &view
}
