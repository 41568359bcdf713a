// Command packlog-bench measures packlog under its target workloads, and checks every answer.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/alecthomas/kong"

	"github.com/veltrane/packlog/internal/dev/bench"
	"github.com/veltrane/packlog/internal/dev/bench/repogen"
	"github.com/veltrane/packlog/internal/dev/bench/report"
	"github.com/veltrane/packlog/internal/process/exitcode"
)

// commandLine is the grammar of the program. A command's Run method may take a
// context.Context, which SIGINT and SIGTERM cancel, and a *bench.Harness.
type commandLine struct {
	bench.Options
	JSON bool `help:"Print the report as JSON."`

	Single          bench.Single          `cmd:"" help:"Small pushes to a quiet repository, one at a time."`
	Burst           bench.Burst           `cmd:"" help:"300 pushes to 300 branches in 2 s, and at once."`
	BurstClones     bench.BurstClones     `cmd:"" help:"The burst on cold instances, among 2,000 clones in 10 s."`
	BurstFaults     bench.BurstFaults     `cmd:"" help:"The burst during collection, with failing instances and a failing store."`
	Steady          bench.Steady          `cmd:"" help:"10 pushes per second to one repository."`
	Sustained       bench.Sustained       `cmd:"" help:"1,000 agents push to one repository for 5 minutes."`
	NewBranches     bench.NewBranches     `cmd:"" help:"300 pushes create branches beside 50,000 others."`
	Deletions       bench.Deletions       `cmd:"" help:"30 pushes per second beside 200,000 branches, without and with 100 deletions per second."`
	Busy            bench.Busy            `cmd:"" help:"200 pushes per second to 30 repositories with Zipf popularity."`
	Watchers        bench.Watchers        `cmd:"" help:"30 pushes per second among 3,000 event streams, and among 2,000 ref listings per second."`
	Sweeps          bench.Sweeps          `cmd:"" help:"30 pushes per second while 35,000 other repositories are due for collection."`
	Mixed           bench.Mixed           `cmd:"" help:"All traffic of a fleet at once: 2,750 pushes per second, merges, fetches, checkouts and event streams."`
	Trunk           bench.Trunk           `cmd:"" help:"16 agents rebase and race for the default branch."`
	Land            bench.Land            `cmd:"" help:"300 agents merge their branches into the default branch at once, through the API."`
	Queue           bench.Queue           `cmd:"" help:"Agents land through a merge queue of 300 entries, while a CI of 2 s tests each candidate."`
	LatePush        bench.LatePush        `cmd:"" help:"Stock git pushes one file from a clone that is 1,040 updates behind."`
	Forks           bench.Forks           `cmd:"" help:"A fork for each of 60 agents, of a source with 100,000 branches."`
	Duplicates      bench.Duplicates      `cmd:"" help:"150 agents push the same 8,000 files."`
	Lockfile        bench.Lockfile        `cmd:"" help:"300 agents each insert one line into a file of 1.2 MB."`
	History         bench.History         `cmd:"" help:"A cold instance on a repository with 50,000 pushes."`
	Wake            bench.Wake            `cmd:"" help:"The first clone or push of an idle repository, on a cold instance."`
	Clone           bench.Clone           `cmd:"" help:"Server CPU per clone and fetch, against git http-backend."`
	Reads           bench.Reads           `cmd:"" help:"Server CPU of every kind of fetch and API read, cold and warm, against git."`
	CloneThroughput bench.CloneThroughput `cmd:"" help:"Clones per second against the number of instances."`
	Import          bench.Import          `cmd:"" help:"The first push of 400,000 objects, against git index-pack."`
	Fleet           bench.Fleet           `cmd:"" help:"Zipf traffic over 100,000 repositories, with creations."`
	Cost            bench.Cost            `cmd:"" help:"Idle instances, idle repositories, and settled bytes against git gc."`
	Caches          bench.Caches          `cmd:"" help:"Cache sizes and resident memory under a working set several times the cache limits."`
	Noisy           bench.Noisy           `cmd:"" help:"Small pushes on an instance of 2 GiB, while other tenants try to exhaust it."`
	Generate        bench.Generate        `cmd:"" help:"Write a generated monorepo, or another shape, as a bare repository."`
	Prepare         bench.Prepare         `cmd:"" help:"Import, settle and age a repository in --data, for runs with --prepared."`
	Plot            plotCommand           `cmd:"" help:"Draw JSON reports as an SVG file."`
	TimeTable       bench.TimeTable       `cmd:"" help:"Print one breakdown for the --trace files of several generators or runs."`
	Monitor         monitorCommand        `cmd:"" help:"Serve the resource use and the request logs of this machine, for --monitor-url."`
	Chaos           bench.Chaos           `cmd:"" help:"Conflicting traffic under every fault, checked against the guarantees."`
	CheckHistory    bench.CheckHistory    `cmd:"" help:"Check a record that chaos --history wrote."`
	StoreShard      storeShardCommand     `cmd:"" hidden:"" help:"Run one shard of a store in memory."`
	StoreFrontend   storeFrontendCommand  `cmd:"" hidden:"" help:"Serve the S3 API of those shards."`
}

const description = `Measures packlog under its target workloads, and checks every answer.

Each workload starts its own cluster, unless --ready-file or --urls names a running one.
Instances inherit PACKLOG_* variables. Progress goes to standard error.`

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// After the first signal, a second one ends the process at once.
	context.AfterFunc(ctx, stop)
	os.Exit(run(ctx, os.Args[1:], os.Stdout, os.Stderr))
}

// run executes one command and returns the exit code.
func run(ctx context.Context, arguments []string, stdout, stderr io.Writer) int {
	var flags commandLine
	parser := kong.Must(&flags,
		kong.Name("packlog-bench"),
		kong.Description(description),
		kong.Vars{"shapes": strings.Join(repogen.GetShapeNames(), ", ")},
		kong.Writers(stdout, stderr),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, WrapUpperBound: 120}),
		kong.BindTo(ctx, (*context.Context)(nil)),
	)
	command, err := parser.Parse(arguments)
	if err == nil {
		err = checkRanges(command.Flags())
	}
	if err != nil {
		_, _ = fmt.Fprintf(stderr, "packlog-bench: %v\nRun 'packlog-bench [WORKLOAD] --help' for usage.\n", err)
		return exitcode.Usage
	}
	harness := bench.NewHarness(command.Selected().Name, flags.Options, stderr)
	err = errors.Join(command.Run(harness), harness.Close(), writeReport(stdout, &harness.Report, flags.JSON))
	if err != nil {
		_, _ = fmt.Fprintf(stderr, "packlog-bench: %v\n", err)
	}
	switch {
	case ctx.Err() != nil:
		return exitcode.Interrupted
	case err != nil:
		return exitcode.Failure
	case harness.Report.GetFailureCount() > 0:
		return exitcode.CheckFailed
	}
	return exitcode.Success
}

// writeReport prints the finished runs, if there are any.
func writeReport(output io.Writer, results *report.Report, isJSON bool) error {
	switch {
	case len(results.Runs) == 0:
		return nil
	case isJSON:
		return json.NewEncoder(output).Encode(results)
	}
	return results.WriteTable(output)
}
