package repolog

import (
	"bytes"
	"context"
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func TestPackThatARestartDamagedIsStoredAgainBeforeTheVerdict(t *testing.T) {
	for damage, damageContent := range map[string]func([]byte) []byte{
		"none":      func(content []byte) []byte { return content },
		"empty":     func([]byte) []byte { return nil },
		"zeroed":    func(content []byte) []byte { return make([]byte, len(content)) },
		"truncated": func(content []byte) []byte { return content[:len(content)-1] },
	} {
		for _, mode := range []string{"upload", "second upload", "durable"} {
			t.Run(fmt.Sprint(damage, " ", mode), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					putCount := submitAcrossPackDamage(t, mode, damageContent)
					assert.Equal(t, damage == "none", putCount == 1, "putCount: %d", putCount)
				})
			})
		}
	}
}

// submitAcrossPackDamage restarts the store at the slot write, asserts that the pack is intact after the verdict, and counts its PUTs.
func submitAcrossPackDamage(t *testing.T, mode string, damageContent func([]byte) []byte) (putCount int) {
	memory, other := newHistory(t, 1)
	pack := bytes.Repeat([]byte("pack"), 1<<20+1)
	var packKey string
	var expected []byte
	observed := objstore.Intercept(memory, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
		if request.Kind == objstore.KindPut && request.Size >= int64(len(pack)) {
			packKey = request.Key
			if putCount++; putCount == 1 && mode == "second upload" {
				upload, _ := keys.ParseUploadKey(packKey)
				createBranches(t, other, 2, int(upload.Expiry))
			}
		}
		return send(ctx)
	})
	log := openLog(t, newRestartingStore(observed, func(request objstore.Request) bool {
		return request.Kind == objstore.KindCreate && request.Key == keys.GetSlotKey(testRepository, other.Reader.GetState().Slot+1)
	}, func() {
		var err error
		expected, err = memory.Get(t.Context(), packKey, objstore.Range{})
		assert.NoError(t, err)
		assert.NoError(t, memory.Put(t.Context(), packKey, objstore.NewBody(damageContent(expected))))
	}), Options{})
	submitOperation := log.Submit
	if mode == "durable" {
		submitOperation = log.Writer.SubmitDurable
	}
	push := &repostate.Push{Updates: []repostate.RefUpdate{newBranchUpdate(1001, object.ID{}, newID(1001))}}
	result, err := submitOperation(t.Context(), repostate.Operation{Pack: &repostate.Pack{Size: int64(len(pack))}, Push: push}, objstore.NewBody(pack))
	require.NoError(t, err)
	require.True(t, result.Verdict.IsAccepted())
	require.Equal(t, mode == "upload", result.UploadKey == result.Pack.Key)
	actual, err := memory.Get(t.Context(), result.Pack.Key, objstore.Range{})
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual), "the stored pack is damaged")
	return putCount
}
