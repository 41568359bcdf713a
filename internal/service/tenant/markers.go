package tenant

import (
	"context"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// maxListedUploads is the count after which the listing skips a repository's uploads, of which it may have millions.
const maxListedUploads = objstore.MaxPageKeys

// markers describes the uploads and head markers of one repository. Its log is unchanged if
// it has the markers that it had before its state was read, and none was pending: see keys.HeadsRoot.
type markers struct {
	// digest is the sum of the hashes of the keys.
	digest  uint64
	uploads []repostate.UploadWindow
}

// hasPendingUpload reports whether a slot may follow state without a change of the markers.
func (m markers) hasPendingUpload(state *repostate.State) bool {
	return len(m.uploads) >= maxListedUploads || slices.ContainsFunc(m.uploads, state.NeedsDecision)
}

type markersByName map[reponame.Name]markers

// listMarkers lists the uploads before the head markers, since collection replaces the former with the latter.
func listMarkers(ctx context.Context, store objstore.Store, namespace string) (_ markersByName, err error) {
	listed := markersByName{}
	for query := (objstore.ListQuery{Prefix: keys.UploadsRoot + namespace + "/"}); ; {
		if query.StartAfter, err = listed.addKeys(ctx, store, query); err != nil {
			return nil, err
		} else if query.StartAfter == "" {
			break
		}
	}
	_, err = listed.addKeys(ctx, store, objstore.ListQuery{Prefix: keys.HeadsRoot + namespace + "/"})
	return listed, err
}

// addKeys returns the key after which to continue if it has skipped uploads, and "" at the end of query.
func (m markersByName) addKeys(ctx context.Context, store objstore.Store, query objstore.ListQuery) (startAfter string, _ error) {
	for info, err := range objstore.ListAll(ctx, store, query) {
		if err != nil {
			return "", err
		}
		name, _ := keys.ParseRepository(info.Key)
		upload, isUpload := keys.ParseUploadKey(info.Key)
		listed := m[name]
		if listed.digest += xxhash.Sum64String(info.Key); isUpload {
			listed.uploads = append(listed.uploads, repostate.UploadWindow{ID: repostate.UploadID(upload.Hash[:]), Expiry: upload.Expiry})
		}
		if m[name] = listed; isUpload && len(listed.uploads) >= maxListedUploads {
			return max(keys.GetUploadsPrefix(name, upload.Shard)+"~", info.Key), nil
		}
	}
	return "", nil
}
