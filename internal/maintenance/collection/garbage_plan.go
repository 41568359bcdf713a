package collection

import (
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/logwriter"
	"github.com/veltrane/packlog/internal/repository/protection"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// storedObject is a listed pack or manifest.
type storedObject struct {
	key        string
	size       int64
	base       uint64
	modifiedAt time.Time
	// isManifest is true of an upload that holds no pack, and so can never be live.
	isManifest bool
	isUpload   bool
	// isExpired means that the grace period has passed since the upload.
	isExpired bool
}

// parseStoredObject returns false for a key that packlog did not write.
func parseStoredObject(info objstore.ObjectInfo, policy job.Policy, now time.Time) (storedObject, bool) {
	grace := policy.Grace
	if info.Size == 0 && !policy.IsPartOfPurge() { // An upload marker, which also defers every pack with a later base.
		grace = max(grace, logwriter.UploadMarkerLifetime)
	}
	stored := storedObject{key: info.Key, size: info.Size, modifiedAt: info.ModifiedAt, isExpired: job.HasElapsed(grace, info.ModifiedAt, now)}
	if upload, ok := keys.ParseUploadKey(info.Key); ok {
		stored.base, stored.isManifest, stored.isUpload = upload.Base, !upload.HasPack, true
		return stored, true
	}
	base, ok := keys.ParsePackKey(info.Key)
	stored.base = base
	return stored, ok
}

// garbagePlan lists what to delete once the state's floor is at least floor.
type garbagePlan struct {
	floor     uint64
	deletions []storedObject
	deferred  job.Usage
}

// getNamedKeys returns the set of the keys that state names: those that it protects directly, and its layers and routing runs.
func getNamedKeys(state *repostate.State) map[string]bool {
	isNamed := protection.NewKeySet(protection.ListNamedFiles(state))
	maps.Copy(isNamed, repostate.NewKeySet(slices.Concat(state.HeadHistory.ListLayerPacks(), state.RoutingRuns.ListParts())))
	return isNamed
}

// listUnnamedKeys returns the keys of objects that only an attachment list can protect. Each other key could cost the read of a list.
func listUnnamedKeys(objects []storedObject, isNamed map[string]bool) (storeKeys []string) {
	for _, stored := range objects {
		if !isNamed[stored.key] {
			storeKeys = append(storeKeys, stored.key)
		}
	}
	return storeKeys
}

// listUnprotected returns the objects that state does not protect, and that are no layer or routing run in it.
func listUnprotected(ctx context.Context, matcher *protection.Matcher, objects []storedObject, state *repostate.State) ([]storedObject, error) {
	isProtected := getNamedKeys(state)
	addKey := func(key string, _ *repostate.Pack) { isProtected[key] = true }
	if err := matcher.VisitAttachments(ctx, state.ListLiveAndPinnedPacks(), listUnnamedKeys(objects, isProtected), addKey); err != nil {
		return nil, err
	}
	var unprotected []storedObject
	for _, stored := range objects {
		if !isProtected[stored.key] {
			unprotected = append(unprotected, stored)
		}
	}
	return unprotected, nil
}

// planGarbage chooses among unprotected objects. retiredKeys holds, by keys.GetIdentity, the packs
// that stopped being live within the grace period. The floor stays at or below
// the base of every young pack that may yet be committed, so that its writer
// need not upload it again.
func planGarbage(unprotected []storedObject, currentFloor uint64, retiredKeys map[string]bool) garbagePlan {
	maxFloor := uint64(math.MaxUint64)
	for _, stored := range unprotected {
		if !stored.isExpired && !stored.isManifest && !retiredKeys[keys.GetIdentity(stored.key)] && stored.base >= currentFloor {
			maxFloor = min(maxFloor, stored.base)
		}
	}
	var plan garbagePlan
	for _, stored := range unprotected {
		switch {
		case !stored.isExpired, retiredKeys[keys.GetIdentity(stored.key)], !stored.isManifest && stored.base >= maxFloor:
			plan.deferred.AddKey(stored.size)
		case stored.isManifest:
			plan.deletions = append(plan.deletions, stored)
		default:
			plan.deletions = append(plan.deletions, stored)
			plan.floor = max(plan.floor, stored.base+1)
		}
	}
	return plan
}

// listDeletable applies the safety rule of collection: a pack may be deleted
// only if, in one state, it is unprotected and its base is below the floor.
// No later state can then make it live.
func listDeletable(ctx context.Context, matcher *protection.Matcher, deletions []storedObject, state *repostate.State) ([]storedObject, error) {
	unprotected, err := listUnprotected(ctx, matcher, deletions, state)
	return slices.DeleteFunc(unprotected, func(stored storedObject) bool { return !stored.isManifest && stored.base >= state.Floor }), err
}
