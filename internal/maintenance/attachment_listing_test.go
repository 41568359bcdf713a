package maintenance_test

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/odb/attachment"
	"github.com/veltrane/packlog/internal/repository/odb/trailer"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// storeOldUpload stores an upload whose only slot was base+1. No pack has its content.
func (c *cluster) storeOldUpload(base uint64, index int) string {
	key := keys.Upload{Base: base, Expiry: base + 1, Hash: sha256.Sum256(fmt.Append(nil, index)), HasPack: true}.GetKey(project)
	require.NoError(c.t, c.store.Create(c.t.Context(), key, []byte("content")))
	return key
}

// addOwner adds a live pack that lists attachmentCount uploads of the preceding slot.
func (c *cluster) addOwner(attachmentCount int) (attachmentKeys []string) {
	state := c.Sync(project)
	var pointers []attachment.Pointer
	for index := range attachmentCount {
		attachmentKeys = append(attachmentKeys, c.storeOldUpload(state.Slot-1, index))
		pointers = append(pointers, attachment.Pointer{Attachment: attachment.Attachment{Key: attachmentKeys[index], Size: 1}})
	}
	indexed, err := pack.Index(c.t.Context(), strings.NewReader(string(maintenancetest.NewCommit(fmt.Sprint(state.Slot)).Pack)), pack.IndexOptions{})
	require.NoError(c.t, err)
	defer indexed.Spool.Close()
	graph := &trailer.GraphInput{IsMerge: true, Attachments: attachment.EncodeList(pointers)}
	owner, err := trailer.Write(c.t.Context(), indexed.Spool, trailer.Input{Pack: indexed.Spool.NewReader(), Entries: indexed.Entries, Graph: graph})
	require.NoError(c.t, err)
	operation := repostate.Operation{ValidatedAt: state.Slot, Push: &repostate.Push{Updates: []repostate.RefUpdate{{Name: fmt.Sprint("refs/tags/", state.Slot), New: baseCommit.ID}}}, Pack: owner}
	result, err := c.Open(project).Log.Submit(c.t.Context(), operation, indexed.Spool.NewReader())
	require.NoError(c.t, err)
	require.True(c.t, result.Verdict.IsAccepted())
	return attachmentKeys
}

func TestCollectionSamplesOldAttachmentsAndStillFindsALateUpload(t *testing.T) {
	t.Parallel()
	const pageCount = 64
	runOnCluster(t, func(t *testing.T, c *cluster) {
		c.RequireCollect(project, zeroGrace) // A repository without a segment is repacked at its next due marker.
		var attachmentKeys []string
		for range pageCount {
			attachmentKeys = append(attachmentKeys, c.addOwner(objstore.MaxPageKeys)...)
		}
		collect := func() (listCount int) {
			time.Sleep(maintenance.DefaultGrace + time.Minute)
			c.Submit(project, repostate.Operation{Fence: &repostate.Fence{}})
			c.Recorder.Reset()
			c.RequireCollect(project, defaultPolicy)
			return len(slices.DeleteFunc(c.Recorder.GetStats().Requests, func(request objstore.Request) bool {
				return request.Kind != objstore.KindList || !strings.HasPrefix(request.Key, keys.UploadsRoot)
			}))
		}
		collect()
		lateKey, minListCount, passCount := c.storeOldUpload(pageCount/8, -1), pageCount, 0
		for ; len(c.listKeys(lateKey)) > 0 || minListCount >= pageCount/4; passCount++ {
			require.Less(t, passCount, 500, "no pass has found the late upload, or each has listed at least %d pages", minListCount)
			minListCount = min(minListCount, collect())
		}
		isStored := make(map[string]bool)
		for _, key := range c.listKeys(keys.UploadsRoot) {
			isStored[key] = true
		}
		assert.False(t, slices.ContainsFunc(attachmentKeys, func(key string) bool { return !isStored[key] }))
	})
}
