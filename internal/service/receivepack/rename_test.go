package receivepack_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/pktline"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/service/receivepack"
)

const oldName, newName reponame.Name = "team/old", "team/new"

var (
	initialCommit = maintenancetest.NewCommit("initial")
	pushedCommit  = maintenancetest.NewCommit("pushed", initialCommit)
)

// pushToOldName moves main from initialCommit to pushedCommit, and returns the response.
func pushToOldName(t *testing.T, instance *maintenancetest.Instance, idempotencyKey string, bodyPrefixes ...io.Reader) string {
	return sendPush(t, instance, oldName, idempotencyKey, pushedCommit.Pack, bodyPrefixes...)
}

func sendPush(t *testing.T, instance *maintenancetest.Instance, name reponame.Name, idempotencyKey string, packData []byte, bodyPrefixes ...io.Reader) string {
	return sendPushAs(t, instance, name, receivepack.Pusher{IdempotencyKey: idempotencyKey, OpenRenameTarget: instance.Open}, packData, bodyPrefixes...)
}

func sendPushAs(t *testing.T, instance *maintenancetest.Instance, name reponame.Name, pusher receivepack.Pusher, packData []byte, bodyPrefixes ...io.Reader) string {
	body := pktline.AppendLine(nil, fmt.Sprintf("%s %s refs/heads/main\x00 report-status side-band-64k agent=git/2.39.5", initialCommit.ID, pushedCommit.ID))
	body = append(append(body, pktline.FlushPacket...), packData...)
	var response strings.Builder
	_ = instance.Node.ReceivePack.ServeStateless(t.Context(), instance.Open(name), pusher, io.MultiReader(append(bodyPrefixes, bytes.NewReader(body))...), &response) // The response has the error.
	return response.String()
}

func renameOldName(t *testing.T, instance *maintenancetest.Instance) {
	_, err := instance.Node.Admin.Rename(t.Context(), "admin", oldName, newName)
	require.NoError(t, err)
}

// runWithCachedOldName gives test an instance that has cached oldName, and another one.
func runWithCachedOldName(t *testing.T, test func(t *testing.T, cached, other *maintenancetest.Instance)) {
	synctest.Test(t, func(t *testing.T) {
		store := objstore.NewMemory()
		cached := maintenancetest.StartInstance(t, store)
		cached.Push(oldName, "main", maintenancetest.Commit{}, initialCommit)
		time.Sleep(time.Minute)
		test(t, cached, maintenancetest.StartInstance(t, store))
	})
}

// stallPushToOldName runs pushToOldName, and runs interleave while its first write is stalled.
func stallPushToOldName(t *testing.T, instance *maintenancetest.Instance, idempotencyKey string, interleave func()) string {
	pause, response := instance.PauseBefore(func(request objstore.Request) bool { return request.Kind == objstore.KindPut }), make(chan string)
	go func() { response <- pushToOldName(t, instance, idempotencyKey) }()
	<-pause.Reached
	interleave()
	pause.Resume()
	return <-response
}

func TestPushFollowsARenameThatPrecedesIt(t *testing.T) {
	for _, idempotencyKey := range []string{"", "key"} {
		runWithCachedOldName(t, func(t *testing.T, cached, other *maintenancetest.Instance) {
			renameOldName(t, other)
			require.Contains(t, pushToOldName(t, cached, idempotencyKey), "ok refs/heads/main")
			require.Equal(t, pushedCommit.ID, other.Sync(newName).GetHeadID())
		})
	}
}

func TestStalledPushDoesNotFollowALaterRename(t *testing.T) {
	for idempotencyKey, expectedText := range map[string]string{"": "ng refs/heads/main", "key": "unknown, because the repository was renamed"} {
		runWithCachedOldName(t, func(t *testing.T, cached, other *maintenancetest.Instance) {
			response := stallPushToOldName(t, cached, idempotencyKey, func() {
				other.Push(oldName, "main", initialCommit, pushedCommit)
				other.Push(oldName, "main", pushedCommit, initialCommit)
				renameOldName(t, other)
			})
			require.Equal(t, initialCommit.ID, other.Sync(newName).GetHeadID())
			require.Contains(t, response, expectedText)
		})
	}
}

func TestPushThatFollowsARenameKeepsThePreconditionsOfItsArrival(t *testing.T) {
	runWithCachedOldName(t, func(t *testing.T, cached, other *maintenancetest.Instance) {
		renameOldName(t, cached)
		time.Sleep(time.Minute)
		delayed := maintenancetest.StartInstance(t, objstore.Intercept(other.Recorder, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
			if request.Kind == objstore.KindPut {
				time.Sleep(time.Minute)
			}
			return send(ctx)
		}))
		response := make(chan string)
		go func() { response <- pushToOldName(t, delayed, "key") }()
		time.Sleep(10 * time.Second)
		other.Push(newName, "main", initialCommit, pushedCommit)
		other.Push(newName, "main", pushedCommit, initialCommit)
		require.Contains(t, <-response, "could undo a change")
		require.Equal(t, initialCommit.ID, other.Sync(newName).GetHeadID())
	})
}

func TestPushWithAStalledBodyFollowsARenameWithThePreconditionsOfItsArrival(t *testing.T) {
	for name, test := range map[string]struct{ isRenameLate, isRolledBack bool }{
		"no change": {}, "rollback under the new name": {isRolledBack: true}, "rollback before the rename": {isRenameLate: true, isRolledBack: true},
	} {
		runWithCachedOldName(t, func(t *testing.T, cached, other *maintenancetest.Instance) {
			currentName, expectedID := oldName, pushedCommit.ID
			if !test.isRenameLate {
				renameOldName(t, other)
				currentName = newName
			}
			stalledPrefix, prefixWriter := io.Pipe()
			response := make(chan string)
			go func() { response <- pushToOldName(t, cached, "", stalledPrefix) }()
			time.Sleep(3 * time.Second)
			if test.isRolledBack {
				other.Push(currentName, "main", initialCommit, pushedCommit)
				other.Push(currentName, "main", pushedCommit, initialCommit)
				expectedID = initialCommit.ID
			}
			if test.isRenameLate {
				renameOldName(t, other)
			}
			require.NoError(t, prefixWriter.Close())
			<-response
			require.Equal(t, expectedID, other.Sync(newName).GetHeadID(), name)
		})
	}
}

func TestPushOfAnotherAgentToAnOldNameIsRejected(t *testing.T) {
	runWithCachedOldName(t, func(t *testing.T, cached, _ *maintenancetest.Instance) {
		renameOldName(t, cached)
		old := server{repo: cached.Open(oldName), service: cached.Node.ReceivePack, pusher: receivepack.Pusher{OpenRenameTarget: cached.Open}}
		response, err := old.receiveRequest(t, encodeRequest(t, createPrefix+"refs/tags/a\x00 report-status agent=go-git/5.x", ""))
		require.NoError(t, err)
		require.Contains(t, response, "ng refs/tags/a repository was renamed to team/new")
	})
}

func TestPushFollowsARenameThatItsInstanceSawInProgress(t *testing.T) {
	for _, idempotencyKey := range []string{"", "key"} {
		runWithCachedOldName(t, func(t *testing.T, cached, other *maintenancetest.Instance) {
			slotWriteCount := 0
			pause := other.PauseBefore(func(request objstore.Request) bool {
				if request.Kind == objstore.KindCreate {
					slotWriteCount++
				}
				return slotWriteCount == 4 // The redirect follows the freeze, the pin and the creation.
			})
			go func() {
				<-pause.Reached
				cached.Sync(oldName)
				pause.Resume()
			}()
			renameOldName(t, other)
			require.True(t, cached.Open(oldName).Log.NewCursor().State.Exists())
			require.Contains(t, pushToOldName(t, cached, idempotencyKey), "ok refs/heads/main")
		})
	}
}
