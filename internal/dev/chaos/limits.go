package chaos

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/veltrane/packlog/internal/dev/devcluster"
	"github.com/veltrane/packlog/internal/dev/gitclient"
	"github.com/veltrane/packlog/internal/dev/historycheck"
)

// The limits of TrafficOptions.AgentToken, which also allows only maxMergeCount branches.
const (
	sourcePrefix     = "source-"
	maxAgentBlobSize = 1000
	deniedPath       = "denied"
)

// CreateAgentToken returns a TrafficOptions.AgentToken for cluster.
func CreateAgentToken(ctx context.Context, cluster *devcluster.Cluster) (string, error) {
	var output bytes.Buffer
	command, err := cluster.StartCommand(ctx, &output, "token", "create", "--subject=agent", "--repository=*", "--scope=write", "--ttl=30d",
		"--ref="+sourcePrefix+"*", "--merge-ref="+lifecycleRef, "--deny-create", "--deny-path="+deniedPath,
		fmt.Sprint("--max-refs=", maxMergeCount), fmt.Sprint("--max-blob-size=", maxAgentBlobSize))
	if err == nil {
		err = command.Wait()
	}
	if err != nil {
		return "", fmt.Errorf("packlog token create: %w: %s", err, &output)
	}
	return strings.TrimSpace(output.String()), nil
}

// branchCreation is an API commit of one file to a new branch.
type branchCreation struct {
	branch, path string
	size         int
	// limitName is the only limit besides max-refs that may reject it.
	limitName string
	// write has no id after a rejection.
	write *keyedWrite
}

// withAgentToken returns git if the cluster has no such token.
func (t *Traffic) withAgentToken(git *gitclient.Client) *gitclient.Client {
	if t.options.AgentToken == "" {
		return git
	}
	return git.WithToken(t.options.AgentToken)
}

// planCreations returns validCount creations that only the ref limit can reject, and then one for each other limit.
func (c *client) planCreations() (creations []*branchCreation, validCount int) {
	if validCount = 1 + c.random.IntN(maxMergeCount+2); c.options.AgentToken == "" {
		validCount = min(validCount, maxMergeCount)
	}
	for index := range validCount {
		branch := fmt.Sprint(sourcePrefix, index)
		creations = append(creations, &branchCreation{branch: branch, path: branch, size: maxAgentBlobSize, limitName: "max-refs"})
	}
	if c.options.AgentToken != "" {
		creations = append(creations,
			&branchCreation{branch: sourcePrefix + "large", path: "large", size: maxAgentBlobSize + 1, limitName: "max-blob-size"},
			&branchCreation{branch: sourcePrefix + "denied", path: deniedPath, limitName: "deny-path"})
	}
	return creations, validCount
}

// createSources creates branches concurrently, each with a file of its name. Exactly those within the token's limits must succeed.
func (c *client) createSources(ctx context.Context, model *keyedModel) (branches []string, isValid bool) {
	creations, validCount := c.planCreations()
	var calls sync.WaitGroup
	var hasFailed atomic.Bool
	for _, creation := range creations {
		caller := c.newClient(c.random.Int())
		calls.Go(func() {
			write := c.newCreationWrite(model.name, creation)
			hasFailed.CompareAndSwap(false, !caller.applyKeyedWrite(ctx, model, write))
			creation.write = write
		})
	}
	calls.Wait()
	var mismatch error
	for index, creation := range creations {
		if creation.write.id == "" {
			continue
		}
		branches, model.writes = append(branches, creation.branch), append(model.writes, creation.write)
		if model.refs["refs/heads/"+creation.branch] = creation.write.id; index >= validCount {
			mismatch = fmt.Errorf("%w: the commit to %s exceeds %s, and was accepted", errModelMismatch, creation.branch, creation.limitName)
		}
	}
	if expectedCount := min(validCount, maxMergeCount); len(branches) != expectedCount {
		mismatch = fmt.Errorf("%w: the token created the branches %q, expected %d of %d", errModelMismatch, branches, expectedCount, validCount)
	}
	if mismatch != nil && !hasFailed.Load() {
		c.recordUntilAnswered(ctx, historycheck.KindCompareState, model.name, func(context.Context, string) error { return mismatch })
	}
	return branches, mismatch == nil && !hasFailed.Load()
}

func (t *Traffic) newCreationWrite(name string, creation *branchCreation) *keyedWrite {
	content := fmt.Sprintf("%*s", creation.size, rand.Text())
	return newKeyedWrite(historycheck.KindKeyedWrite, func(ctx context.Context, git *gitclient.Client) (string, error) {
		id, err := sendCommit(ctx, t.withAgentToken(git), name, creation.branch, "", []document{{"path": creation.path, "content": content}})
		if hasStatus(err, http.StatusForbidden) && (strings.Contains(err.Error(), creation.limitName) || strings.Contains(err.Error(), "max-refs")) {
			return "", nil
		}
		return id, err
	})
}
