package httpserver_test

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/git/pktline"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/transport/api"
)

// orderMargin is the age from which the store's clock proves that a slot precedes a request.
const orderMargin = 2 * time.Second

type encodedWrite struct{ method, path, body string }

func encodeCall(path, body string) encodedWrite {
	return encodedWrite{http.MethodPost, api.BasePath + "/repositories" + path, body}
}

// encodeMainPush creates branchCount branches whose names start with prefix, and then updates main.
func encodeMainPush(name string, from, to maintenancetest.Commit, prefix string, branchCount int) encodedWrite {
	var commands []byte
	capabilities := "\x00report-status agent=git/2.47.0"
	for index := range branchCount {
		commands = pktline.AppendLine(commands, fmt.Sprintf("%040d %s refs/heads/%s%d", 0, baseCommit.ID, prefix, index), capabilities)
		capabilities = ""
	}
	commands = pktline.AppendLine(commands, from.ID.String(), " ", to.ID.String(), " refs/heads/main", capabilities)
	return encodedWrite{http.MethodPost, "/acme/" + name + "/git-receive-pack", string(commands) + pktline.FlushPacket + string(to.Pack)}
}

// pauseScenario holds the writes of another instance before and during a pause, and the write that waits at the paused one.
type pauseScenario struct {
	before, during []encodedWrite
	waiting        encodedWrite
	isApplied      bool
	// hasKeys gives each write its own idempotency key, as HAProxy does.
	hasKeys          bool
	delayBeforePause time.Duration
	// isConnectedLast means that the connection of the waiting write was established after the other writes.
	isConnectedLast bool
}

func (s pauseScenario) sendWaitingWrite(t *testing.T) (isApplied bool) {
	store := objstore.NewMemory()
	paused, other := maintenancetest.StartInstance(t, store), maintenancetest.StartInstance(t, store)
	paused.Push("acme/app", "main", maintenancetest.Commit{}, baseCommit)
	paused.Node.Clock.AddSample(time.Now().Truncate(time.Second), time.Now())
	var pausedAt time.Time
	sendWrites := func(instance *maintenancetest.Instance, writes ...encodedWrite) bool {
		for _, write := range writes {
			request, response := httptest.NewRequestWithContext(t.Context(), write.method, write.path, strings.NewReader(write.body)), httptest.NewRecorder()
			request.Header.Set("Content-Type", "application/x-git-receive-pack-request")
			if s.hasKeys {
				request.Header.Set("Idempotency-Key", fmt.Sprintf("key-%d", time.Now().UnixNano()))
			}
			newAnonymousServer(t, instance.Node).ServeAfterPause(fullDuplexRecorder{response}, request, commit.Precondition{PausedAt: pausedAt})
			isSuccess := response.Code < 300 && (strings.HasPrefix(write.path, api.BasePath) || strings.Contains(response.Body.String(), "ok refs/heads/main"))
			if !isSuccess {
				t.Logf("%s: %d %s", write.path, response.Code, response.Body)
				return false
			}
			time.Sleep(time.Second)
		}
		return true
	}
	time.Sleep(orderMargin)
	require.True(t, sendWrites(other, s.before...))
	time.Sleep(s.delayBeforePause)
	earliestArrival := time.Now()
	time.Sleep(time.Second)
	require.True(t, sendWrites(other, s.during...))
	if s.isConnectedLast {
		time.Sleep(orderMargin - time.Second) // The last write has taken the rest.
		earliestArrival = time.Now()
	}
	time.Sleep(10 * time.Second)
	pausedAt = earliestArrival
	return sendWrites(paused, s.waiting)
}

func TestWriteAtAPausedInstanceAppliesUnlessItUndoesARollback(t *testing.T) {
	type writes = []encodedWrite
	advance, rewind := encodeMainPush("app", baseCommit, nextCommit, "", 0), encodeMainPush("app", nextCommit, baseCommit, "", 0)
	renamedAdvance, renamedRewind := encodeMainPush("new", baseCommit, nextCommit, "", 0), encodeMainPush("new", nextCommit, baseCommit, "", 0)
	largeAdvance := encodeMainPush("app", baseCommit, nextCommit, "a", 20)
	rename, renameBack := encodeCall("/acme/app/rename", `{"name":"acme/new"}`), encodeCall("/acme/new/rename", `{"name":"acme/app"}`)
	creation, restoration := encodeCall("", `{"name":"acme/app"}`), encodeCall("/acme/app/restore", "{}")
	deletion := encodedWrite{http.MethodDelete, creation.path + "/acme/app", ""}
	for name, scenario := range map[string]pauseScenario{
		"push, rename before the pause": {before: writes{rename}, during: writes{renamedAdvance, renamedRewind}, waiting: advance},
		"push, rename during the pause": {during: writes{advance, rewind, rename}, waiting: advance},
		"push, repetition of many refs": {during: writes{largeAdvance, rewind}, waiting: advance},
		"push of many refs":             {during: writes{advance, rewind}, waiting: encodeMainPush("app", baseCommit, nextCommit, "b", 20)},
		"deletion of a reused name":     {during: writes{deletion, creation}, waiting: deletion},
		"keyed deletion":                {during: writes{deletion, creation}, waiting: deletion, hasKeys: true},
		"keyed rename":                  {during: writes{rename, renameBack}, waiting: rename, hasKeys: true},
		"reverted rename":               {during: writes{rename, renameBack}, waiting: rename},
		"reverted restoration":          {before: writes{deletion}, during: writes{restoration, deletion}, waiting: restoration},
		"reverted creation":             {before: writes{deletion}, during: writes{creation, deletion}, waiting: creation},
		"first push to the old name":    {before: writes{rename}, waiting: advance, isApplied: true},
		"first push of many refs":       {waiting: largeAdvance, isApplied: true},
		"first restoration":             {during: writes{deletion}, waiting: restoration, isApplied: true},
		"first deletion":                {before: writes{deletion}, during: writes{creation}, waiting: deletion, isApplied: true, delayBeforePause: 3 * time.Minute},
		"first rename to a former name": {during: writes{rename}, waiting: renameBack, isApplied: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { require.Equal(t, scenario.isApplied, scenario.sendWaitingWrite(t)) })
		})
	}
}

// The first copy applies before the pause, and only its retry waits.
func TestRetryAtAPausedInstanceDoesNotApplyTwice(t *testing.T) {
	type writes = []encodedWrite
	creation, restoration := encodeCall("", `{"name":"acme/app"}`), encodeCall("/acme/app/restore", "{}")
	deletion := encodedWrite{http.MethodDelete, creation.path + "/acme/app", ""}
	fork, rename := encodeCall("/acme/app/fork", `{"name":"acme/new"}`), encodeCall("/acme/app/rename", `{"name":"acme/new"}`)
	for name, retry := range map[string]pauseScenario{
		"restoration": {before: writes{deletion, restoration}, during: writes{deletion}, waiting: restoration},
		"creation":    {before: writes{deletion, creation}, during: writes{deletion}, waiting: creation},
		"deletion":    {before: writes{deletion}, during: writes{creation}, waiting: deletion},
		"fork":        {before: writes{fork}, during: writes{{http.MethodDelete, creation.path + "/acme/new", ""}}, waiting: fork},
		"rename":      {before: writes{rename}, during: writes{encodeCall("/acme/new/rename", `{"name":"acme/app"}`)}, waiting: rename},
	} {
		keyed, unrelated, deliberate := retry, retry, retry
		keyed.hasKeys, unrelated.delayBeforePause, deliberate.isConnectedLast = true, 3*time.Minute, true
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { require.False(t, retry.sendWaitingWrite(t)) })
			synctest.Test(t, func(t *testing.T) { require.False(t, keyed.sendWaitingWrite(t)) })
			synctest.Test(t, func(t *testing.T) { require.True(t, unrelated.sendWaitingWrite(t)) })
			synctest.Test(t, func(t *testing.T) { require.True(t, deliberate.sendWaitingWrite(t)) })
		})
	}
}

// Its connection precedes the pause, so it equals the retry of the first deletion. See journal/bugs/paused-retry-applies-twice.md.
func TestDeliberateSecondDeletionAtAPausedInstanceIsApplied(t *testing.T) {
	creation := encodeCall("", `{"name":"acme/app"}`)
	deletion := encodedWrite{http.MethodDelete, creation.path + "/acme/app", ""}
	scenario := pauseScenario{before: []encodedWrite{deletion}, during: []encodedWrite{creation}, waiting: deletion}
	var violation error
	synctest.Test(t, func(t *testing.T) {
		if !scenario.sendWaitingWrite(t) {
			violation = errors.New("the deletion was refused")
		}
	})
	knownbug.ExpectFailure(t, violation, "was refused")
}

func TestPushAtAPausedInstanceIgnoresAnEarlierRollbackOfAnotherRef(t *testing.T) {
	command := pktline.AppendLine(nil, fmt.Sprintf("%s %040d refs/heads/a0\x00report-status", baseCommit.ID, 0))
	command = pktline.AppendLine(command, baseCommit.ID.String(), " ", baseCommit.ID.String(), " refs/heads/main")
	noChange := encodeMainPush("app", baseCommit, baseCommit, "", 0)
	deletion := encodedWrite{http.MethodPost, noChange.path, string(command) + pktline.FlushPacket + string(baseCommit.Pack)}
	scenario := pauseScenario{ // Each write takes a second.
		before:  append([]encodedWrite{encodeMainPush("app", baseCommit, baseCommit, "a", 1), deletion}, slices.Repeat([]encodedWrite{noChange}, 20)...),
		during:  []encodedWrite{encodeMainPush("app", baseCommit, nextCommit, "", 0)},
		waiting: encodeMainPush("app", nextCommit, baseCommit, "a", 1),
	}
	synctest.Test(t, func(t *testing.T) { require.True(t, scenario.sendWaitingWrite(t)) })
}

// The waiting push creates one branch at a stored commit, and one at a commit that only its own pack holds.
func TestPushAtAPausedInstanceFailsOnlyForTheRefWithAStoredCommit(t *testing.T) {
	encodePush := func(pack []byte, commands ...string) encodedWrite {
		commands = append(commands, fmt.Sprintf("%s %[1]s refs/heads/main", baseCommit.ID))
		encoded := pktline.AppendLine(nil, commands[0], "\x00report-status")
		for _, command := range commands[1:] {
			encoded = pktline.AppendLine(encoded, command)
		}
		return encodedWrite{http.MethodPost, "/acme/app/git-receive-pack", string(encoded) + pktline.FlushPacket + string(pack)}
	}
	stored, absent := fmt.Sprintf("%040d %s refs/heads/stored", 0, baseCommit.ID), fmt.Sprintf("%040d %s refs/heads/absent", 0, nextCommit.ID)
	for _, waiting := range []encodedWrite{encodePush(nextCommit.Pack, stored, absent), encodePush(nextCommit.Pack, absent, stored)} {
		for _, branch := range []string{"stored", "absent"} {
			scenario := pauseScenario{waiting: waiting, during: []encodedWrite{
				encodePush(baseCommit.Pack, fmt.Sprintf("%040d %s refs/heads/%s", 0, baseCommit.ID, branch)),
				encodePush(baseCommit.Pack, fmt.Sprintf("%s %040d refs/heads/%s", baseCommit.ID, 0, branch)),
			}}
			t.Run(branch, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) { require.Equal(t, branch == "absent", scenario.sendWaitingWrite(t)) })
			})
		}
	}
}
