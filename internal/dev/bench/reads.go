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
	Match      *regexp.Regexp `help:"Run only the requests whose name matches this regular expression." default:"." placeholder:"PATTERN"`
	Repeats    int            `help:"Report the median of this many warm runs, each on a new instance." default:"1" positive:""`
	SkipCold   bool           `help:"Measure only warm requests."`
	Unrepacked bool           `help:"Leave the pushed pack as it is on both servers, as right after an import."`
}

// readComparison is one repository on an instance and on local disk.
type readComparison struct {
	*Harness
	*Reads
	repositoryName string
	git            stockgit.Directory
}

// readMeasurement holds the results of one case.
type readMeasurement struct {
	readcase.Case
	run *report.Run
	// checkedDigest is that of the last answer that was compared with git's.
	checkedDigest     [sha256.Size]byte
	byteRatio         float64
	serverCPU, gitCPU []time.Duration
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
	if err := w.importFixture(ctx, h, f); err != nil {
		return err
	}
	return stockgit.RunInTemporaryRepository(ctx, func(git stockgit.Directory) error {
		if err := w.copyToGit(ctx, repository, git); err != nil {
			return err
		}
		cases, err := readcase.ListCases(ctx, git)
		if err != nil {
			return err
		}
		fullClone := cases[0]
		cases = slices.DeleteFunc(cases, func(request readcase.Case) bool { return !w.Match.MatchString(request.GetName()) })
		return readComparison{h, w, f.name, git}.measureCases(ctx, fullClone, cases)
	})
}

func (w *Reads) importFixture(ctx context.Context, h *Harness, f *fixture) error {
	if !w.Unrepacked {
		return h.importFixtures(ctx, f)
	}
	if err := w.restartInstance(ctx, h); err != nil {
		return err
	}
	return h.cluster.RunWithoutLatency(ctx, func() error { return f.importRepository(ctx, f.getInstanceClient(0)) })
}

func (w *Reads) restartInstance(ctx context.Context, h *Harness) error {
	if w.Unrepacked {
		return h.cluster.RestartWithEnvironment(ctx, "PACKLOG_COMPACTION=false", "PACKLOG_SWEEP_INTERVAL=0")
	}
	return h.cluster.Restart(ctx, "")
}

// copyToGit ends with git gc, which writes bitmaps and a commit graph, unless w.Unrepacked is set.
func (w *Reads) copyToGit(ctx context.Context, repository *repogen.Repository, git stockgit.Directory) error {
	if err := git.AddPack(ctx, repository.Pack); err != nil {
		return err
	}
	var commands []byte
	for _, ref := range repository.Refs {
		commands = fmt.Appendln(commands, "create", ref.Name, ref.ID)
	}
	if _, err := git.RunWithInput(ctx, commands, "update-ref", "--stdin"); err != nil || w.Unrepacked {
		return err
	}
	_, err := git.Run(ctx, "gc", "--quiet")
	return err
}

// measureCases sends each case to a new instance, and then all of them to one that
// has served fullClone. That one has the packs in memory, but no answer of the others.
func (c readComparison) measureCases(ctx context.Context, fullClone readcase.Case, cases []readcase.Case) error {
	measurements := make([]readMeasurement, len(cases))
	for index, request := range cases {
		measurements[index].Case = request
		if err := c.measureCold(ctx, &measurements[index]); err != nil {
			return err
		}
	}
	for range c.Repeats {
		if err := c.measureWarm(ctx, fullClone, measurements); err != nil {
			return err
		}
	}
	for _, m := range measurements {
		serverCPU, gitCPU := findMedian(m.serverCPU), findMedian(m.gitCPU)
		m.run.AddMetric("bytes / git", m.byteRatio, "")
		m.run.AddMetric("server CPU, warm", report.ToMilliseconds(serverCPU), "ms")
		m.run.AddMetric("CPU of git", report.ToMilliseconds(gitCPU), "ms")
		c.Report.AddRatio("warm server CPU / git, "+m.GetName(), serverCPU.Seconds(), gitCPU.Seconds())
	}
	return nil
}

func findMedian(samples []time.Duration) time.Duration {
	return slices.Sorted(slices.Values(samples))[len(samples)/2]
}

func (c readComparison) measureCold(ctx context.Context, m *readMeasurement) (err error) {
	if c.SkipCold {
		m.run = &report.Run{Label: m.GetName(), Server: c.cluster.GetEndpoints().ServerName, InstanceCount: 1}
		c.Report.Runs = append(c.Report.Runs, m.run)
		return nil
	}
	if err := c.restartInstance(ctx, c.Harness); err != nil {
		return err
	}
	var answer []byte
	var cpu time.Duration
	m.run, err = c.measureRun(ctx, c.cluster, m.GetName(), func(results *recorder) {
		var sendErr error
		answer, cpu, sendErr = c.sendCase(ctx, m.Case)
		results.recordOperation("cold", results.startedAt, sendErr)
	})
	if err != nil {
		return err
	}
	m.run.AddMetric("server CPU, cold", report.ToMilliseconds(cpu), "ms")
	_, err = m.compareWithGit(ctx, c.git, answer)
	return err
}

func (c readComparison) measureWarm(ctx context.Context, fullClone readcase.Case, measurements []readMeasurement) error {
	if err := c.restartInstance(ctx, c.Harness); err != nil {
		return err
	}
	return c.cluster.RunWithoutLatency(ctx, func() error {
		if _, _, err := c.sendCase(ctx, fullClone); err != nil {
			return err
		}
		for index := range measurements {
			m := &measurements[index]
			answer, serverCPU, sendErr := c.sendCase(ctx, m.Case)
			gitCPU, gitErr := m.compareWithGit(ctx, c.git, answer)
			if err := cmp.Or(sendErr, gitErr); err != nil {
				return fmt.Errorf("%s: %w", m.GetName(), err)
			}
			m.serverCPU, m.gitCPU = append(m.serverCPU, serverCPU), append(m.gitCPU, gitCPU)
		}
		return nil
	})
}

// compareWithGit returns git's CPU time. It checks answer unless that equals the last one.
func (m *readMeasurement) compareWithGit(ctx context.Context, git stockgit.Directory, answer []byte) (time.Duration, error) {
	cpuBefore := stockgit.GetConsumedCPU()
	expected, err := m.RunGit(ctx, git)
	cpu := stockgit.GetConsumedCPU() - cpuBefore
	if digest := sha256.Sum256(answer); err == nil && digest != m.checkedDigest {
		m.checkedDigest, m.byteRatio = digest, float64(len(answer))/float64(max(len(expected), 1))
		m.run.AddFailure(m.Check(ctx, git, answer, expected))
	}
	return cpu, err
}

func (c readComparison) sendCase(ctx context.Context, request readcase.Case) (answer []byte, serverCPU time.Duration, err error) {
	endpoints, cpuBefore := c.cluster.GetEndpoints(), c.cluster.ReadInstanceCPU(0)
	answer, err = request.Send(ctx, readcase.Server{Client: endpoints.Client.WithURL(endpoints.InstanceURLs[0]), Repository: c.repositoryName})
	return answer, c.cluster.ReadInstanceCPU(0) - cpuBefore, err
}
