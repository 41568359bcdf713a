package capture

import (
	"context"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/veltrane/packlog/internal/maintenance/backup/archive"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// maxListedUploads is the count after which the listing skips a repository's uploads, of which it may have millions.
const maxListedUploads = objstore.MaxPageKeys

// markers describes the uploads and head markers of one repository. Every operation is stored as an upload before
// a slot accepts it, and that upload is deleted only after a head marker of that slot or a later one is stored.
// So a repository is unchanged if it has the markers that it had before its capture, and none of them was pending.
type markers struct {
	// digest is the sum of the hashes of the keys.
	digest     uint64
	uploadKeys []string
	// isIncomplete means that the repository may have other uploads.
	isIncomplete bool
	// isEmptied means that a recovery has discarded every slot, which only the head marker of slot 0 tells from a loss.
	isEmptied bool
}

// shardMarkers holds the markers of the repositories of one shard.
type shardMarkers struct {
	names  archive.NameRange
	byName map[reponame.Name]markers
}

// listMarkers lists the uploads before the head markers, since collection replaces the former with the latter.
func listMarkers(ctx context.Context, source objstore.Store, names archive.NameRange) (shardMarkers, error) {
	listed := shardMarkers{names, make(map[reponame.Name]markers)}
	for startAfter := keys.UploadsRoot; startAfter != ""; {
		var err error
		if startAfter, err = listed.addUploads(ctx, source, startAfter); err != nil {
			return listed, err
		}
	}
	for info, err := range names.ListObjects(ctx, source, keys.HeadsRoot, "") {
		if err != nil {
			return listed, err
		}
		if _, ok := keys.ParseHeadKey(info.Key); ok {
			listed.addKey(info.Key)
		}
	}
	return listed, nil
}

// addUploads lists the uploads after startAfter. It returns the key after which to continue, or "" at the end.
func (s shardMarkers) addUploads(ctx context.Context, source objstore.Store, startAfter string) (string, error) {
	for info, err := range s.names.ListObjects(ctx, source, keys.UploadsRoot, startAfter) {
		if err != nil {
			return "", err
		}
		upload, ok := keys.ParseUploadKey(info.Key)
		if !ok {
			continue
		}
		if name := s.addKey(info.Key); len(s.byName[name].uploadKeys) >= maxListedUploads {
			return max(keys.GetUploadsPrefix(name, upload.Shard)+"~", info.Key), nil
		}
	}
	return "", nil
}

func (s shardMarkers) addKey(key string) reponame.Name {
	name, _ := keys.ParseRepository(key)
	listed := s.byName[name]
	listed.digest += xxhash.Sum64String(key)
	if strings.HasPrefix(key, keys.UploadsRoot) {
		listed.uploadKeys = append(listed.uploadKeys, key)
	} else if slot, _ := keys.ParseHeadKey(key); slot == 0 {
		listed.isEmptied = true
	}
	s.byName[name] = listed
	return name
}

// getMarkers returns the markers of name. Its sharded uploads sort after the keys of every
// longer name that starts with it, so they lie outside a range that ends at such a name.
func (s shardMarkers) getMarkers(name reponame.Name) markers {
	listed := s.byName[name]
	listed.isIncomplete = len(listed.uploadKeys) >= maxListedUploads || strings.HasPrefix(string(s.names.Last), string(name))
	return listed
}

// hasPendingUpload reports whether a slot after state may accept an operation without a change of the markers.
func (m markers) hasPendingUpload(state *repostate.State) bool {
	isProtected := repostate.NewKeySet(state.ListLiveAndPinnedPacks())
	return m.isIncomplete || slices.ContainsFunc(m.uploadKeys, func(key string) bool {
		upload, _ := keys.ParseUploadKey(key)
		if upload.HasPack { // It may be uploaded again after its window.
			return upload.Base >= state.Floor && !isProtected[key]
		}
		return state.NeedsDecision(repostate.UploadWindow{ID: repostate.UploadID(upload.Hash[:]), Expiry: upload.Expiry})
	})
}

func hasHeadMarker(ctx context.Context, source objstore.Store) (bool, error) {
	for info, err := range objstore.ListAll(ctx, source, objstore.ListQuery{Prefix: keys.HeadsRoot}) {
		if _, ok := keys.ParseHeadKey(info.Key); ok || err != nil {
			return ok, err
		}
	}
	return false, nil
}
