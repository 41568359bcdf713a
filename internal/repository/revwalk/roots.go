package revwalk

import (
	"context"
	"fmt"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb"
)

// Roots holds the starting points of a walk by type, without duplicates. It
// includes the target of each of its tags.
type Roots struct {
	Commits, Trees, Blobs, Tags []object.ID
}

// ResolveRoots groups ids by type and follows tags to their targets. The error
// wraps odb.ErrNotFound if an object is absent.
func (w *Walker) ResolveRoots(ctx context.Context, ids []object.ID) (Roots, error) {
	var roots Roots
	ids, seenTargets := object.SortIDs(ids), idSet{}
	for level := ids; len(level) > 0; {
		infos, err := w.objects.Lookup(ctx, level)
		if err != nil {
			return Roots{}, err
		}
		oldTagCount := len(roots.Tags)
		for i, id := range level {
			if err := roots.addRoot(id, infos[i].Type); err != nil {
				return Roots{}, err
			}
		}
		if level, err = w.readTagTargets(ctx, roots.Tags[oldTagCount:]); err != nil {
			return Roots{}, err
		}
		_, level = object.SplitSortedIDs(object.SortIDs(removeSeenIDs(level, seenTargets)), ids)
	}
	return roots, nil
}

func (r *Roots) addRoot(id object.ID, objectType object.Type) error {
	switch objectType {
	case object.TypeCommit:
		r.Commits = append(r.Commits, id)
	case object.TypeTree:
		r.Trees = append(r.Trees, id)
	case object.TypeBlob:
		r.Blobs = append(r.Blobs, id)
	case object.TypeTag:
		r.Tags = append(r.Tags, id)
	default:
		return fmt.Errorf("%w: %s", odb.ErrNotFound, id)
	}
	return nil
}

func (w *Walker) readTagTargets(ctx context.Context, tags []object.ID) ([]object.ID, error) {
	if err := w.objects.Prefetch(ctx, tags); err != nil {
		return nil, err
	}
	targets := make([]object.ID, len(tags))
	for i, id := range tags {
		content, err := w.objects.ReadTypedObject(ctx, id, object.TypeTag)
		if err != nil {
			return nil, err
		}
		tag, err := object.ParseTag(w.objects.GetFormat(), content)
		if err != nil {
			return nil, fmt.Errorf("tag %s: %w", id, err)
		}
		targets[i] = tag.Target
	}
	return targets, nil
}
