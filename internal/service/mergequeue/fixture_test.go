package mergequeue_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/logevent"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/checks"
	"github.com/veltrane/packlog/internal/service/merge"
	"github.com/veltrane/packlog/internal/service/mergequeue"
)

const (
	testRepository = "acme/app"
	mainRef        = "refs/heads/main"
	// settleTime exceeds the duration of any chain of steps, and is below the delay of a takeover.
	settleTime = 2500 * time.Millisecond
)

// server is an instance, and the repository that its methods use.
type server struct {
	*maintenancetest.Instance
	t     *testing.T
	store objstore.Store
	name  reponame.Name
}

func startServer(t *testing.T, store objstore.Store) *server {
	return &server{Instance: maintenancetest.StartInstance(t, store), t: t, store: store, name: testRepository}
}

func newRootCommit() maintenancetest.Commit { return maintenancetest.NewCommit("root") }

// createRepository pushes newRootCommit to main, and gives that a merge queue with the check ci.
func (s *server) createRepository() {
	s.Push(s.name, "main", maintenancetest.Commit{}, newRootCommit())
	s.setRule(repostate.RefRule{Pattern: mainRef, RequiredChecks: []string{"ci"}, MergeQueue: true})
}

func runWithQueue(t *testing.T, test func(*testing.T, *server)) {
	synctest.Test(t, func(t *testing.T) {
		s := startServer(t, objstore.NewMemory())
		s.createRepository()
		test(t, s)
	})
}

func (s *server) setRule(rule repostate.RefRule) {
	s.Submit(s.name, repostate.Operation{Configure: &repostate.Configure{RefRules: []repostate.RefRule{rule}}})
}

// pushBranch creates a branch that adds the file path, whose content is the name of the branch.
func (s *server) pushBranch(branch, path string) maintenancetest.Commit {
	created := maintenancetest.NewCommitWithFiles(map[string]string{"file": "root", path: branch}, newRootCommit())
	s.Push(s.name, branch, maintenancetest.Commit{}, created)
	return created
}

func (s *server) newRequest(branch string) merge.Request {
	return merge.Request{Actor: "agent-" + branch, Ref: mainRef, Sources: []merge.Source{{Repository: s.Open(s.name), Revision: branch}}}
}

func (s *server) tryAdd(ctx context.Context, request merge.Request) (logevent.QueueEntry, error) {
	return s.Node.Queues.AddEntry(ctx, s.Open(s.name), request)
}

// addEntry returns the ID of the new entry, after its build.
func (s *server) addEntry(request merge.Request) string {
	entry, err := s.tryAdd(s.t.Context(), request)
	require.NoError(s.t, err)
	time.Sleep(settleTime)
	return entry.ID
}

// queueBranch pushes and queues a branch that adds a file of its own name.
func (s *server) queueBranch(branch string) string {
	s.pushBranch(branch, branch)
	return s.addEntry(s.newRequest(branch))
}

func (s *server) getEntry(idText string) logevent.QueueEntry {
	id, _ := repostate.ParseQueueEntryID(idText)
	entry, err := mergequeue.GetEntry(s.t.Context(), s.Open(s.name), s.Sync(s.name), id)
	require.NoError(s.t, err)
	return entry
}

func (s *server) listStates(ids ...string) (states []string) {
	for _, id := range ids {
		states = append(states, s.getEntry(id).State)
	}
	return states
}

func (s *server) tryReport(ctx context.Context, commitID, state string) error {
	_, err := checks.Report(ctx, s.Open(s.name), commit.Request{Actor: "ci"}, logevent.Check{Commit: commitID, Name: "ci", State: state})
	return err
}

// reportCandidates reports state for the current candidate of each entry, and waits for the steps that follow.
func (s *server) reportCandidates(state string, ids ...string) {
	for _, id := range ids {
		require.NoError(s.t, s.tryReport(s.t.Context(), s.getEntry(id).Candidate, state))
	}
	time.Sleep(settleTime)
}

func (s *server) readRef(name string) object.ID {
	ref, _ := s.Sync(s.name).MustViewRefs().Get(name)
	return ref.ID
}

func (s *server) readCommit(id object.ID) object.Commit {
	content, err := s.Open(s.name).OpenObjects(s.Sync(s.name)).ReadTypedObject(s.t.Context(), id, object.TypeCommit)
	require.NoError(s.t, err)
	parsed, err := object.ParseCommit(object.SHA1, content)
	require.NoError(s.t, err)
	return parsed
}

// listFiles returns the names in the root tree of the commit id.
func (s *server) listFiles(id object.ID) (names []string) {
	content, err := s.Open(s.name).OpenObjects(s.Sync(s.name)).ReadTypedObject(s.t.Context(), s.readCommit(id).Tree, object.TypeTree)
	require.NoError(s.t, err)
	entries, err := object.ParseTree(object.SHA1, content)
	require.NoError(s.t, err)
	for _, entry := range entries {
		names = append(names, string(entry.Name))
	}
	return names
}

func (s *server) listEvents() (events []logevent.FeedEvent) {
	for record, err := range s.Open(s.name).Log.History.ReadRecords(s.t.Context(), 1, s.Sync(s.name).Slot) {
		require.NoError(s.t, err)
		events = append(events, logevent.ListFeedEvents(record)...)
	}
	return events
}
