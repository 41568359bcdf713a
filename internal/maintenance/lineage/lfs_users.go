package lineage

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// LFSUser is the repository of Name or, unless DeletionSlot is 0, the restorable one that was deleted in that slot.
type LFSUser struct {
	Name         reponame.Name
	DeletionSlot uint64
}

// LFSUsage tells which repositories have some keys of one LFS prefix. Its sets hold the indexes of those keys.
type LFSUsage struct {
	// Users also holds each unfinished fork that may get a key.
	Users map[LFSUser]*roaring.Bitmap
	// Unused holds the keys that no repository has or can gain, which stays true for good.
	Unused *roaring.Bitmap
	// FormerUsers holds each name that may have had one of the keys in an earlier slot.
	FormerUsers map[reponame.Name]FormerLFSUser
}

// FormerLFSUser describes a name in the last state that the search has read.
type FormerLFSUser struct {
	Slot uint64
	// MayProtectKeys means that the name protects the prefix for a repository that may have had one of the keys.
	MayProtectKeys bool
}

// lfsSearch is one call of FindLFSUsers.
type lfsSearch struct {
	LFSUsage
	env       *job.Environment
	keys      []keys.LFSKey
	isVisited map[ownedPinID]bool
}

type ownedPinID struct {
	owner reponame.Name
	id    uint64
}

// pendingPin is a pin of owner whose holder must be read after that state.
type pendingPin struct {
	repostate.Pin
	owner SyncedRepository
}

// FindLFSUsers searches the owner of lfsKeys, which share their prefix, names, and all that descend from those.
//
// A repository gains a key by an upload, by a restore, or by copying a pinned state. The owner's state shows whether an upload
// can still register it, and a name's state covers its restores. Each holder of a pin is read after the state that has the pin,
// so a fork that this search misses descends from a state that lacked the key.
func FindLFSUsers(ctx context.Context, env *job.Environment, lfsKeys []keys.LFSKey, names []reponame.Name) (LFSUsage, error) {
	search := lfsSearch{env: env, keys: lfsKeys, isVisited: map[ownedPinID]bool{}}
	search.LFSUsage = LFSUsage{Users: map[LFSUser]*roaring.Bitmap{}, Unused: roaring.New(), FormerUsers: map[reponame.Name]FormerLFSUser{}}
	owner, err := SyncRepository(ctx, env, lfsKeys[0].Repository)
	if err != nil {
		return LFSUsage{}, err
	}
	for index, key := range lfsKeys {
		if owner.State.IsLFSKeyFenced(key) {
			search.Unused.AddInt(index)
		}
	}
	pins, err := search.visitName(ctx, owner)
	for names = slices.DeleteFunc(slices.Clone(names), func(name reponame.Name) bool { return name == owner.Name }); err == nil && len(names)+len(pins) > 0; names = nil {
		pins, err = search.visitLevel(ctx, names, pins)
	}
	search.Unused.AndNot(roaring.FastOr(slices.Collect(maps.Values(search.Users))...))
	return search.LFSUsage, err
}

// visitLevel reads names and the holders of pins, and returns their new pins.
func (s *lfsSearch) visitLevel(ctx context.Context, names []reponame.Name, pins []pendingPin) (nextPins []pendingPin, _ error) {
	for _, pin := range pins {
		names = append(names, pin.Holder)
	}
	members, err := SyncRepositories(ctx, s.env, names)
	if err != nil {
		return nil, err
	}
	states := make(map[reponame.Name]*repostate.State, len(members))
	for _, member := range members {
		memberPins, err := s.visitName(ctx, member)
		if err != nil {
			return nil, err
		}
		states[member.Name], nextPins = member.State, append(nextPins, memberPins...)
	}
	for _, pin := range pins {
		if pin.mayCreateCopyOfRemovedKeys(states[pin.Holder]) {
			s.addUser(LFSUser{Name: pin.Holder}, nil)
		}
	}
	return nextPins, nil
}

// mayCreateCopyOfRemovedKeys reports whether a paused fork can still be created from a state that has more keys than p.owner.
func (p pendingPin) mayCreateCopyOfRemovedKeys(holder *repostate.State) bool {
	canCreate := p.Kind != repostate.ReplacementPin && !repository.IsPinHeld(p.owner.Name, p.Pin, holder) && holder.ValidationFloor <= p.HolderSlot
	return canCreate && p.Slot <= max(p.owner.State.LFSFloor, p.owner.State.DeletedSlot)
}

// visitName adds the repositories of member that have a key, and returns the new pins of forks that cover the prefix.
func (s *lfsSearch) visitName(ctx context.Context, member SyncedRepository) (pins []pendingPin, _ error) {
	state, prefix := member.State, s.keys[0].Prefix
	s.addUser(LFSUser{Name: member.Name}, state)
	mayHaveLostKeys := state.LFSFloor > 0 || member.Name == s.keys[0].Repository
	for _, pin := range state.ListPinsOfLFSPrefix(prefix) {
		id := ownedPinID{member.Name, pin.ID}
		mayHaveLostKeys = mayHaveLostKeys || pin.Holder != "" && pin.Slot <= state.DeletedSlot
		if s.isVisited[id] {
			continue
		}
		if s.isVisited[id] = true; pin.Holder != "" {
			pins = append(pins, pendingPin{pin, member})
			continue
		}
		deleted, err := member.LoadDeletedState(ctx, pin)
		if errors.Is(err, repostate.ErrDamaged) || err == nil && deleted.IsIncomplete {
			deleted = nil
		} else if err != nil {
			return nil, err
		}
		s.addUser(LFSUser{member.Name, pin.Slot}, deleted)
	}
	if mayHaveLostKeys || state.DeletedSlot > 0 {
		s.FormerUsers[member.Name] = FormerLFSUser{state.Slot, mayHaveLostKeys && slices.Contains(state.ListProtectedLFSPrefixes(), prefix)}
	}
	return pins, nil
}

// addUser records the keys that state has. If state is nil because it is unknown, user may have all.
func (s *lfsSearch) addUser(user LFSUser, state *repostate.State) {
	for index, key := range s.keys {
		if state != nil && !state.HasLFSKey(key) {
			continue
		}
		if s.Users[user] == nil {
			s.Users[user] = roaring.New()
		}
		s.Users[user].AddInt(index)
	}
}
