package recovery_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

var historyNames = []reponame.Name{web, site, temporary, other}

// recordedRepository is one repository of a randomHistory, under all its names.
type recordedRepository struct {
	names     []reponame.Name
	isDeleted bool
	// versions holds its state after each step, oldest first.
	versions []recordedVersion
	pushes   []recordedPush
	restores []recordedRestore
	// removalSteps holds the step that has removed each ref and Git LFS object. None is added again.
	removalSteps map[string]int
}

type recordedRestore struct {
	name              reponame.Name
	deletedSlot, slot uint64
}

type recordedVersion struct {
	name reponame.Name
	slot uint64
	step int
	// contents holds, sorted, the names of the refs and the hashes of the Git LFS objects, and fileKeys the keys that store them.
	contents, fileKeys []string
}

type recordedPush struct{ ref, slotKey, uploadKey string }

// randomHistory changes a bucket at random, and records every key and every version of each repository.
type randomHistory struct {
	*fixture
	random       *rand.Rand
	actions      []string
	repositories []*recordedRepository
	// byName holds the last repository of each name, unless that was renamed.
	byName map[reponame.Name]*recordedRepository
	// contents also holds the keys that were deleted since, and firstSteps the step that wrote each key.
	contents   map[string][]byte
	firstSteps map[string]int
}

const historyStepCount = 18

var lifecycleActions = []string{"push", "push", "push", "push", "lfs", "rename", "rename", "fork", "create", "delete", "restore", "repack", "sweep", "sweep", "idle"}

func newRandomHistory(f *fixture, random *rand.Rand, actions []string) *randomHistory {
	h := &randomHistory{fixture: f, random: random, actions: actions, byName: map[reponame.Name]*recordedRepository{}, contents: map[string][]byte{}, firstSteps: map[string]int{}}
	h.addRepository(web)
	h.pushRecordedBranch(web, "main")
	h.recordStep(0)
	for step := 1; step <= historyStepCount; step++ {
		h.runRandomStep(step)
		h.recordStep(step)
	}
	return h
}

func (h *randomHistory) addRepository(name reponame.Name) {
	h.byName[name] = &recordedRepository{names: []reponame.Name{name}, removalSteps: map[string]int{}}
	h.repositories = append(h.repositories, h.byName[name])
}

func (h *randomHistory) pushRecordedBranch(name reponame.Name, branch string) {
	result := h.Push(name, branch, maintenancetest.Commit{}, maintenancetest.NewCommit(branch))
	h.byName[name].pushes = append(h.byName[name].pushes, recordedPush{"refs/heads/" + branch, keys.GetSlotKey(name, result.Slot), result.Pack.Key})
}

// selectName returns a random name that has a repository, or a random one that has none. It returns "" if there is no such name.
func (h *randomHistory) selectName(exists bool) reponame.Name {
	names := slices.DeleteFunc(slices.Clone(historyNames), func(name reponame.Name) bool { return h.Sync(name).Exists() != exists })
	if len(names) == 0 {
		return ""
	}
	return names[h.random.IntN(len(names))]
}

func (h *randomHistory) runRandomStep(step int) {
	label := fmt.Sprint("step-", step)
	ctx, name, freeName := h.t.Context(), h.selectName(true), h.selectName(false)
	action := h.actions[h.random.IntN(len(h.actions))]
	if name == "" {
		action = "create"
	} else if isRestorable := h.byName[freeName] != nil; freeName == "" && slices.Contains([]string{"rename", "fork", "fork with a ref file", "create"}, action) || action == "restore" && !isRestorable {
		action = "push"
	}
	h.t.Logf("%s: %s (name %q, free name %q)", label, action, name, freeName)
	switch action {
	case "push":
		h.pushRecordedBranch(name, label)
	case "lfs":
		h.addLFSContent(name, label)
	case "rename":
		h.renameRepository(name, freeName)
		h.byName[freeName], h.byName[name] = h.byName[name], nil
		h.byName[freeName].names = append(h.byName[freeName].names, freeName)
	case "fork":
		_, err := h.Node.Admin.Fork(ctx, "tester", name, freeName)
		require.NoError(h.t, err)
		h.addRepository(freeName)
	case "fork with a ref file":
		forker := maintenancetest.StartForkingInstance(h.t, h.store)
		options := repoadmin.ForkOptions{RefPatterns: []string{"*", h.Sync(name).Head}[h.random.IntN(2):]}
		_, err := forker.Node.Admin.ForkWithOptions(ctx, "tester", name, freeName, options)
		require.NoError(h.t, err)
		if h.recordKeys(step); h.random.IntN(2) == 0 { // The fork narrows its pin, and the source seals what that covers.
			time.Sleep(time.Minute)
			forker.RequireCollect(freeName, maintenance.Policy{Exhaustive: true, Retention: time.Second})
			h.recordKeys(step)
			forker.RequireCollect(name, maintenance.Policy{Exhaustive: true, Retention: maintenance.DefaultRetention})
		}
		forker.Stop()
		h.addRepository(freeName)
	case "create":
		_, err := h.Node.Admin.Create(ctx, "tester", freeName, repoadmin.CreateOptions{})
		require.NoError(h.t, err)
		h.addRepository(freeName)
		h.pushRecordedBranch(freeName, label)
	case "delete":
		_, err := h.Node.Admin.Delete(ctx, "tester", name)
		require.NoError(h.t, err)
		h.byName[name].isDeleted = true
	case "restore":
		repository, deletedSlot := h.byName[freeName], h.Sync(freeName).DeletedSlot
		if _, err := h.Node.Admin.Restore(ctx, "tester", freeName, repoadmin.RestoreOptions{}); err == nil { // It may have expired.
			repository.isDeleted, repository.restores = false, append(repository.restores, recordedRestore{freeName, deletedSlot, h.Sync(freeName).CreatedSlot})
		}
	case "attach":
		h.pushAttachments(name, step)
	case "repack":
		h.repackRepository(name)
	case "sweep":
		h.sweepBucket(func() { h.recordKeys(step) })
	case "idle":
		time.Sleep(month)
	default:
		h.runVersion4Action(action, name, step)
	}
}

// sweepBucket collects with the default periods until the pins of renames are released. It calls afterRound between the rounds.
func (f *fixture) sweepBucket(afterRound func()) {
	for range 3 {
		time.Sleep(70 * time.Minute)
		_, err := f.CollectActive(f.t.Context(), maintenance.Policy{UsesDefaultGrace: true, UsesDefaultRetention: true}, maintenance.Observer{})
		require.NoError(f.t, err)
		afterRound()
	}
}

func (h *randomHistory) recordKeys(step int) {
	for key, content := range h.readBucket() {
		if _, isKnown := h.contents[key]; !isKnown {
			h.firstSteps[key] = step
		}
		h.contents[key] = content
	}
}

func (h *randomHistory) recordStep(step int) {
	h.recordKeys(step)
	for name, repository := range h.byName {
		if repository != nil && !repository.isDeleted {
			version := newRecordedVersion(name, h.loadState(name))
			version.step, version.fileKeys = step, append(version.fileKeys, h.ListAttachmentKeys(name)...)
			repository.versions = append(repository.versions, version)
		}
	}
}

// loadState returns the current state of name with all its refs.
func (f *fixture) loadState(name reponame.Name) *repostate.State {
	refs, err := f.Open(name).Log.Refs.LoadAllRefs(f.t.Context(), f.Sync(name))
	require.NoError(f.t, err)
	return refs.State
}

func newRecordedVersion(name reponame.Name, state *repostate.State) recordedVersion {
	version := recordedVersion{name: name, slot: state.Slot, fileKeys: slices.Collect(maps.Keys(repostate.NewKeySet(state.Packs)))}
	for _, file := range state.RefFiles {
		if file.IsLive() {
			version.fileKeys = append(version.fileKeys, file.Key)
		}
	}
	for ref := range state.MustViewRefs().All() {
		version.contents = append(version.contents, ref.Name)
	}
	for lfsObject := range state.LFSObjects.All() {
		version.contents, version.fileKeys = append(version.contents, lfsObject.OID), append(version.fileKeys, lfsObject.LFSPrefix+lfsObject.OID)
	}
	slices.Sort(version.contents)
	return version
}

func (v recordedVersion) hasContent(content string) bool {
	_, isFound := slices.BinarySearch(v.contents, content)
	return isFound
}

// replaceWithCopy continues on a copy that lacks random keys, and returns its keys. It may also lack a whole part of one name, and have deleted keys.
func (h *randomHistory) replaceWithCopy() map[string][]byte {
	h.Stop()
	time.Sleep(10 * time.Minute)
	current, name := h.readBucket(), historyNames[h.random.IntN(len(historyNames))]
	firstLaggingStep, omissionRate := 1+h.random.IntN(historyStepCount), []float64{0, 0.04, 0.15}[h.random.IntN(3)]
	keepsDeletedKeys := h.random.IntN(3) > 0
	isInOmittedPart := []func(key string) bool{
		func(string) bool { return false },
		func(key string) bool { return strings.Contains(key, "/"+string(name)+"/") },
		func(key string) bool {
			return strings.Contains(key, "/"+string(name)+"/") && h.firstSteps[key] >= firstLaggingStep
		},
		func(key string) bool { return strings.HasPrefix(key, keys.GetPrefix(keys.LogRoot, name)) },
		func(key string) bool {
			return strings.HasPrefix(key, keys.GetPrefix(keys.LogRoot, name)) && h.firstSteps[key] >= firstLaggingStep
		},
		func(key string) bool { return key == keys.GetSlotKey(name, 1) },
	}[h.random.IntN(6)]
	h.store = objstore.NewMemory()
	for _, key := range slices.Sorted(maps.Keys(h.contents)) {
		_, isCurrent := current[key]
		if isOmitted := h.random.Float64() < omissionRate && h.firstSteps[key] > 0; isOmitted || isInOmittedPart(key) {
			h.t.Logf("the copy lacks %.100s", key)
		} else if isCurrent || keepsDeletedKeys {
			require.NoError(h.t, h.store.Create(h.t.Context(), key, h.contents[key]))
		}
	}
	h.Instance = maintenancetest.StartInstance(h.t, h.store)
	return h.readBucket()
}
