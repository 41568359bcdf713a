package ingest

import (
	"context"
	"fmt"
	"maps"
	"path"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
)

// checkBlobSizes applies the limits of the credential and of the server to the blobs that the repository lacks.
func (p *pendingPush) checkBlobSizes(ctx context.Context) error {
	var oversized []object.ID
	policy, serverLimit := &p.request.Policy, p.options.Limits.MaxObjectSize
	for _, entry := range p.received.getEntries() {
		if entry.Type == object.TypeBlob && (entry.Size > serverLimit || policy.CheckBlobSize("", entry.Size) != nil) {
			oversized = append(oversized, entry.ID)
		}
	}
	oversized, err := p.basis.selectNewObjects(ctx, oversized)
	if err != nil || len(oversized) == 0 {
		return err
	}
	search := blobSearch{objectReader: p.newObjectReader(), blob: oversized[0], isVisited: map[object.ID]bool{}}
	description, size := search.describeBlob(ctx), p.received.Entries[search.entryIndexes[search.blob]].Size
	if err := policy.CheckBlobSize(description, size); err != nil {
		return newLimitRejection("", err)
	}
	return &PackError{fmt.Errorf("%w: %s has %d bytes", &pack.LimitError{Name: pack.LimitObjectSize, Limit: serverLimit}, description, size)}
}

// blobSearch finds a path of a new blob. Only a received tree can name one.
type blobSearch struct {
	*objectReader
	blob      object.ID
	isVisited map[object.ID]bool
}

// describeBlob omits the path if no readable commit of the push has the blob.
func (s *blobSearch) describeBlob(ctx context.Context) string {
	for _, commit := range slices.SortedFunc(maps.Keys(s.graph.parents), object.ID.Compare) {
		if root, err := s.readRootTreeID(ctx, commit); err == nil {
			if found := s.findPath(ctx, root, object.MaxTreeDepth); found != "" {
				return fmt.Sprintf("blob %s at %.1000q", s.blob, found)
			}
		}
	}
	return "blob " + s.blob.String()
}

// findPath returns the path of the blob in tree, or "".
func (s *blobSearch) findPath(ctx context.Context, tree object.ID, remainingDepth int) string {
	if remainingDepth == 0 {
		return ""
	}
	_, content, err := s.readObject(ctx, tree)
	var subtrees []object.TreeEntry
	for scanner := object.NewTreeScanner(s.request.Format, content); err == nil && scanner.Scan(); {
		entry := scanner.Entry
		if entry.ID == s.blob {
			return string(entry.Name)
		}
		if entry.Mode.GetType() == object.TypeTree && s.isReceived(entry.ID) && !s.isVisited[entry.ID] {
			entry.Name = slices.Clone(entry.Name) // The recursion must not retain content.
			s.isVisited[entry.ID], subtrees = true, append(subtrees, entry)
		}
	}
	for _, entry := range subtrees {
		if found := s.findPath(ctx, entry.ID, remainingDepth-1); found != "" {
			return path.Join(string(entry.Name), found)
		}
	}
	return ""
}
