package repolog

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// restartScenario describes an announcement that precedes a possible restart of the store. A packSize of 0 selects a Git LFS object.
type restartScenario struct {
	packSize              int64
	isRepeated, isDamaged bool
}

func (s restartScenario) adoptUpload(t *testing.T) (err error) {
	synctest.Test(t, func(t *testing.T) {
		memory, combiner := newHistory(t, 2)
		storeUpload := func(operation *repostate.Operation, packSize int64, window uint64) listedUpload {
			operation.Position = new(combiner.getState().GetPosition())
			body := newUploadBody(objstore.NewBody(make([]byte, packSize)), combiner.client.encodeManifest(operation))
			hash, err := hashContent(body)
			require.NoError(t, err)
			upload := keys.Upload{Hash: hash, Base: 2, Expiry: 2 + window, HasPack: packSize > 0}
			listed := newListedUpload(upload.GetKeyWithManifest(testRepository, combiner.client.encodeInlineManifest(operation, upload.HasPack)), upload)
			listed.storedAt, listed.size = time.Now(), body.Size()
			require.NoError(t, memory.Put(t.Context(), listed.key, body))
			return listed
		}
		operation := &repostate.Operation{Pack: &repostate.Pack{Size: s.packSize}, Push: &repostate.Push{Updates: []repostate.RefUpdate{newBranchUpdate(3, object.ID{}, newID(3))}}}
		if s.packSize == 0 {
			operation = &repostate.Operation{AddLargeObjects: &repostate.AddLargeObjects{Objects: []repostate.LargeObject{{OID: "oid"}}}}
		}
		listed := storeUpload(operation, s.packSize, cooperativeWindow)
		if s.isDamaged {
			overwriteWithZeros(t, memory, listed.key)
		}
		if s.isRepeated {
			listed = storeUpload(listed.newProposal(operation).Operation, 0, 2*cooperativeWindow)
		}
		time.Sleep(2 * time.Second)
		combiner.recordPossibleRestart()
		_, err = combiner.adoptUpload(t.Context(), listed)
	})
	return err
}

func TestIntactUploadIsAdoptedAfterAFailedStoreRequest(t *testing.T) {
	for _, scenario := range []restartScenario{
		{packSize: 100_000}, {packSize: 100_000, isRepeated: true}, {packSize: 5 << 20, isRepeated: true}, {isRepeated: true},
	} {
		assert.NoError(t, scenario.adoptUpload(t), "%+v", scenario)
	}
}

func TestDamagedUploadIsNotAdoptedAfterAFailedStoreRequest(t *testing.T) {
	require.ErrorIs(t, restartScenario{packSize: 100_000, isDamaged: true}.adoptUpload(t), repostate.ErrDamaged)
	require.ErrorIs(t, restartScenario{packSize: 100_000, isDamaged: true, isRepeated: true}.adoptUpload(t), repostate.ErrDamaged)
	require.ErrorIs(t, restartScenario{packSize: 5 << 20, isDamaged: true}.adoptUpload(t), errForeignHistory)
}

func TestSecondAnnouncementOfALargeDamagedUploadIsNotAdopted(t *testing.T) {
	var violation error
	if (restartScenario{packSize: 5 << 20, isDamaged: true, isRepeated: true}).adoptUpload(t) == nil {
		violation = errors.New("the damaged upload was adopted")
	}
	knownbug.ExpectFailure(t, violation, "damaged upload was adopted")
}
