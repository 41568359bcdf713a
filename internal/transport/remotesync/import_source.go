package remotesync

import (
	"context"
	"io"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/transport/gitremote"
)

// ImportSource is a remote from which an import reads. It implements repoimport.RemoteSource.
type ImportSource struct {
	transfer      *transfer
	advertisement *gitremote.Advertisement
}

// NewImportSource sends no request. It uses the Repository, Grant, URL and Authorization of request.
func (s *Service) NewImportSource(request Request) (*ImportSource, error) {
	request.Refspecs = []string{"refs/*"}
	t, err := s.newTransfer(request)
	return &ImportSource{transfer: t}, err
}

// ListRefs returns the current refs of the remote, and its default branch or "".
func (s *ImportSource) ListRefs(ctx context.Context) (_ object.Format, refs map[string]object.ID, defaultBranch string, err error) {
	state, err := s.transfer.Repository.Log.ReadState(ctx, repolog.Loaded)
	if err != nil {
		return 0, nil, "", err
	}
	s.transfer.Precondition = commit.AtSlot(state.Slot)
	if s.advertisement, err = s.transfer.readRemoteRefs(ctx, gitremote.UploadPack, s.transfer.listPatterns(true)); err != nil {
		return 0, nil, "", err
	}
	defer s.advertisement.Release() // A command has no memory budget.
	if s.advertisement.IsShallow {
		return 0, nil, "", errShallowRemote
	}
	refs = map[string]object.ID{}
	for name, ref := range s.advertisement.Refs {
		refs[name] = ref.ID
	}
	return s.advertisement.Format, refs, s.advertisement.DefaultBranch, nil
}

// WritePack writes a pack that completes the history of wants, which ListRefs has returned, for a repository that has that of haves.
func (s *ImportSource) WritePack(ctx context.Context, wants, haves []object.ID, output io.Writer) error {
	repo := s.transfer.Repository
	state := repo.Log.NewCursor().State
	common, err := history{repo, state}.findCommonCommits(ctx, s.transfer.remote, s.advertisement, []object.ID{state.GetHeadID()})
	if err != nil {
		return err
	}
	input, err := s.transfer.remote.OpenPack(ctx, s.advertisement, object.SortIDs(slices.Clone(wants)), object.SortIDs(slices.Concat(haves, common)))
	if err != nil {
		return err
	}
	defer input.Close()
	_, err = io.Copy(output, input)
	return err
}

// FetchLFSObjects is an ingest.LFSFetcher.
func (s *ImportSource) FetchLFSObjects(ctx context.Context, sizeByOID map[string]int64) error {
	return s.transfer.newLFSDownloader(s.transfer.remote.PlanLFSDownloads)(ctx, sizeByOID)
}
