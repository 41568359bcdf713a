package archive

import (
	"context"
	"path"
	"slices"
	"strings"

	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// A pin covers a whole Git LFS prefix, also the objects that its holder lacks: those that were
// registered after the fork, and those that a recovery has dropped. Their loss damages nothing.

// ListUnusedKeys returns those of fileKeys, files that repo protects, that are Git LFS objects of no live or restorable
// repository. It omits each for which the snapshot cannot show that, because it lacks the creation of a holder.
func (l *Locator) ListUnusedKeys(ctx context.Context, repo Repository, fileKeys []string) ([]string, error) {
	unusedKeys := slices.DeleteFunc(slices.Clone(fileKeys), func(key string) bool { return !strings.HasPrefix(key, keys.LFSRoot) })
	holders := map[reponame.Name]Repository{repo.Entry.Name: repo}
	for pending := []Repository{repo}; len(pending) > 0 && len(unusedKeys) > 0; pending = pending[1:] {
		current := pending[0]
		usedKeys, err := current.listUsedKeys(ctx)
		if err != nil {
			return nil, ignoreLoss(err)
		}
		unusedKeys = slices.DeleteFunc(unusedKeys, func(key string) bool { return usedKeys[key] })
		for _, pin := range listCoveringPins(current.State, unusedKeys) {
			holder, isLoaded := holders[pin.Holder]
			if !isLoaded {
				if holder, err = l.LoadRepository(ctx, pin.Holder); err != nil {
					return nil, ignoreLoss(err)
				}
				holders[pin.Holder], pending = holder, append(pending, holder)
			}
			if !repository.IsPinHeld(current.Entry.Name, pin, holder.State) {
				return nil, nil
			}
		}
	}
	return unusedKeys, nil
}

// listCoveringPins returns the pins of forks and renames on the retained prefixes of lfsObjectKeys.
func listCoveringPins(state *repostate.State, lfsObjectKeys []string) []repostate.Pin {
	prefixes := slices.DeleteFunc(slices.Clone(state.Retained), func(retained repostate.RetainedPack) bool {
		return !slices.ContainsFunc(lfsObjectKeys, func(key string) bool { return path.Dir(key)+"/" == retained.Pack.Key })
	})
	return slices.DeleteFunc(slices.Clone(state.Pins), func(pin repostate.Pin) bool {
		return pin.Holder == "" || !slices.ContainsFunc(prefixes, pin.Covers)
	})
}

// listUsedKeys returns the set of the files of the live repository, and of the deleted ones that can be restored.
func (r Repository) listUsedKeys(ctx context.Context) (map[string]bool, error) {
	state := *r.State
	state.Retained = slices.DeleteFunc(slices.Clone(state.Retained), func(retained repostate.RetainedPack) bool {
		return !slices.ContainsFunc(state.Pins, func(pin repostate.Pin) bool { return pin.Holder == "" && pin.Covers(retained) })
	})
	r.State = &state
	fileKeys, err := r.ListProtectedKeys(ctx)
	isUsed := make(map[string]bool, len(fileKeys))
	for _, key := range fileKeys {
		isUsed[key] = true
	}
	return isUsed, err
}
