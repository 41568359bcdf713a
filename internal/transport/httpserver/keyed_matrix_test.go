package httpserver_test

import (
	"fmt"
	"maps"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/repository/logevent"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/repoadmin"
	"github.com/veltrane/packlog/internal/service/writelimit"
	"github.com/veltrane/packlog/internal/transport/api"
	"github.com/veltrane/packlog/internal/transport/auth"
)

const keyedTarget, keyedAlias reponame.Name = "acme/new", "acme/moved"

var (
	acceptanceSyntax = regexp.MustCompile(`^20[01]$|ok refs/heads/main`)
	// unrecordedSyntax matches the answers after which a copy gets a verdict of its own.
	unrecordedSyntax = regexp.MustCompile(`^400 invalid$|^403 forbidden$`)
)

// listAllKeyedWrites returns a write for each endpoint that takes an idempotency key.
func listAllKeyedWrites() map[string]encodedWrite {
	writes, path := listKeyedWrites(), api.BasePath+"/repositories/acme/app"
	maps.Copy(writes, map[string]encodedWrite{
		"merge with old":      encodeCall("/acme/app/merges", fmt.Sprintf(`{"ref": "main", "old": "%s", "sources": ["topic"]}`, baseCommit.ID)),
		"merge with deletion": encodeCall("/acme/app/merges", `{"ref": "main", "sources": ["topic"], "delete_sources": true}`),
		"ref deletion":        encodeCall("/acme/app/refs", fmt.Sprintf(`{"updates": [{"ref": "topic", "old": "%s", "new": ""}]}`, nextCommit.ID)),
		"settings":            {http.MethodPatch, path, `{"default_branch": "topic", "protect": ["release/*"]}`},
		"deletion":            {http.MethodDelete, path, ""},
		"rename":              encodeCall("/acme/app/rename", `{"name": "acme/new"}`),
		"restoration":         encodeCall("/acme/app/restore", "{}"),
	})
	return writes
}

// keyedObstacle is a state that rejects some writes. remove reverts it as far as the write in between allows.
type keyedObstacle struct {
	limits writelimit.Limits
	// statedSlot, unless empty, is the observed_slot of an API call.
	statedSlot  string
	add, remove func(*keyedFleet)
}

// trySetBranches gives each of branches the value of commit, if the repository allows that.
func (f *keyedFleet) trySetBranches(commit maintenancetest.Commit, branches ...string) {
	for _, branch := range branches {
		if state := f.first.Sync(keyedRepository); state.Status == repostate.Active {
			ref, err := f.first.Open(keyedRepository).Log.Refs.GetRef(f.t.Context(), state, "refs/heads/"+branch)
			require.NoError(f.t, err)
			_, err = f.first.TryPush(f.t.Context(), keyedRepository, branch, maintenancetest.Commit{ID: ref.ID}, commit)
			require.NoError(f.t, err)
		}
	}
}

// requireVerdict allows a rejection.
func (f *keyedFleet) requireVerdict(_ any, err error) {
	if err != nil {
		require.ErrorAs(f.t, err, new(*repoadmin.RejectionError))
	}
}

func (f *keyedFleet) tryRename(source, target reponame.Name) {
	f.requireVerdict(f.first.Node.Admin.Rename(f.t.Context(), "admin", source, target))
}

func (f *keyedFleet) tryConfigure(changes repoadmin.Changes) {
	f.requireVerdict(f.first.Node.Admin.Configure(f.t.Context(), "admin", keyedRepository, changes))
}

func listKeyedObstacles() map[string]keyedObstacle {
	absent, allBranches := maintenancetest.Commit{}, []string{"refs/heads/*"}
	setBranches := func(commit maintenancetest.Commit, branches ...string) func(*keyedFleet) {
		return func(f *keyedFleet) { f.trySetBranches(commit, branches...) }
	}
	setChecks := func(checks ...string) func(*keyedFleet) {
		return func(f *keyedFleet) {
			f.tryConfigure(repoadmin.Changes{RefRules: []repostate.RefRule{{Pattern: allBranches[0], RequiredChecks: checks}}})
		}
	}
	deleteName := func(name reponame.Name) func(*keyedFleet) {
		return func(f *keyedFleet) { f.requireVerdict(f.first.Node.Admin.Delete(f.t.Context(), "admin", name)) }
	}
	restore := func(f *keyedFleet) {
		f.requireVerdict(f.first.Node.Admin.Restore(f.t.Context(), "admin", keyedRepository, repoadmin.RestoreOptions{}))
	}
	return map[string]keyedObstacle{
		"none":                {add: setBranches(absent), remove: setBranches(absent)},
		"deleted repository":  {add: deleteName(keyedRepository), remove: restore},
		"existing repository": {add: setBranches(absent), remove: deleteName(keyedRepository)},
		"renamed repository": {
			add: func(f *keyedFleet) { f.tryRename(keyedRepository, keyedAlias) }, remove: func(f *keyedFleet) { f.tryRename(keyedAlias, keyedRepository) },
		},
		"taken name":      {add: func(f *keyedFleet) { f.first.Push(keyedTarget, "main", absent, baseCommit) }, remove: deleteName(keyedTarget)},
		"moved branches":  {add: setBranches(maintenancetest.NewCommit("other", baseCommit), "main", "topic"), remove: setBranches(baseCommit, "main")},
		"taken refs":      {add: setBranches(baseCommit, "copy", "new"), remove: setBranches(absent, "copy", "new")},
		"ref directories": {add: setBranches(baseCommit, "copy/a", "new/a"), remove: setBranches(absent, "copy/a", "new/a")},
		"absent source":   {add: setBranches(absent, "topic"), remove: setBranches(nextCommit, "topic")},
		"required check":  {add: setChecks("ci"), remove: setChecks()},
		"protection": {
			add:    func(f *keyedFleet) { f.tryConfigure(repoadmin.Changes{Protect: allBranches}) },
			remove: func(f *keyedFleet) { f.tryConfigure(repoadmin.Changes{Unprotect: allBranches}) },
		},
		"ref limit": {limits: writelimit.Limits{MaxRefCount: 3}, add: setBranches(baseCommit, "a", "b"), remove: setBranches(absent, "a", "b")},
		"outdated slot": {
			statedSlot: "2", add: func(f *keyedFleet) { deleteName(keyedRepository)(f); restore(f) }, remove: setBranches(absent),
		},
	}
}

// keyedIntervals holds what happens between a write and its copy, after the removal of the obstacle.
var keyedIntervals = map[string]func(*keyedFleet){
	"nothing": func(*keyedFleet) {},
	"rename":  func(f *keyedFleet) { f.tryRename(keyedRepository, "acme/later") },
	"rename and return": func(f *keyedFleet) {
		f.tryRename(keyedRepository, "acme/later")
		f.tryRename("acme/later", keyedRepository)
	},
	"rename and reuse": func(f *keyedFleet) {
		if f.tryRename(keyedRepository, "acme/later"); f.first.Sync("acme/later").Exists() {
			f.requireVerdict(f.first.Node.Admin.Fork(f.t.Context(), "admin", "acme/later", keyedRepository))
		}
	},
	"other keys": func(f *keyedFleet) {
		for _, name := range []reponame.Name{keyedRepository, keyedTarget} {
			for index := 0; index < 70 && f.first.Sync(name).Status == repostate.Active; index++ {
				configure := &repostate.Configure{Protect: []string{fmt.Sprint("refs/tags/", index)}}
				f.first.Submit(name, repostate.Operation{RequestID: repostate.NewRequestID("other", fmt.Sprint(index)), Configure: configure})
			}
		}
		if f.first.Sync(keyedRepository).Status == repostate.Active {
			f.displaceReceipts("other")
		}
	},
}

// countUserChanges returns the number of the events in the feeds of all names.
func (f *keyedFleet) countUserChanges() (count int) {
	for _, name := range []reponame.Name{keyedRepository, keyedTarget, keyedAlias, "acme/later"} {
		for record, err := range f.first.Open(name).Log.History.ReadCachedRecords(f.t.Context(), 1, f.first.Sync(name).Slot) {
			require.NoError(f.t, err)
			count += len(slices.DeleteFunc(logevent.ListEvents(record), func(event logevent.Event) bool { return !event.IsUserChange() }))
		}
	}
	return count
}

// checkKeyedCopies returns the first answer to write. Its copies go to the first instance and to a cold one.
func checkKeyedCopies(t *testing.T, write encodedWrite, obstacle keyedObstacle, passInterval func(*keyedFleet)) (first string) {
	if obstacle.statedSlot != "" && strings.HasPrefix(write.path, api.BasePath+"/repositories/") {
		write.path += "?observed_slot=" + obstacle.statedSlot
	}
	scope := auth.ScopeAdmin
	if obstacle.limits.MaxRefCount > 0 {
		scope = auth.ScopeWrite
	}
	runWithKeyedFleetOfScope(t, scope, obstacle.limits, func(f *keyedFleet) {
		obstacle.add(f)
		if first = f.sendWrite(f.first, write, "key"); unrecordedSyntax.MatchString(first) {
			return
		}
		require.Equal(f.t, first, f.sendWrite(f.startInstance(), write, "key"), "the copy before any change")
		changeCount := f.countUserChanges()
		obstacle.remove(f)
		passInterval(f)
		mayBeUnknown := acceptanceSyntax.MatchString(first) && f.countUserChanges() > changeCount
		changeCount = f.countUserChanges()
		for _, instance := range []*maintenancetest.Instance{f.startInstance(), f.first} {
			if answer := f.sendWrite(instance, write, "key"); !mayBeUnknown || !strings.Contains(answer, "unknown") {
				assert.Equal(f.t, first, answer)
			}
			require.Equal(f.t, changeCount, f.countUserChanges(), "the copy was applied")
		}
	})
	return first
}

func TestCopyOfEveryKeyedWriteGetsTheFirstVerdict(t *testing.T) {
	for writeName, write := range listAllKeyedWrites() {
		t.Run(writeName, func(t *testing.T) {
			t.Parallel()
			isAccepted, isRejected := false, false
			for intervalName, passInterval := range keyedIntervals {
				if intervalName != "nothing" && os.Getenv("TEST_LONG") == "" {
					continue
				}
				for obstacleName, obstacle := range listKeyedObstacles() {
					t.Run(obstacleName+", "+intervalName, func(t *testing.T) {
						first := checkKeyedCopies(t, write, obstacle, passInterval)
						isAccepted = isAccepted || acceptanceSyntax.MatchString(first)
						isRejected = isRejected || !acceptanceSyntax.MatchString(first) && !unrecordedSyntax.MatchString(first)
					})
				}
			}
			assert.True(t, isAccepted && isRejected, "the obstacles must give an acceptance and a rejection")
		})
	}
}
