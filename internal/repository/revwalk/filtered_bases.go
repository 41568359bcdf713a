package revwalk

import (
	"context"
	"maps"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb/reach"
)

// mayOmitDeltaBases reports whether the client may lack an object of its commits, because of
// its type or size, and the response may have another one of that type.
func (q *Query) mayOmitDeltaBases() bool {
	return q.Filter.blobSizeLimit > 0 || q.Filter.omittedTypes != 0 && (!q.Filter.OmitsOnlyAllBlobs() || len(q.Wants.Blobs) > 0)
}

// removeOmittedBases returns the members of bases that the filter keeps. candidates holds the objects of the response.
func (s objectSelector) removeOmittedBases(ctx context.Context, query *Query, history *missingHistory, candidates, bases *reach.Set) (_ *reach.Set, err error) {
	if !query.mayOmitDeltaBases() {
		return bases, nil
	}
	if query.Filter.treeDepthLimit == 0 && bases.Len() > minSearchedObjectCount+searchedObjectRatio*candidates.Len() { // The filter would read a row for each object of the history.
		if bases, err = s.findClientObjects(ctx, query, history, candidates, false); err != nil {
			return nil, err
		}
	}
	return bases, bases.Filter(ctx, query.Filter.keepsObject)
}

// removeOmittedVersions clears the values of clientVersions that the filter omits.
func (s objectSelector) removeOmittedVersions(ctx context.Context, query *Query, clientVersions map[object.ID]object.ID) error {
	if !query.mayOmitDeltaBases() {
		return nil
	}
	versions := object.SortIDs(slices.DeleteFunc(slices.Collect(maps.Values(clientVersions)), object.ID.IsZero))
	infos, err := s.objects.Lookup(ctx, versions)
	if err != nil {
		return err
	}
	for id, version := range clientVersions {
		if index, isFound := slices.BinarySearchFunc(versions, version, object.ID.Compare); isFound && !query.Filter.keepsObject(infos[index]) {
			clientVersions[id] = object.ID{}
		}
	}
	return nil
}
