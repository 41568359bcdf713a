package backup_test

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/backup/capture"
	"github.com/veltrane/packlog/internal/maintenance/repair"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func TestSnapshotLacksTheActorThatAnErasureHasRemovedFromAPin(t *testing.T) {
	const actor = "erased-actor"
	for _, laterPushCount := range []int{0, 2} {
		for _, snapshotTime := range []string{"before", "during", "before and during"} {
			t.Run(fmt.Sprintf("%d later pushes, %s", laterPushCount, snapshotTime), func(t *testing.T) {
				runWithFixture(t, func(t *testing.T, f *fixture) {
					f.pushBranch(project, "main")
					f.addLFSObject(project, "content")
					pinSlot := f.Submit(project, repostate.Operation{Actor: actor, AddPin: &repostate.AddPin{Holder: fork}}).Slot
					for index := range laterPushCount {
						f.pushBranch(project, fmt.Sprint("later", index))
					}
					if snapshotTime != "during" {
						f.createSnapshot()
					}
					store := objstore.Intercept(f.source, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
						if request.Kind == objstore.KindPut && request.Key == keys.GetSlotKey(project, pinSlot) && snapshotTime != "before" {
							f.createSnapshot()
						}
						return send(ctx)
					})
					logs := repolog.NewClient(store, repolog.Options{})
					defer logs.Close()
					require.NoError(t, repair.RemovePinActors(t.Context(), store, logs, project, []uint64{pinSlot}))

					_, err := f.tryCreate(f.source, func(options *capture.Options) { options.Source.Endpoint = "https://alias" })
					require.NoError(t, err)
					hasActor := func(slot []byte) bool { return bytes.Contains(slot, []byte(actor)) }
					require.False(t, slices.ContainsFunc(readSlots(t, f.restoreSnapshot(0), project), hasActor))
					f.requireCurrentSnapshot()
				})
			})
		}
	}
}
