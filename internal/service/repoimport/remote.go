package repoimport

import (
	"context"
	"io"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
)

// RemoteSource is a repository on another server.
type RemoteSource interface {
	// ListRefs returns all refs, and the default branch or "".
	ListRefs(ctx context.Context) (_ object.Format, refs map[string]object.ID, defaultBranch string, _ error)
	// WritePack is Source.writePack for wants that ListRefs has returned. wants is not empty.
	WritePack(ctx context.Context, wants, haves []object.ID, output io.Writer) error
	// FetchLFSObjects is an ingest.LFSFetcher.
	FetchLFSObjects(ctx context.Context, sizeByOID map[string]int64) error
}

// OpenRemoteSource reads the refs of remote. Its history is imported in one batch.
func OpenRemoteSource(ctx context.Context, remote RemoteSource) (*Source, error) {
	format, refs, defaultBranch, err := remote.ListRefs(ctx)
	if err != nil {
		return nil, err
	}
	delete(refs, stashRef)
	source := &Source{format: format, refs: refs, hasAllRefs: true, fetchLFSObjects: remote.FetchLFSObjects}
	source.writePack = func(ctx context.Context, wants, haves []object.ID, output io.Writer) error {
		if len(wants) > 0 {
			return remote.WritePack(ctx, wants, haves, output)
		}
		writer, err := pack.NewWriter(output, format, 0)
		if err == nil {
			_, err = writer.WriteTrailer()
		}
		return err
	}
	if !refs[defaultBranch].IsZero() {
		source.headCandidates = []string{defaultBranch}
	}
	return source, source.renameOneLevelRefs()
}
