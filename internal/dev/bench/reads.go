package bench

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"regexp"
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/dev/bench/readcase"
	"github.com/veltrane/packlog/internal/dev/bench/repogen"
	"github.com/veltrane/packlog/internal/dev/bench/report"
	"github.com/veltrane/packlog/internal/dev/bench/stockgit"
	"github.com/veltrane/packlog/internal/dev/bench/target"
)

// Reads measures the server CPU time of every kind of fetch and API read against git's, and compares the answers.
type Reads struct {
	Match *regexp.Regexp `help:"Run only the requests whose name matches this regular expression." default:"." placeholder:"PATTERN"`
}

// readComparison is one repository on an instance and, after git gc, on local disk.
type readComparison struct {
	*Harness
	repositoryName string
	git            stockgit.Directory
}

// Run runs the workload.
func (w *Reads) Run(ctx context.Context, h *Harness) error {
	if h.options.Cluster.IsRunning() {
		return target.ErrNotOwned
	}
	repository, err := h.setUp(ctx, 1, "merges")
	if err != nil {
		return err
	}
	f := h.newFixture(h.cluster, repository)
	if err := h.importFixtures(ctx, f); err != nil {
		return err
	}
	return stockgit.RunInTemporaryRepository(ctx, func(git stockgit.Directory) error {
		if err := copyToGit(ctx, repository, git); err != nil {
			return err
		}
		cases, err := readcase.ListCases(ctx, git)
		if err != nil {
			return err
		}
		fullClone := cases[0]
		cases = slices.DeleteFunc(cases, func(request readcase.Case) bool { return !w.Match.MatchString(request.GetName()) })
		return readComparison{h, f.name, git}.measureCases(ctx, fullClone, cases)
	})
}

// copyToGit ends with git gc, which writes bitmaps and a commit graph.
func copyToGit(ctx context.Context, repository *repogen.Repository, git stockgit.Directory) error {
	if err := git.AddPack(ctx, repository.Pack); err != nil {
		return err
	}
	var commands []byte
	for _, ref := range repository.Refs {
		commands = fmt.Appendln(commands, "create", ref.Name, ref.ID)
	}
	if _, err := git.RunWithInput(ctx, commands, "update-ref", "--stdin"); err != nil {
		return err
	}
	_, err := git.Run(ctx, "gc", "--quiet")
	return err
}

// measureCases sends each case to a new instance, and then all of them to one that
// has served fullClone. That one has the packs in memory, but no answer of the others.
func (c readComparison) measureCases(ctx context.Context, fullClone readcase.Case, cases []readcase.Case) error {
	runs, digests := make([]*report.Run, len(cases)), make([][sha256.Size]byte, len(cases))
	for index, request := range cases {
		run, answer, err := c.measureCold(ctx, request)
		if err != nil {
			return err
		}
		runs[index], digests[index] = run, sha256.Sum256(answer)
	}
	if err := c.cluster.Restart(ctx, ""); err != nil {
		return err
	}
	return c.cluster.RunWithoutLatency(ctx, func() error {
		_, _, err := c.sendCase(ctx, fullClone)
		for index := 0; err == nil && index < len(cases); index++ {
			err = c.measureWarm(ctx, cases[index], runs[index], digests[index])
		}
		return err
	})
}

func (c readComparison) measureCold(ctx context.Context, request readcase.Case) (run *report.Run, answer []byte, err error) {
	if err := c.cluster.Restart(ctx, ""); err != nil {
		return nil, nil, err
	}
	var cpu time.Duration
	run, err = c.measureRun(ctx, c.cluster, request.GetName(), func(results *recorder) {
		var sendErr error
		answer, cpu, sendErr = c.sendCase(ctx, request)
		results.recordOperation("cold", results.startedAt, sendErr)
	})
	if err != nil {
		return nil, nil, err
	}
	expected, err := request.RunGit(ctx, c.git)
	if err != nil {
		return nil, nil, err
	}
	run.AddMetric("server CPU, cold", report.ToMilliseconds(cpu), "ms")
	run.AddMetric("bytes / git", float64(len(answer))/float64(max(len(expected), 1)), "")
	run.AddFailure(request.Check(ctx, c.git, answer, expected))
	return run, answer, nil
}

// measureWarm checks the answer unless it has the digest of the cold one.
func (c readComparison) measureWarm(ctx context.Context, request readcase.Case, run *report.Run, coldDigest [sha256.Size]byte) error {
	answer, cpu, sendErr := c.sendCase(ctx, request)
	gitCPUBefore := stockgit.GetConsumedCPU()
	expected, gitErr := request.RunGit(ctx, c.git)
	if err := cmp.Or(sendErr, gitErr); err != nil {
		return fmt.Errorf("%s: %w", request.GetName(), err)
	}
	gitCPU := stockgit.GetConsumedCPU() - gitCPUBefore
	run.AddMetric("server CPU, warm", report.ToMilliseconds(cpu), "ms")
	run.AddMetric("CPU of git", report.ToMilliseconds(gitCPU), "ms")
	c.Report.AddRatio("warm server CPU / git, "+request.GetName(), cpu.Seconds(), gitCPU.Seconds())
	if sha256.Sum256(answer) != coldDigest {
		run.AddFailure(request.Check(ctx, c.git, answer, expected))
	}
	return nil
}

func (c readComparison) sendCase(ctx context.Context, request readcase.Case) (answer []byte, serverCPU time.Duration, err error) {
	endpoints, cpuBefore := c.cluster.GetEndpoints(), c.cluster.ReadInstanceCPU(0)
	answer, err = request.Send(ctx, readcase.Server{Client: endpoints.Client.WithURL(endpoints.InstanceURLs[0]), Repository: c.repositoryName})
	return answer, c.cluster.ReadInstanceCPU(0) - cpuBefore, err
}
