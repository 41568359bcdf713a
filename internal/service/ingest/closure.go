package ingest

import (
	"context"
	"maps"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// anyType is the expected type of a ref's new value.
const anyType object.Type = 0

// maxLookupBatchSize bounds the memory of a lookup, which is not charged per reference.
const maxLookupBatchSize = 16 << 10

const maxImportLookupBatchSize = 1 << 20

// closureCheck looks up the objects that a push refers to.
type closureCheck struct {
	*pendingPush
	// tipTypes holds the type of each new ref value.
	tipTypes map[object.ID]object.Type
}

// checkClosure proves that every object that the push refers to is in its pack
// or in a live pack, with the expected type, and fills c.tipTypes. It returns
// the objects that the upload must copy, because only condemned packs hold them.
func (c *closureCheck) checkClosure(ctx context.Context) ([]object.ID, error) {
	if err := c.checkMalformedTrees(ctx); err != nil {
		return nil, err
	}
	lastBatchStart := max(len(c.externalReferences)-1, 0) / maxLookupBatchSize * maxLookupBatchSize
	references := slices.Concat(c.listExternalTips(), c.externalReferences[lastBatchStart:])
	ids := listIDs(references)
	for _, base := range c.thinBases {
		ids = append(ids, base.ID)
	}
	if len(ids) == 0 {
		return nil, nil
	}
	c.basis.objects.ReadAheadBases(ctx, listPossibleCommits(references))
	infos, err := c.basis.objects.Lookup(ctx, ids)
	if err != nil {
		return nil, err
	}
	condemned, err := c.checkReferences(references, infos)
	if err == nil {
		condemned, err = c.checkReferenceBatches(ctx, c.externalReferences[:lastBatchStart], condemned)
	}
	if err != nil {
		return nil, err
	}
	var unprotectedBases []pack.Entry
	for index, info := range infos[len(references):] {
		if info.IsAbsent() || info.Condemned {
			unprotectedBases = append(unprotectedBases, c.thinBases[index])
		}
	}
	if len(condemned) == 0 && len(unprotectedBases) == 0 {
		return nil, nil
	}
	return c.collectCondemned(ctx, condemned, unprotectedBases)
}

// checkReferenceBatches looks up and checks references, and appends the condemned ones to condemned.
func (c *closureCheck) checkReferenceBatches(ctx context.Context, references, condemned []typedID) ([]typedID, error) {
	batchSize := maxLookupBatchSize
	if slices.Contains(c.request.Options, repostate.ImportOption) { // Each batch reads nearly all rows of a large repository, which exceed the cache.
		batchSize = maxImportLookupBatchSize
	}
	for batch := range slices.Chunk(references, batchSize) {
		infos, err := c.basis.objects.Lookup(ctx, listIDs(batch))
		if err != nil {
			return nil, err
		}
		found, err := c.checkReferences(batch, infos)
		if err != nil {
			return nil, err
		}
		condemned = append(condemned, found...)
	}
	return condemned, nil
}

// listExternalTips resets c.tipTypes from the received pack, and returns the new ref values outside it.
func (c *closureCheck) listExternalTips() []typedID {
	c.tipTypes = make(map[object.ID]object.Type, len(c.request.Updates))
	for _, update := range c.request.Updates {
		if !update.New.IsZero() {
			c.tipTypes[update.New] = anyType
		}
	}
	for _, entry := range c.received.getEntries() {
		if _, isTip := c.tipTypes[entry.ID]; isTip {
			c.tipTypes[entry.ID] = entry.Type
		}
	}
	var external []typedID
	for _, id := range slices.SortedFunc(maps.Keys(c.tipTypes), object.ID.Compare) {
		if c.tipTypes[id] == anyType {
			external = append(external, typedID{id, anyType})
		}
	}
	return external
}

// checkReferences compares references with the result of their lookup, and returns the condemned ones.
func (c *closureCheck) checkReferences(references []typedID, infos []odb.Info) (condemned []typedID, err error) {
	for index, reference := range references {
		info := infos[index]
		switch {
		case info.IsAbsent():
			return nil, c.newMissingObjectRejection(reference)
		case reference.objectType == anyType:
			c.tipTypes[reference.id] = info.Type
		case reference.objectType != info.Type:
			return nil, newRejection("", "%v", newTypeError(reference, info.Type))
		}
		if info.Condemned {
			condemned = append(condemned, typedID{reference.id, info.Type})
		}
	}
	return condemned, nil
}

func (c *closureCheck) newMissingObjectRejection(missing typedID) error {
	const format = "missing necessary objects: %s %s is neither in the push nor in the repository; %s"
	for _, update := range c.request.Updates {
		if update.New == missing.id {
			return newRejection(update.Name, format, "object", missing.id, "fetch, then push again")
		}
	}
	if missing.objectType == object.TypeCommit {
		return newRejection("", format, missing.objectType, missing.id, "in a shallow clone, run 'git fetch --unshallow' first")
	}
	return newRejection("", format, missing.objectType, missing.id, "fetch, then push again")
}

// collectCondemned returns roots and what is reachable from them and from bases
// without passing through an uncondemned pack. It walks one level per lookup.
func (c *closureCheck) collectCondemned(ctx context.Context, roots []typedID, bases []pack.Entry) ([]object.ID, error) {
	isSeen := map[object.ID]bool{}
	for _, entry := range c.received.getEntries() {
		isSeen[entry.ID] = true
	}
	for _, root := range roots {
		isSeen[root.id] = true
	}
	var references []typedID
	addReference := func(id object.ID, expectedType object.Type) error {
		if !isSeen[id] {
			isSeen[id], references = true, append(references, typedID{id, expectedType})
		}
		return nil
	}
	for index := range bases {
		if err := c.received.visitReferences(&bases[index], addReference); err != nil {
			return nil, err
		}
	}
	var collected []object.ID
	for level := roots; len(level) > 0 || len(references) > 0; references = nil {
		collected = append(collected, listIDs(level)...)
		if err := c.visitStoredReferences(ctx, level, addReference); err != nil {
			return nil, err
		}
		infos, err := c.basis.objects.Lookup(ctx, listIDs(references))
		if err != nil {
			return nil, err
		}
		if level, err = c.checkReferences(references, infos); err != nil {
			return nil, err
		}
	}
	return collected, nil
}

// visitStoredReferences calls visit for the references of objects of the repository.
func (c *closureCheck) visitStoredReferences(ctx context.Context, objects []typedID, visit object.ReferenceVisitor) error {
	ids := listIDs(slices.DeleteFunc(slices.Clone(objects), func(o typedID) bool { return o.objectType == object.TypeBlob }))
	if err := c.basis.objects.Prefetch(ctx, ids); err != nil {
		return err
	}
	for _, id := range ids {
		objectType, content, err := c.basis.objects.ReadObject(ctx, id)
		if err != nil {
			return err
		}
		if err := object.VisitReferences(c.request.Format, objectType, content, visit); err != nil {
			return err
		}
	}
	return nil
}

func listPossibleCommits(references []typedID) (ids []object.ID) {
	for _, reference := range references {
		if reference.objectType == object.TypeCommit || reference.objectType == anyType {
			ids = append(ids, reference.id)
		}
	}
	return ids
}

func listIDs(objects []typedID) []object.ID {
	ids := make([]object.ID, len(objects))
	for index := range objects {
		ids[index] = objects[index].id
	}
	return ids
}
