package bench

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/veltrane/packlog/internal/dev/bench/stockgit"
	"github.com/veltrane/packlog/internal/dev/gitclient"
	"github.com/veltrane/packlog/internal/git/object"
)

// Land measures agents that each merge their branch into the default branch with one API call.
type Land struct {
	Agents int           `help:"Number of agents." default:"300" positive:""`
	Spread time.Duration `help:"Window over which the calls arrive." default:"0s"`
}

type mergeResult struct{ Status, ID string }

// Run runs the workload.
func (w *Land) Run(ctx context.Context, h *Harness) error {
	repository, err := h.setUp(ctx, defaultInstanceCount, "default")
	if err != nil {
		return err
	}
	f := h.newFixture(h.cluster, repository)
	agents, err := w.pushBranches(ctx, h, f)
	if err != nil {
		return err
	}
	answers, arrivals := make([]mergeResult, len(agents)), drawArrivals(h.newRandom(pushStream), w.Agents, w.Spread)
	run, err := h.measureRun(ctx, f.server, fmt.Sprintf("%d merges in %s", w.Agents, w.Spread), func(results *recorder) {
		runOpenLoop(ctx, results.startedAt, arrivals, func(index int, scheduledAt time.Time) {
			var err error
			answers[index], err = f.mergeBranch(ctx, f.client, agents[index].branch)
			results.recordOperation("merge", scheduledAt, err)
		})
	})
	if err != nil {
		return err
	}
	mergedCount := len(slices.DeleteFunc(slices.Clone(answers), func(answer mergeResult) bool { return answer.ID == "" }))
	run.AddMetric("branches without a conflict", float64(mergedCount), "")
	run.AddFailure(stockgit.RunInTemporaryRepository(ctx, func(git stockgit.Directory) error { return f.checkMerges(ctx, git, agents, answers) }))
	return h.finishRun(ctx, f, run)
}

// pushBranches leaves the instances cold.
func (w *Land) pushBranches(ctx context.Context, h *Harness, f *fixture) ([]*agent, error) {
	agents, err := f.addAgents(ctx, w.Agents)
	if err = errors.Join(err, h.importFixtures(ctx, f)); err != nil {
		return nil, err
	}
	if err := runWorkers(ctx, len(agents), len(agents), func(index int) error { return agents[index].push(ctx, f.client) }); err != nil {
		return nil, err
	}
	return agents, h.resetInstances(ctx, f, "", false)
}

func (f *fixture) mergeBranch(ctx context.Context, client *gitclient.Client, branch string) (mergeResult, error) {
	ctx, cancel := context.WithTimeout(ctx, f.timeout)
	defer cancel()
	var response struct{ Results [1]mergeResult }
	body := map[string]any{"ref": f.repository.GetHead().Name, "sources": []string{branch}}
	err := client.CallAPI(ctx, http.MethodPost, f.name+"/merges", body, &response)
	return response.Results[0], err
}

// checkMerges requires that the default branch has gained exactly the acknowledged merges, that each has
// the tree that stock git computes, and that git finds a conflict in each other branch.
func (f *fixture) checkMerges(ctx context.Context, git stockgit.Directory, agents []*agent, answers []mergeResult) error {
	tip, err := f.fetchMerged(ctx, git, agents)
	if err != nil {
		return err
	}
	log, err := git.Run(ctx, "log", "--first-parent", "--format=%H %T %P", fmt.Sprintf("%s..%s", f.repository.GetHead().ID, tip))
	if err != nil {
		return err
	}
	type mergeCommit struct{ tree, previousTip, source string }
	commits := map[string]mergeCommit{}
	for fields := range slices.Chunk(strings.Fields(log), 4) {
		commits[fields[0]] = mergeCommit{fields[1], fields[2], fields[len(fields)-1]}
	}
	for index, answer := range answers {
		source, commit := agents[index].next.ID.String(), commits[answer.ID]
		delete(commits, answer.ID)
		output, _ := git.Run(ctx, "merge-tree", "--write-tree", cmp.Or(commit.previousTip, tip.String()), source) // A conflict is an error too.
		isSameConflict := answer.Status == "conflict" && strings.Contains(output, "CONFLICT")
		if !isSameConflict && (commit.source != source || commit.tree != output) {
			return fmt.Errorf("merge of %s gave %+v with the commit %+v, but git gives %.100q", source, answer, commit, output)
		}
	}
	if len(commits) > 0 {
		return fmt.Errorf("the default branch has %d merges that no call reported", len(commits))
	}
	return nil
}

// fetchMerged fetches the agents' branches and the default branch into git. It returns the latter's value, which later listings must have.
func (f *fixture) fetchMerged(ctx context.Context, git stockgit.Directory, agents []*agent) (object.ID, error) {
	branch := f.repository.GetHead().Name
	advertised, err := f.client.GetAdvertisedRefs(ctx, f.name, branch)
	if err != nil {
		return object.ID{}, err
	}
	tip := advertised[branch]
	f.setExpectedHead(tip)
	var pack bytes.Buffer
	request := gitclient.FetchRequest{Wants: []object.ID{tip}, FetchOptions: gitclient.FetchOptions{Output: &pack}}
	for _, pusher := range agents {
		request.Wants = append(request.Wants, pusher.next.ID)
	}
	if _, err := f.client.Fetch(ctx, f.name, request); err != nil {
		return tip, err
	}
	return tip, git.AddPack(ctx, pack.Bytes())
}
