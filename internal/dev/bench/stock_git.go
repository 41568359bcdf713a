package bench

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net/url"
	"os"
	"path/filepath"
	"runtime"

	"github.com/veltrane/packlog/internal/dev/bench/stockgit"
)

// createCheckouts returns a local repository for each agent, which holds its prepared
// commit and shares the objects of the fixture's repository.
func (h *Harness) createCheckouts(ctx context.Context, f *fixture, agents []*agent) ([]stockgit.Directory, error) {
	h.logf("creating local repositories for stock git: %d", len(agents))
	root, err := os.MkdirTemp("", "packlog-checkouts-")
	if err != nil {
		return nil, err
	}
	h.cleanups = append(h.cleanups, func() error { return os.RemoveAll(root) })
	shared, err := stockgit.InitBare(ctx, filepath.Join(root, "shared"))
	if err != nil {
		return nil, err
	}
	if err := shared.AddPack(ctx, f.repository.Pack); err != nil {
		return nil, err
	}
	checkouts := make([]stockgit.Directory, len(agents))
	return checkouts, runWorkers(ctx, runtime.GOMAXPROCS(0), len(agents), func(index int) (err error) {
		directory := filepath.Join(root, fmt.Sprint(index))
		if checkouts[index], err = stockgit.InitBare(ctx, directory); err != nil {
			return err
		}
		alternatesPath := filepath.Join(directory, "objects", "info", "alternates")
		if err := os.WriteFile(alternatesPath, []byte(filepath.Join(string(shared), "objects")), 0o600); err != nil {
			return err
		}
		return checkouts[index].AddPack(ctx, agents[index].next.Pack)
	})
}

// pushWithStockGit sends the prepared push with git push from checkout.
func (a *agent) pushWithStockGit(ctx context.Context, checkout stockgit.Directory) error {
	return a.pushWith(ctx, func(ctx context.Context) error {
		return a.fixture.runGitPush(ctx, checkout, a.token, a.next.ID.String()+":"+a.branch)
	})
}

// runGitPush runs git push in checkout. Stock git uses one URL for a whole command, so it goes through the balancer if there is one.
func (f *fixture) runGitPush(ctx context.Context, checkout stockgit.Directory, token, refspec string) error {
	endpoints := f.server.GetEndpoints()
	remote, err := formatRemote(cmp.Or(endpoints.BalancerURL, endpoints.InstanceURLs[rand.IntN(len(endpoints.InstanceURLs))]), token, f.name)
	if err != nil {
		return err
	}
	_, err = checkout.Run(ctx, "push", remote, refspec)
	return err
}

// formatRemote returns the URL with which stock git reaches repository on the server at serverURL.
func formatRemote(serverURL, token, repository string) (string, error) {
	remote, err := url.Parse(serverURL)
	if err != nil {
		return "", err
	}
	remote.User = url.UserPassword("git", token)
	return remote.JoinPath(repository + ".git").String(), nil
}

// checkVisibilityElsewhere reads the branch on two instances at once. At least one of them did not serve the push.
func (a *agent) checkVisibilityElsewhere(ctx context.Context, results *recorder) {
	first := rand.IntN(len(a.fixture.server.GetEndpoints().InstanceURLs))
	runConcurrently(2, func(offset int) {
		results.recordFailure(a.checkVisibility(ctx, a.fixture.getInstanceClient(first+offset)))
	})
}
