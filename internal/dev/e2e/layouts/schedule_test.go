package layouts

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "seed of the first schedule")
	seedCount = flag.Uint64("seed-count", 2, "number of schedules")
	stepNames = flag.String("steps", "", "regular expression that selects steps by name")
	stepCount = flag.Int("step-count", 30, "number of steps in each schedule")
)

// snapshotFileCount makes a repository large enough for a snapshot.
const snapshotFileCount = 8192

// schedule applies the same random steps to a cluster and to a reference repository.
type schedule struct {
	*cluster
	history     *history
	random      *rand.Rand
	name        reponame.Name
	formerNames []reponame.Name
	// sourceNames holds those of formerNames that are not deleted yet.
	sourceNames []reponame.Name
	clients     []*clientPair
	pausedJobs  []func()
	// secrets maps blob IDs to parts of their content. beforeSecret is the parent of the last commit that added one.
	secrets      map[string][]byte
	beforeSecret string
	deepenOption string
	// hasBacklogs makes a paused job start with the promotion that is due.
	hasBacklogs bool
}

var steps = []struct {
	name   string
	weight int
	run    func(*schedule)
}{
	{"advance the default branch", 5, (*schedule).advanceDefaultBranch},
	{"rewrite a branch", 3, (*schedule).rewriteBranch},
	{"delete a ref", 2, (*schedule).deleteRef},
	{"add a tag", 2, func(s *schedule) { s.history.addTag(); s.pushRefs() }},
	{"commit near a limit", 1, func(s *schedule) { s.history.addCommitNearLimit(); s.pushRefs() }},
	{"commit a secret", 1, (*schedule).commitSecret},
	{"rewind the default branch", 2, (*schedule).rewindDefaultBranch},
	{"change the default branch", 1, (*schedule).changeDefaultBranch},
	{"fork, rename or restore", 1, (*schedule).moveRepository},
	{"merge", 2, (*schedule).mergeBranch},
	{"push from a shallow clone", 2, (*schedule).pushFromShallowClone},
	{"start a paused job", 4, (*schedule).startPausedJob},
	{"end a paused job", 4, (*schedule).endPausedJob},
	{"collect", 1, (*schedule).collectGarbage},
	{"collect during a request", 4, (*schedule).collectDuringRequest},
	{"damage a layer", 1, (*schedule).damageLayer},
	{"import", 1, (*schedule).importCommits},
	{"restore a backup", 1, (*schedule).restoreBackup},
	{"repair a lost slot", 1, (*schedule).repairLostSlot},
	{"purge", 1, (*schedule).purgeRepository},
	{"purge some objects", 2, (*schedule).purgeSomeObjects},
	{"restart an instance", 1, func(s *schedule) { s.restartInstance(s.random.IntN(len(s.instances))) }},
	{"clone", 4, (*schedule).cloneRepository},
	{"clone from the store", 2, (*schedule).cloneFromStore},
	{"fetch", 5, (*schedule).fetchInClients},
	{"check out", 1, (*schedule).checkOutInClient},
	{"read through the API", 3, (*schedule).compareAPIReads},
}

func TestRandomLayoutsMatchGit(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			s := startSchedule(t, seed)
			s.pushInitialHistory()
			for range *stepCount {
				s.runRandomStep()
			}
			s.finishSchedule()
		})
	}
}

func (s *schedule) finishSchedule() {
	for len(s.pausedJobs) > 0 {
		s.endPausedJob()
	}
	s.purgeRepository()
	s.requireSettled()
	s.cloneWithOptions("", "--mirror")
}

func pickSegmentObjectCount(random *rand.Rand) int {
	return pickElement(random, 400, 1500, 6000, 1<<20)
}

func startSchedule(t *testing.T, seed uint64) *schedule {
	random := rand.New(rand.NewPCG(seed, 0))
	reference := startHistory(t, random, seed%2 == 1)
	s := &schedule{
		cluster: startCluster(t, objstore.NewMemory(), pickSegmentObjectCount(random), pickElement[int64](random, 0, 1), []int64{0, 1, 0, 100, 0}[seed%5]),
		history: reference, random: random, name: "acme/app", secrets: map[string][]byte{},
	}
	var minorVersion int
	_, err := fmt.Sscanf(reference.Run(t, "", "version"), "git version 2.%d", &minorVersion)
	if err != nil || minorVersion >= 56 { // Older versions count from every shallow commit.
		s.deepenOption = "--deepen=5"
	}
	return s
}

func (s *schedule) pushInitialHistory() {
	s.history.addCommits("main", "", pickElement(s.random, 5, 150, 400, 1500))
	if s.random.IntN(4) == 0 {
		s.history.addLargeFile()
	}
	if s.random.IntN(5) == 0 {
		s.history.addSmallFiles("refs/heads/main", snapshotFileCount, "refs/heads/main^0")
	} else {
		s.history.addSmallFiles("refs/uncloned/files", snapshotFileCount)
	}
	s.pushRefs()
}

func (s *schedule) runRandomStep() {
	for {
		if step := pickElement(s.random, steps...); s.random.IntN(5) < step.weight && regexp.MustCompile(*stepNames).MatchString(step.name) {
			state := s.readState()
			s.t.Logf("slot %d, %d packs, %d layers, condemned: %t: %s", state.Slot, len(state.Packs), len(state.HeadHistory.Layers), state.HasCondemnedPacks(), step.name)
			step.run(s)
			return
		}
	}
}

func (s *schedule) getURL() string { return fmt.Sprint(s.url, "/", s.name, ".git") }

func (s *schedule) readState() *repostate.State {
	reader := s.newNode(s.store, false)
	defer reader.Close()
	state, err := reader.Repositories.Open(s.name).Log.ReadState(s.t.Context(), repolog.Fresh)
	require.NoError(s.t, err)
	return state
}

func (s *schedule) pushRefs() { s.history.Run(s.t, "", "push", "--mirror", s.getURL()) }

func (s *schedule) advanceDefaultBranch() {
	branch := s.history.getDefaultBranch()
	for range pickElement(s.random, 1, 3, 9) {
		s.history.addCommits(branch, branch, pickElement(s.random, 1, 1, 1, 1, 2, 16, 17, 50))
		s.pushRefs()
	}
}

func (s *schedule) rewriteBranch() {
	base := s.history.pickCommit(s.history.listCommits())
	s.history.addCommits(fmt.Sprint("topic", s.random.IntN(4)), pickElement(s.random, base, base, base, s.beforeSecret, ""), pickElement(s.random, 1, 3, 40))
	s.pushRefs()
}

func (s *schedule) deleteRef() {
	if name := pickElement(s.random, s.history.listFields("for-each-ref", "--format=%(refname)", "refs/heads", "refs/tags")...); name != "refs/heads/"+s.history.getDefaultBranch() {
		s.history.Run(s.t, "", "update-ref", "-d", name)
		s.pushRefs()
	}
}

func (s *schedule) rewindDefaultBranch() {
	commit := s.history.pickCommit(s.history.listCommits())
	s.history.Run(s.t, "", "update-ref", "HEAD", pickElement(s.random, commit, cmp.Or(s.beforeSecret, commit)))
	s.pushRefs()
}

func (s *schedule) changeDefaultBranch() {
	branch := pickElement(s.random, s.history.listBranches()...)
	s.history.Run(s.t, "", "symbolic-ref", "HEAD", "refs/heads/"+branch)
	s.callAPI(http.MethodPatch, string(s.name), map[string]string{"default_branch": branch})
}

// moveRepository leaves the source of a fork until the next purge, because the fork reads its segments.
func (s *schedule) moveRepository() {
	switch operation, path := pickElement(s.random, "/fork", "/rename", "/restore"), string(s.name); operation {
	case "/restore":
		s.callAPI(http.MethodDelete, path, nil)
		s.callAPI(http.MethodPost, path+operation, struct{}{})
	default:
		s.callAPI(http.MethodPost, path+operation, map[string]any{"name": s.name + "x"})
		if operation == "/fork" {
			s.sourceNames = append(s.sourceNames, s.name)
			s.collectGarbage()
		}
		s.formerNames, s.name = append(s.formerNames, s.name), s.name+"x"
	}
}
