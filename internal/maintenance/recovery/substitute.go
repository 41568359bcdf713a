package recovery

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/veltrane/packlog/internal/maintenance/verify"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// substituter completes a state whose packs are missing. A copy may have the deletion of a repack's inputs
// without its slot, or that slot without its output. The objects are then in packs that are stored and not live.
type substituter struct {
	store   objstore.Store
	objects *odb.Cache
	reader  *logReader
}

// substitutePacks replaces the missing live packs of d with such packs, if that makes every ref fetchable.
func (s *substituter) substitutePacks(ctx context.Context, d *draft) (isComplete bool, _ error) {
	missingKeys, err := s.reader.inventory.listMissingKeys(ctx, d.listing, d.state)
	if err != nil || len(missingKeys) == 0 || d.state.Refs.IsLost() || slices.ContainsFunc(missingKeys, func(key string) bool { return strings.HasPrefix(key, keys.LFSRoot) }) {
		return false, err
	}
	candidateSets, err := s.listCandidateSets(ctx, d)
	if err != nil {
		return false, err
	}
	for _, substitutes := range candidateSets {
		operations := listSubstitutions(d.state, d.attachments.appendOwnerKeys(missingKeys, d.state), substitutes)
		trial := &draft{listing: d.listing, history: newHistory(d.state), clock: d.clock}
		if err := trial.appendOperations(operations); err != nil {
			return false, err
		}
		live := *trial.state
		live.Retained = nil
		problems, err := verify.ListObjectProblems(ctx, d.name, &live, verify.Options{Store: s.store, Logs: s.reader.logs, Objects: s.objects})
		if err != nil {
			return false, err
		} else if len(problems) == 0 {
			d.substitutedKeys = missingKeys
			d.undoesLastPruning = slices.ContainsFunc(substitutes, func(pack *repostate.Pack) bool { return pack.Base < d.removals.lastPruning.Slot })
			d.report.addAction("replace %d missing packs with %d stored ones that hold their objects", len(missingKeys), len(substitutes))
			return true, d.appendOperations(operations)
		}
	}
	return false, nil
}

// listCandidateSets returns the sets of packs that may still become live, the empty one first.
func (s *substituter) listCandidateSets(ctx context.Context, d *draft) (sets [][]*repostate.Pack, _ error) {
	isLive := repostate.NewKeySet(d.state.Packs)
	var all, outputs, retired []*repostate.Pack
	for _, key := range slices.Sorted(maps.Keys(d.content)) {
		if !strings.HasSuffix(key, ".pack") || isLive[key] || s.reader.inventory.isDamaged(key) || parseBaseSlot(key) < d.state.Floor {
			continue
		}
		pack, err := repository.DescribePack(ctx, s.store, d.content[key], strings.HasPrefix(key, keys.UploadsRoot))
		if errors.Is(err, repository.ErrNoStoredPack) || isUnreadable(err) {
			continue
		} else if err != nil {
			return nil, err
		}
		pack.Base = parseBaseSlot(key)
		if all = append(all, pack); d.isDecided(key) {
			retired = append(retired, pack)
		} else if strings.HasPrefix(key, keys.PacksRoot) {
			outputs = append(outputs, pack)
		}
	}
	for _, set := range [][]*repostate.Pack{nil, outputs, retired, all} {
		if !slices.ContainsFunc(sets, func(other []*repostate.Pack) bool { return slices.Equal(set, other) }) {
			sets = append(sets, set)
		}
	}
	return sets, nil
}

// listSubstitutions returns the operations that remove missingKeys from state, and add substitutes.
func listSubstitutions(state *repostate.State, missingKeys []string, substitutes []*repostate.Pack) (operations []repostate.Operation) {
	if state.HasCondemnedPacks() {
		operations = append(operations, repostate.Operation{Retire: &repostate.Retire{}})
	}
	for _, pack := range substitutes {
		operations = append(operations, repostate.Operation{Condemn: &repostate.Condemn{}, Pack: pack})
	}
	if slices.ContainsFunc(state.Packs, func(pack *repostate.Pack) bool { return !pack.Condemned && slices.Contains(missingKeys, pack.Key) }) {
		operations = append(append(operations, state.ListUnseals(missingKeys)...),
			repostate.Operation{Condemn: &repostate.Condemn{Inputs: missingKeys}},
			repostate.Operation{Retire: &repostate.Retire{Inputs: missingKeys}})
	}
	return operations
}
