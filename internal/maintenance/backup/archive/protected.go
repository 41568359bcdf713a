package archive

import (
	"context"
	"errors"
	"path"
	"slices"

	"github.com/veltrane/packlog/internal/repository/protection"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// LFSObjectSizes holds the registered Git LFS objects by their keys.
// Only the log has those of a deleted or renamed repository, whose state keeps just their prefixes.
type LFSObjectSizes map[string]Registration

// Registration describes a Git LFS object, and the last slot that has registered it.
type Registration struct {
	Size int64
	Slot uint64
}

// AddRecord adds the objects that the accepted operations of record register, and removes the released ones.
func (s LFSObjectSizes) AddRecord(record *repostate.SlotRecord) {
	for _, decision := range record.Decisions {
		var lfsObjects []repostate.LFSObject
		switch operation := decision.Operation; {
		case !decision.Verdict.IsAccepted():
		case operation.AddLFSObjects != nil:
			lfsObjects = operation.AddLFSObjects.Objects
		case operation.Create != nil:
			lfsObjects = operation.Create.LFSObjects
		case operation.ReleaseLFSKeys != nil:
			for _, key := range operation.ReleaseLFSKeys.Keys {
				delete(s, key)
			}
		case operation.Reset != nil:
			for _, lfsObject := range operation.Reset.State.LFSObjects {
				lfsObjects = append(lfsObjects, *lfsObject)
			}
		}
		for _, lfsObject := range lfsObjects {
			key := lfsObject.LFSPrefix + lfsObject.OID
			s[key] = Registration{lfsObject.Size, max(s[key].Slot, record.Slot)}
		}
	}
}

// ReadLFSObjectSizes returns the objects that the history of state, the last state of l, has registered.
// That history has the substitutes of the last reset in place of the slots that it supersedes.
func (l *Log) ReadLFSObjectSizes(ctx context.Context, directory Directory, state *repostate.State) (LFSObjectSizes, error) {
	sizes, slot := LFSObjectSizes{}, uint64(0)
	for data, err := range l.ReadSlots(ctx, directory) {
		if slot++; err == nil && !state.LastReset.SupersedesSlot(slot) {
			err = sizes.addSlot(data, slot, slot == state.LastReset.Slot)
		}
		if err != nil {
			return nil, err
		}
	}
	return sizes, nil
}

func (s LFSObjectSizes) addSlot(data []byte, slot uint64, isLastReset bool) error {
	record, err := repostate.DecodeRecord(data, slot)
	if errors.Is(err, repostate.ErrDamaged) { // A later reset has replaced the state, or the log would not have been captured.
		return nil
	} else if err != nil {
		return err
	}
	if s.AddRecord(record); !isLastReset {
		return nil
	}
	for _, substitute := range record.GetReset().Substitutes {
		if err := s.addSlot(substitute.Frame, substitute.Slot, false); err != nil {
			return err
		}
	}
	return nil
}

// ListProtectedFiles returns the files that state names, and those of s whose prefixes it protects. It omits attachments. A key may repeat.
func (s LFSObjectSizes) ListProtectedFiles(state *repostate.State) (files []protection.File) {
	lfsPrefixes := make(map[string][]*repostate.Pack)
	for _, named := range protection.ListNamedFiles(state) {
		if named.Pack.IsLFSPrefix() {
			lfsPrefixes[named.Key] = append(lfsPrefixes[named.Key], named.Pack)
		} else {
			files = append(files, named)
		}
	}
	for key, registration := range s {
		for _, lfsPrefix := range lfsPrefixes[path.Dir(key)+"/"] {
			if registration.Slot >= lfsPrefix.Slot { // A prefix can return to its name without the objects of an earlier repository.
				files = append(files, protection.File{Key: key, Size: registration.Size, Pack: lfsPrefix})
			}
		}
	}
	return files
}

// Repository is the captured state of one name.
type Repository struct {
	Entry     Entry
	Directory Directory
	Manifest  *Manifest
	State     *repostate.State
}

// LoadRepository reads the manifest of entry, and replays its last slots.
func (a Archive) LoadRepository(ctx context.Context, entry Entry) (Repository, error) {
	directory := a.OpenRepository(entry.Name)
	manifest, state, err := directory.LoadRepository(ctx, entry)
	return Repository{entry, directory, manifest, state}, err
}

// ListLiveKeys returns the keys of the live packs and Git LFS objects, without attachments.
func (r Repository) ListLiveKeys() (fileKeys []string) {
	for _, pack := range r.State.Packs {
		fileKeys = append(fileKeys, pack.Key)
	}
	for lfsObject := range r.State.LFSObjects.All() {
		fileKeys = append(fileKeys, lfsObject.LFSPrefix+lfsObject.OID)
	}
	return fileKeys
}

// ListProtectedKeys returns the keys of the live and the pinned files, without attachments. It reads the whole log only if a Git LFS prefix is retained.
func (r Repository) ListProtectedKeys(ctx context.Context) (_ []string, err error) {
	var sizes LFSObjectSizes
	if slices.ContainsFunc(r.State.Retained, func(retained repostate.RetainedPack) bool { return retained.Pack.IsLFSPrefix() }) {
		if sizes, err = r.Manifest.Log.ReadLFSObjectSizes(ctx, r.Directory, r.State); err != nil {
			return nil, err
		}
	}
	fileKeys := r.ListLiveKeys()
	for _, file := range sizes.ListProtectedFiles(r.State) {
		fileKeys = append(fileKeys, file.Key)
	}
	slices.Sort(fileKeys)
	return slices.Compact(fileKeys), nil
}
