package ingest_test

import (
	"bytes"
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack/packtest"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/ingest"
)

func TestAnnotatedTagNeedsTheCheckOfItsCommit(t *testing.T) {
	for checked, expected := range map[string]repostate.VerdictCode{"commit": repostate.Accepted, "tag": repostate.Accepted, "other": repostate.Protected} {
		synctest.Test(t, func(t *testing.T) {
			const name = "acme/app"
			instance, tip := maintenancetest.StartInstance(t, objstore.NewMemory()), maintenancetest.NewCommit("base")
			instance.Push(name, "main", maintenancetest.Commit{}, tip)
			rules := []repostate.RefRule{{Pattern: "refs/tags/*", RequiredChecks: []string{"ci"}}}
			instance.Submit(name, repostate.Operation{Configure: &repostate.Configure{RefRules: rules}})
			var builder packtest.Builder
			tag := fmt.Appendf(nil, "object %s\ntype commit\ntag v1\ntagger T <t@example.com> 1 +0000\n\nRelease\n", tip.ID)
			builder.AddObject(object.TypeTag, tag)
			ids := map[string]object.ID{"commit": tip.ID, "tag": object.SHA1.HashObject(object.TypeTag, tag), "other": tip.BlobID}
			check := repostate.RefUpdate{Name: fmt.Sprintf("refs/checks/%s/ci", ids[checked]), New: tip.ID}
			instance.Submit(name, repostate.Operation{Push: &repostate.Push{Updates: []repostate.RefUpdate{check}}})

			request := ingest.Request{Updates: []repostate.RefUpdate{{Name: "refs/tags/v1", New: ids["tag"]}}, Pack: bytes.NewReader(builder.BuildPack())}
			result, err := instance.Node.Ingester.Push(t.Context(), instance.Open(name), request)
			require.NoError(t, err)
			if assert.Equal(t, expected, result.Verdict.Code, checked) && expected == repostate.Protected {
				assert.Contains(t, result.Verdict.Message, tip.ID.String())
				assert.Zero(t, result.Slot, "the rejection needs no upload")
			}
		})
	}
}

func TestInstanceThatHasNotSeenTheRuleAcceptsTheTagOfACheckedCommit(t *testing.T) {
	for _, requestID := range []repostate.RequestID{0, 1} {
		for hasCheck, expected := range map[bool]repostate.VerdictCode{true: repostate.Accepted, false: repostate.Protected} {
			runWithStore(t, func(t *testing.T, store objstore.Store) {
				server, admin, base := startInstance(t, store, ingest.Options{}), startInstance(t, store, ingest.Options{}), newSnapshot("base")
				server.updateRef(mainBranch, zeroID, base[0].id, base...)
				admin.submitOperation(repostate.Operation{Configure: &repostate.Configure{RefRules: []repostate.RefRule{{Pattern: "refs/tags/*", RequiredChecks: []string{"ci"}}}}})
				if hasCheck {
					admin.updateRef(fmt.Sprintf("refs/checks/%s/ci", base[0].id), zeroID, base[0].id)
				}
				tag := newTag(base[0])
				request := newRequest(t, "refs/tags/v1", zeroID, tag.id, tag)
				request.RequestID = requestID
				if verdict := server.push(request).Verdict; assert.Equal(t, expected, verdict.Code) && !hasCheck {
					assert.Contains(t, verdict.Message, base[0].id.String())
				}
			})
		}
	}
}
