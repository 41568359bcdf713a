package tenant

import (
	"cmp"
	"context"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/odb/attachment"
	"github.com/veltrane/packlog/internal/repository/protection"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// sharedFile is a pack, an attachment or a Git LFS object that several repositories may have.
type sharedFile struct {
	_       struct{} `cbor:",toarray"`
	KeyHash uint64
	Size    int64
}

type fileSet []sharedFile

// sortAndHash returns an ID that equal sets share.
func (s fileSet) sortAndHash() uint64 {
	slices.SortFunc(s, func(left, right sharedFile) int { return cmp.Compare(left.KeyHash, right.KeyHash) })
	data := make([]byte, 0, 8*len(s))
	for _, file := range s {
		data = binary.BigEndian.AppendUint64(data, file.KeyHash)
	}
	return xxhash.Sum64(data)
}

// liveFiles divides the live files of one repository. Only those that a fork or its source may have too are listed.
type liveFiles struct {
	exclusiveBytes                int64
	sharedPacks, sharedLFSObjects fileSet
}

// findLastForkPin returns the zero Pin if state has no fork.
func findLastForkPin(state *repostate.State) repostate.Pin {
	for _, pin := range slices.Backward(state.Pins) {
		if pin.Holder != "" {
			return pin
		}
	}
	return repostate.Pin{}
}

// listLiveFiles reads only the cohorts and attachment lists of the packs that may be shared.
func listLiveFiles(ctx context.Context, store objstore.Store, repo *repository.Repository, state *repostate.State) (files liveFiles, err error) {
	lastPin := findLastForkPin(state)
	var sharedPacks []*repostate.Pack
	for _, pack := range state.Packs {
		// A fork may have, as a live pack, what a later merge has made an attachment.
		mayHavePinnedAttachment := (attachment.IsOwner(pack) || pack.IsCohort()) && lastPin.ID > 0 && pack.Contents.First <= lastPin.ID
		if state.IsInherited(pack) || pack.AddedAt <= lastPin.ID || mayHavePinnedAttachment {
			sharedPacks = append(sharedPacks, pack)
		} else {
			files.exclusiveBytes += attachment.GetStoredSize(pack)
		}
	}
	files.sharedPacks, err = listPackFiles(ctx, store, repo, sharedPacks)
	files.addLFSObjects(state, lastPin)
	return files, err
}

// listPackFiles returns packs, which repo has, with their attachments.
func listPackFiles(ctx context.Context, store objstore.Store, repo *repository.Repository, packs []*repostate.Pack) (files fileSet, _ error) {
	packs, err := repo.ExpandPacks(ctx, packs)
	if err != nil {
		return nil, err
	}
	attachments, lostLists, err := protection.ListAttachments(ctx, store, packs)
	if err != nil {
		return nil, err
	}
	for _, attached := range attachments {
		files = append(files, sharedFile{KeyHash: xxhash.Sum64String(keys.GetIdentity(attached.Key)), Size: attached.Size})
	}
	for _, pack := range packs {
		file := sharedFile{KeyHash: xxhash.Sum64String(keys.GetIdentity(pack.Key)), Size: pack.Size}
		if lostLists[pack.Key] != nil {
			file.Size = attachment.GetStoredSize(pack)
		}
		files = append(files, file)
	}
	return files, nil
}

func newLFSFile(lfsObject repostate.LFSObject) sharedFile {
	return sharedFile{KeyHash: xxhash.Sum64String(lfsObject.GetStoreKey()), Size: lfsObject.Size}
}

func (f *liveFiles) addLFSObjects(state *repostate.State, lastPin repostate.Pin) {
	isSharedPrefix := make(map[string]bool, len(state.LFSPrefixes))
	for _, prefix := range state.LFSPrefixes {
		isSharedPrefix[prefix.Key] = state.IsInherited(prefix) || prefix.AddedAt <= lastPin.ID
	}
	for lfsObject := range state.LFSObjects.All() {
		if isSharedPrefix[lfsObject.GetDirectory()] {
			f.sharedLFSObjects = append(f.sharedLFSObjects, newLFSFile(lfsObject))
		} else {
			f.exclusiveBytes += lfsObject.Size
		}
	}
}
