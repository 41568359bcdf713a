package logwriter

import (
	"context"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/commitpolicy"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// restartedLog is a Log that has every anchor, and the Guard of a store that has restarted after every upload.
type restartedLog struct {
	Log
	Guard
	slot uint64
}

func (l *restartedLog) WatchPosition() (Position, <-chan struct{}) {
	return Position{State: &repostate.State{Metadata: repostate.Metadata{Slot: l.slot}}, FirstAbsentSlot: 1}, nil
}

func (*restartedLog) LoadAnchor(slot uint64) (repostate.Position, error) {
	return repostate.Position{Slot: slot}, nil
}

func (*restartedLog) MayPrecedeRestart(time.Time, *repostate.Position) bool { return true }

func newTestWriter(store objstore.Store) *Writer {
	client := NewClient(store, Process{ReadRandom: func([]byte) {}, DrawRandom: rand.Uint64}, Options{
		Tuning: commitpolicy.NewDefaultTuning(), GetStartTime: func() time.Time { return time.Time{} },
	})
	return client.NewWriter("acme/app", store, &restartedLog{}, &restartedLog{})
}

// restartScenario describes an upload that precedes a possible restart of the store. A packSize of 0 selects a Git LFS object.
type restartScenario struct {
	packSize                             int64
	isRepeated, isDamaged, mayLoseWrites bool
	// slotsPerRead is the number of slots by which the log advances during each GET.
	slotsPerRead uint64
}

func (s restartScenario) adoptUpload(t *testing.T) (err error) {
	synctest.Test(t, func(t *testing.T) {
		memory := objstore.NewMemory()
		log := &restartedLog{}
		store := objstore.Intercept(memory, func(ctx context.Context, _ objstore.Request, send objstore.Sender) (objstore.Response, error) {
			log.slot += s.slotsPerRead
			return send(ctx)
		})
		combiner := newTestWriter(objstore.WithProfile(store, objstore.Profile{MayLoseWrites: s.mayLoseWrites}))
		combiner.log = log
		storeUpload := func(operation *repostate.Operation, packSize int64, window uint64) listedUpload {
			operation.Position = &repostate.Position{Slot: 2}
			body := newUploadBody(objstore.NewBody(make([]byte, packSize)), combiner.client.encodeManifest(operation))
			hash, err := hashContent(body)
			require.NoError(t, err)
			upload := keys.Upload{Hash: hash, Base: 2, Expiry: 2 + window, HasPack: packSize > 0}
			listed := newListedUpload(upload.GetKeyWithManifest(combiner.name, combiner.client.encodeInlineManifest(operation, upload.HasPack)), upload)
			listed.storedAt, listed.size = time.Now(), body.Size()
			require.NoError(t, memory.Put(t.Context(), listed.key, body))
			return listed
		}
		operation := &repostate.Operation{Pack: &repostate.Pack{Size: s.packSize}, Push: &repostate.Push{Updates: []repostate.RefUpdate{{Name: "refs/heads/topic", New: object.NewID([]byte("01234567890123456789"))}}}}
		if s.packSize == 0 {
			content := make([]byte, 2*maxVerifiedUploadSize)
			added := repostate.LFSObject{LFSPrefix: "lfs/", OID: fmt.Sprintf("%x", sha256.Sum256(content))}
			if s.isDamaged {
				content[len(content)-1]++
			}
			require.NoError(t, memory.Create(t.Context(), added.LFSPrefix+added.OID, content))
			operation = &repostate.Operation{AddLFSObjects: &repostate.AddLFSObjects{Objects: []repostate.LFSObject{added}}}
		}
		listed := storeUpload(operation, s.packSize, cooperativeWindow)
		if s.isDamaged {
			require.NoError(t, memory.Put(t.Context(), listed.key, objstore.NewBody(make([]byte, listed.size))))
		}
		if s.isRepeated {
			listed = storeUpload(listed.newProposal(operation).Operation, 0, 2*cooperativeWindow)
		}
		_, err = combiner.adoptUpload(t.Context(), listed)
	})
	return err
}

func TestIntactUploadIsAdoptedAfterAFailedStoreRequest(t *testing.T) {
	for _, scenario := range []restartScenario{
		{packSize: 100_000}, {packSize: 100_000, isRepeated: true}, {packSize: 5 << 20, isRepeated: true}, {isRepeated: true},
	} {
		for _, scenario.mayLoseWrites = range []bool{false, true} {
			assert.NoError(t, scenario.adoptUpload(t), "%+v", scenario)
		}
	}
}

func TestDamagedUploadIsNotAdoptedAfterAFailedStoreRequest(t *testing.T) {
	require.ErrorIs(t, restartScenario{packSize: 100_000, isDamaged: true}.adoptUpload(t), repostate.ErrDamaged)
	require.ErrorIs(t, restartScenario{packSize: 100_000, isDamaged: true, isRepeated: true}.adoptUpload(t), repostate.ErrDamaged)
	require.ErrorIs(t, restartScenario{packSize: 5 << 20, isDamaged: true}.adoptUpload(t), errForeignHistory)
}

func TestLargeFirstUploadIsVerifiedIfTheStoreMayLoseWrites(t *testing.T) {
	for _, packSize := range []int64{0, 5 << 20} {
		assert.NoError(t, restartScenario{packSize: packSize, mayLoseWrites: true}.adoptUpload(t))
		assert.ErrorIs(t, restartScenario{packSize: packSize, isDamaged: true, mayLoseWrites: true}.adoptUpload(t), repostate.ErrDamaged)
	}
}

// The first upload expires at slot 18, and the second at slot 34. A pack of 5 MiB takes 2 reads, and one of 33 MiB takes 9.
func TestSlowVerificationEndsWithTheWindow(t *testing.T) {
	for scenario, expected := range map[restartScenario]error{
		{packSize: 5 << 20, slotsPerRead: 17}:                   nil,
		{packSize: 5 << 20, slotsPerRead: 18}:                   errForeignHistory,
		{packSize: 33 << 20, slotsPerRead: 1}:                   nil,
		{packSize: 33 << 20, slotsPerRead: 2}:                   errForeignHistory,
		{packSize: 33 << 20, slotsPerRead: 4, isRepeated: true}: nil,
		{packSize: 5 << 20, slotsPerRead: 34, isRepeated: true}: errForeignHistory,
	} {
		scenario.mayLoseWrites = true
		assert.ErrorIs(t, scenario.adoptUpload(t), expected, "%+v", scenario)
	}
}

func TestSecondUploadOfALargeDamagedUploadIsNotAdopted(t *testing.T) {
	for _, packSize := range []int64{0, 5 << 20} {
		require.ErrorIs(t, restartScenario{packSize: packSize, isDamaged: true, isRepeated: true, mayLoseWrites: true}.adoptUpload(t), repostate.ErrDamaged)
	}
}
