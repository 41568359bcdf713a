package maintenancetest

import (
	"context"
	"fmt"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/maintenance/repack"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/protection"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// AttachEveryBlob makes a pack merge leave every whole blob in its upload.
var AttachEveryBlob = job.AttachmentPolicy{Detachment: repack.Detachment{MinBlobBytes: 1}}

// TryMergeWithAttachments runs the merges that are due in a repository with AttachEveryBlob.
func (i *Instance) TryMergeWithAttachments(ctx context.Context, name reponame.Name) error {
	maintainer := maintenance.New(maintenance.Options{Store: i.Recorder, OpenRepository: i.Open, ThreadCount: 1, Attachments: AttachEveryBlob})
	defer maintainer.Close()
	return maintainer.Compact(ctx, name)
}

// PushMergeGroup creates enough branches for a pack merge, named label-0 and so on. Each has one commit, whose file starts with that name.
func (i *Instance) PushMergeGroup(name reponame.Name, label string) (commits []Commit) {
	for index := range repository.MergeFanIn {
		branch := fmt.Sprint(label, "-", index)
		commits = append(commits, NewCommit(branch+strings.Repeat("\n", 10)))
		i.Push(name, branch, Commit{}, commits[index])
	}
	return commits
}

// PushAttachments is PushMergeGroup, and merges the packs. It requires that the repository then has attachments.
func (i *Instance) PushAttachments(name reponame.Name, label string) []Commit {
	commits := i.PushMergeGroup(name, label)
	require.NoError(i.t, i.TryMergeWithAttachments(i.t.Context(), name))
	require.NotEmpty(i.t, i.ListAttachmentKeys(name))
	return commits
}

// ListAttachmentKeys returns the attachments of the live packs of a repository.
func (i *Instance) ListAttachmentKeys(name reponame.Name) (storeKeys []string) {
	files, lostLists, err := protection.ListAttachments(i.t.Context(), i.Recorder, i.SyncExpanded(name).Packs)
	require.NoError(i.t, err)
	require.Empty(i.t, lostLists)
	for _, file := range files {
		storeKeys = append(storeKeys, file.Key)
	}
	return storeKeys
}
