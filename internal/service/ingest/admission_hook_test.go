package ingest_test

import (
	"bytes"
	"context"
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack/packtest"
	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/node"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/process/admission/admissiontest"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/ingest"
)

const hookedRepository reponame.Name = "acme/app"

func startHookedInstance(t *testing.T, store objstore.Store, hook func(*repository.ProposedWrite) error) *maintenancetest.Instance {
	return maintenancetest.StartInstanceWithOptions(t, store, node.Options{Repositories: repository.Options{
		AdmissionHook: func(_ context.Context, _ reponame.Name, write *repository.ProposedWrite) error { return hook(write) },
	}})
}

// The first validation finds the blob in the repository, so the hook accepts the push without seeing it.
func TestHookSeesAnObjectThatWasRemovedDuringAdmission(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := objstore.NewMemory()
		operator, leaked := maintenancetest.StartInstance(t, store), maintenancetest.NewCommit("secret")
		operator.Push(hookedRepository, "main", maintenancetest.Commit{}, maintenancetest.NewCommit("first"))
		operator.Push(hookedRepository, "leak", maintenancetest.Commit{}, leaked)
		var hasSeenBlob []bool
		instance := startHookedInstance(t, store, func(write *repository.ProposedWrite) error {
			hasSeenBlob = append(hasSeenBlob, false)
			for _, added := range write.NewObjects {
				if write.Entries[added.EntryIndex].ID == leaked.BlobID {
					hasSeenBlob[len(hasSeenBlob)-1] = true
					return repository.AdmissionRefusalError("refused")
				}
			}
			operator.Push(hookedRepository, "leak", leaked, maintenancetest.Commit{})
			operator.RequireCollect(hookedRepository, maintenance.Policy{Exhaustive: true})
			require.False(t, operator.HasObject(hookedRepository, leaked.BlobID))
			return nil
		})
		result, err := instance.TryPush(t.Context(), hookedRepository, "again", maintenancetest.Commit{}, maintenancetest.NewCommitWithFiles(map[string]string{"other": "secret"}))
		require.NoError(t, err)
		require.Equal(t, repostate.Verdict{Code: repostate.Invalid, Message: "refused"}, result.Verdict)
		require.Equal(t, []bool{false, true}, hasSeenBlob)
		require.False(t, operator.HasObject(hookedRepository, leaked.BlobID))
	})
}

func TestHookGetsEveryPathOrThePushIsRejected(t *testing.T) {
	for depth, expectedPathCount := range map[int]int{10: 1 << 10, 40: 0} {
		synctest.Test(t, func(t *testing.T) {
			var builder packtest.Builder
			addObject := func(objectType object.Type, content []byte) object.ID {
				builder.AddObject(objectType, content)
				return object.SHA1.HashObject(objectType, content)
			}
			id, mode := addObject(object.TypeBlob, []byte("content")), object.ModeFile
			for range depth { // Each level doubles the paths.
				id, mode = addObject(object.TypeTree, object.EncodeTree([]object.TreeEntry{{Name: []byte("a"), Mode: mode, ID: id}, {Name: []byte("b"), Mode: mode, ID: id}})), object.ModeTree
			}
			signature := []byte("Test <test@example.com> 1700000000 +0000")
			tip := addObject(object.TypeCommit, object.EncodeCommit(object.Commit{Tree: id, Author: signature, Committer: signature}))
			paths := map[string]bool{}
			instance := startHookedInstance(t, objstore.NewMemory(), func(write *repository.ProposedWrite) error {
				for _, path := range write.NewObjects[0].Paths {
					paths[path] = true
				}
				return nil
			})
			ctx, _ := admissiontest.NewContext(t, admission.Memory, 64<<20)
			result, err := instance.Node.Ingester.Push(ctx, instance.Open(hookedRepository), ingest.Request{
				Updates: []repostate.RefUpdate{{Name: "refs/heads/main", New: tip}}, Pack: bytes.NewReader(builder.BuildPack()),
			})
			require.NoError(t, err)
			require.Len(t, paths, expectedPathCount)
			require.Equal(t, expectedPathCount > 0, result.Verdict.IsAccepted(), fmt.Sprint(result.Verdict))
		})
	}
}
