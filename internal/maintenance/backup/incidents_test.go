package backup_test

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/backup/capture"
	"github.com/veltrane/packlog/internal/maintenance/backup/check"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/recovery"
	"github.com/veltrane/packlog/internal/maintenance/repair"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

const (
	incidentSeedCount, longIncidentSeedCount = 8, 60
	incidentCount, changesPerIncident        = 5, 8
)

var incidentNames = randomNames[:4]

// repositoryContent is what a client can read of a repository.
type repositoryContent struct {
	refs map[string]object.ID
	oids []string
}

// scenario is a bucket and its backup, which go through random changes and incidents.
type scenario struct {
	*fixture
	random       *rand.Rand
	contentCount int
}

// startInstance replaces the instance with a cold one on source.
func (s *scenario) startInstance(source objstore.Store) {
	s.Stop()
	s.fixture = newFixture(s.t, source, s.backup)
}

// readContents returns the content of each active repository, except those of omittedNames. It requires those names to be intact.
func (f *fixture) readContents(omittedNames []reponame.Name) map[reponame.Name]repositoryContent {
	f.t.Helper()
	contents, instance := make(map[reponame.Name]repositoryContent), maintenancetest.StartInstance(f.t, f.source)
	defer instance.Stop()
	for _, name := range incidentNames {
		if slices.Contains(omittedNames, name) {
			continue
		}
		state := instance.Sync(name)
		if state.Sequence > 0 {
			report, err := instance.Verify(name)
			require.NoError(f.t, err, name)
			require.Empty(f.t, report.Problems, name)
		}
		if content := (repositoryContent{refs: listRefs(state)}); state.Status == repostate.Active {
			for lfsObject := range state.LFSObjects.All() {
				content.oids = append(content.oids, lfsObject.OID)
			}
			contents[name] = content
		}
	}
	return contents
}

// applyChange reports whether it has deleted a repository. It ignores rejections.
func (s *scenario) applyChange() (hasDeleted bool) {
	name, target := incidentNames[s.random.IntN(len(incidentNames))], incidentNames[s.random.IntN(len(incidentNames))]
	ctx, admin, state := s.t.Context(), s.Node.Admin, s.Sync(name)
	s.contentCount++
	var err error
	switch choice := s.random.IntN(12); {
	case !state.Exists() && choice < 3:
		_, err = admin.Fork(ctx, "tester", target, name)
		s.t.Logf("fork %s to %s: %v", target, name, err)
	case !state.Exists() && choice < 6:
		_, err = admin.Rename(ctx, "tester", target, name)
		s.t.Logf("rename %s to %s: %v", target, name, err)
	case !state.Exists() && choice < 9:
		_, err = admin.Restore(ctx, "tester", name, repoadmin.RestoreOptions{})
		s.t.Logf("restore %s: %v", name, err)
	case state.Exists() && choice < 2:
		_, err = admin.Delete(ctx, "tester", name)
		s.t.Logf("delete %s: %v", name, err)
		return true
	case state.Status == repostate.Active && choice < 5:
		s.addLFSObject(name, fmt.Sprint("content", s.contentCount))
		s.t.Logf("add a Git LFS object to %s", name)
	case state.Exists() && choice < 6:
		_, err = s.TryCollect(ctx, name, maintenance.Policy{Grace: time.Hour, Retention: maintenance.DefaultRetention, Exhaustive: true})
		s.t.Logf("collect %s: %v", name, err)
	default:
		branch := fmt.Sprint("branch", s.contentCount)
		_, err = s.TryPush(ctx, name, branch, noCommit, maintenancetest.NewCommit(branch))
		s.t.Logf("push %s to %s: %v", branch, name, err)
	}
	return false
}

func (s *scenario) applyChanges() (hasDeleted bool) {
	for range changesPerIncident {
		hasDeleted = s.applyChange() || hasDeleted
	}
	return hasDeleted
}

// checkSnapshot takes a snapshot. Each repository of expected that it does not report must
// be restored with that content, and keep it through a month of collection. Only damagedNames may be reported.
func (s *scenario) checkSnapshot(expected map[reponame.Name]repositoryContent, damagedNames ...reponame.Name) {
	s.t.Logf("snapshot")
	created, err := s.tryCreate(s.source, func(options *capture.Options) { options.ShardSize = 2 })
	require.NoError(s.t, err)
	reportedNames := listProblemNames(created.Problems)
	require.Subset(s.t, damagedNames, reportedNames, "%v", created.Problems)
	if s.random.IntN(2) == 0 {
		s.pruneBackup(1)
	}
	require.Equal(s.t, reportedNames, listProblemNames(s.verifySnapshot(check.Options{})))
	target, result := s.restoreDamagedSnapshot(0)
	require.Equal(s.t, reportedNames, listProblemNames(result.Problems))

	restored := newFixture(s.t, target, s.backup)
	defer restored.Stop()
	expected = maps.Clone(expected)
	maps.DeleteFunc(expected, func(name reponame.Name, _ repositoryContent) bool { return slices.Contains(reportedNames, name) })
	for name := range expected {
		result, err := restored.restoreRepository(s.t.Context(), name, "copies/"+name[2:])
		require.NoError(s.t, err, name)
		require.Empty(s.t, result.Problems)
	}
	for _, err := range restored.tryCollectForAMonth() {
		require.NotEmpty(s.t, reportedNames, "%v", err)
	}
	actual := restored.readContents(slices.DeleteFunc(slices.Clone(incidentNames), func(name reponame.Name) bool {
		return len(reportedNames) == 0 || expected[name].refs != nil // A redirect may lead to an outdated log.
	}))
	for name, content := range expected {
		require.Equal(s.t, content, actual[name], name)
	}
}

// loseSlot damages one recent slot that has a successor, takes a snapshot, and repairs the log.
func (s *scenario) loseSlot() {
	name := incidentNames[s.random.IntN(len(incidentNames))]
	firstSlot := s.Sync(name).Slot + 1
	s.applyChanges()
	lastSlot, expected := s.Sync(name).Slot, s.readContents(nil)
	if lastSlot <= firstSlot {
		return
	}
	key := keys.GetSlotKey(name, firstSlot+s.random.Uint64N(lastSlot-firstSlot))
	s.t.Logf("damage %s", key)
	s.startInstance(s.source)
	deletePrefix(s.t, s.source, keys.GetTailKey(name))
	damageKinds[[]string{"lost", "corrupt"}[s.random.IntN(2)]](s.t, s.source, key)
	if s.random.IntN(3) > 0 {
		s.checkSnapshot(expected, name)
	}
	plan, err := repair.NewPlan(s.t.Context(), s.Node.Store, s.Node.Logs, name, nil)
	if lost, isLost := errors.AsType[*repair.LostHistoryError](err); isLost {
		plan, err = lost.Plan, nil
	}
	require.NoError(s.t, err)
	require.NoError(s.t, plan.Execute(s.t.Context()))
	s.startInstance(s.source)
	if actual := s.readContents(nil); !plan.IsAmbiguous() {
		require.Equal(s.t, expected, actual)
	}
}

// loseFile deletes a recent pack or Git LFS object, takes a snapshot, and recovers the bucket in place.
func (s *scenario) loseFile() {
	earlier, earlierKeys := s.readContents(nil), maintenancetest.ListKeys(s.t, s.source, "")
	hasDeleted := s.applyChanges()
	fileKeys := slices.DeleteFunc(maintenancetest.ListKeys(s.t, s.source, ""), func(key string) bool {
		return slices.Contains(earlierKeys, key) || !strings.HasPrefix(key, keys.LFSRoot) && !strings.HasSuffix(key, ".pack")
	})
	if len(fileKeys) == 0 {
		return
	}
	key, expected := fileKeys[s.random.IntN(len(fileKeys))], s.readContents(nil)
	s.t.Logf("damage %s", key)
	s.startInstance(s.source)
	damageKinds[[]string{"lost", "corrupt"}[s.random.IntN(2)]](s.t, s.source, key)
	if s.random.IntN(3) > 0 {
		s.checkSnapshot(expected, incidentNames...)
	}
	if s.recoverBucket(s.source); !hasDeleted {
		s.requireRefsSurvive(earlier)
	}
}

func (s *scenario) recoverBucket(source objstore.Store) {
	time.Sleep(10 * time.Minute)
	options := recovery.Options{MaxLag: 365 * 24 * time.Hour}
	options.DiscardsMissingLogs = maintenancetest.LacksSlots(s.t, source, options)
	for _, report := range maintenancetest.RequireRecover(s.t, source, options) {
		s.t.Logf("recover %s: keeps %d of %d, lacks %v: %v", report.Repository, report.KeptSlot, report.LastKnownSlot, report.MissingKeys, report.Actions)
		require.Empty(s.t, report.Damage)
	}
	s.startInstance(source)
	s.readContents(nil)
}

// failOver continues on a replica that lacks some of the recent keys, and that a backup may have overtaken.
func (s *scenario) failOver() {
	replica, earlier := cloneStore(s.t, s.source), s.readContents(nil)
	hasDeleted := s.applyChanges()
	if s.random.IntN(2) == 0 {
		s.checkSnapshot(s.readContents(nil))
	}
	for _, key := range maintenancetest.ListKeys(s.t, s.source, "") {
		if s.random.IntN(8) > 0 {
			require.NoError(s.t, replica.Put(s.t.Context(), key, objstore.NewBody(readObject(s.t, s.source, key))))
		}
	}
	s.recoverBucket(replica)
	_, err := s.tryCreate(replica, func(options *capture.Options) { options.Rescan = true })
	require.NoError(s.t, err)
	if !hasDeleted {
		s.requireRefsSurvive(earlier)
	}
}

// requireRefsSurvive requires each ref of earlier under some name.
func (s *scenario) requireRefsSurvive(earlier map[reponame.Name]repositoryContent) {
	refs := make(map[string]object.ID)
	for _, name := range listLogNames(s.t, s.source) {
		maps.Copy(refs, listRefs(s.Sync(name)))
	}
	for name, content := range earlier {
		require.Subset(s.t, refs, content.refs, name)
	}
}

func (s *scenario) restoreBucket() {
	s.applyChanges()
	s.checkSnapshot(s.readContents(nil))
	s.t.Logf("restore")
	target, _ := s.restoreDamagedSnapshot(0)
	s.startInstance(target)
}

func (s *scenario) collectBucket() {
	s.applyChanges()
	expected := s.readContents(nil)
	s.t.Logf("collect for a month")
	s.collectForAMonth()
	require.Subset(s.t, s.readContents(nil), expected) // Collection also ends the renames that are frozen.
}

// BACKUP_SEEDS sets the number of seeds.
func TestChainedIncidentsLoseNothingThatNoCommandReports(t *testing.T) {
	seedCount, _ := strconv.Atoi(os.Getenv("BACKUP_SEEDS"))
	if os.Getenv("TEST_LONG") != "" {
		seedCount = cmp.Or(seedCount, longIncidentSeedCount)
	}
	for seed := range cmp.Or(seedCount, incidentSeedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			runWithFixture(t, func(_ *testing.T, f *fixture) {
				s := &scenario{fixture: f, random: rand.New(rand.NewPCG(uint64(seed), 1))}
				s.pushBranch(incidentNames[0], "main")
				s.addLFSObject(incidentNames[0], "first")
				s.createSnapshot()
				for range incidentCount {
					incidents := []func(){s.loseSlot, s.loseSlot, s.loseFile, s.failOver, s.failOver, s.restoreBucket, s.collectBucket}
					incidents[s.random.IntN(len(incidents))]()
					s.checkSnapshot(s.readContents(nil))
				}
				s.backup = objstore.NewMemory() // A first snapshot cannot take files from a predecessor.
				s.checkSnapshot(s.readContents(nil))
			})
		})
	}
}
