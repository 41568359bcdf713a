package repoadmin_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/ingest"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

func TestRefThatWasCreatedUnderAHigherNameLimitIsRestored(t *testing.T) {
	runWithSource(t, func(t *testing.T, _ objstore.Store, other instance) {
		branch := strings.Repeat("directory/", 120) + "topic"
		creation := ingest.Request{Updates: []repostate.RefUpdate{{Name: "refs/heads/" + branch, New: firstCommit.ID}}}
		created, err := ingest.NewService(ingest.Options{Limits: ingest.Limits{MaxRefNameLength: 4096}}).Push(t.Context(), other.Open(sourceName), creation)
		require.NoError(t, err)
		other.Push(sourceName, branch, firstCommit, noCommit)
		restoration, err := other.admin.RestoreRef(t.Context(), actor, sourceName, repoadmin.RestoreRefOptions{Ref: branch, Slot: created.Slot})
		require.NoError(t, err)
		require.Equal(t, firstCommit.ID.String(), restoration.New)
	})
}
