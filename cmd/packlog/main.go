// Command packlog is a leaderless git server on object storage.
package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/signal"
	"slices"
	"syscall"

	"github.com/veltrane/packlog/internal/process/exitcode"
	"github.com/veltrane/packlog/internal/process/timerslack"
)

// commandLine is the grammar of the program.
type commandLine struct {
	Config  string `type:"path" help:"TOML file with flag names as keys. Flags override variables, which override the file." placeholder:"FILE"`
	Version bool   `help:"Print the version and exit."`

	Serve     serveCommand     `cmd:"" help:"Run one server instance."`
	Repo      repoCommand      `cmd:"" help:"Create, fork, rename, protect, delete and restore repositories."`
	Queue     queueCommand     `cmd:"" help:"Add, list and cancel the entries of merge queues."`
	Check     checkCommand     `cmd:"" help:"Report and list the checks of a commit."`
	Namespace namespaceCommand `cmd:"" help:"Remove a tenant."`
	GC        gcCommand        `cmd:"" name:"gc" help:"Compact repositories and delete their garbage."`
	Purge     purgeCommand     `cmd:"" help:"Remove a leaked secret from a repository, and search its forks for it."`
	Verify    verifyCommand    `cmd:"" help:"Check a repository's log, checkpoints and packs."`
	Repair    repairCommand    `cmd:"" help:"Rebuild log slots that the store has lost."`
	Backup    backupCommand    `cmd:"" help:"Create, list, verify, prune and restore snapshots in a second store."`
	Recover   recoverCommand   `cmd:"" help:"Make an rclone copy or a lagging replica of a bucket whole."`
	Log       logCommand       `cmd:"" help:"Show who changed which ref, when, and in which slot."`
	Token     tokenCommand     `cmd:"" help:"Manage access tokens."`
	Webhook   webhookCommand   `cmd:"" help:"Create a webhook secret, or end the delivery of webhooks."`
	Key       keyCommand       `cmd:"" help:"Manage the keys that sign and verify tokens."`

	Doctor      doctorCommand      `cmd:"" help:"Test a bucket's permissions, conditional writes and latency."`
	ShowVersion versionCommand     `cmd:"" name:"version" help:"Print the version."`
	Dev         devCommand         `cmd:"" help:"Run a local cluster with an embedded store."`
	DevStore    devStoreCommand    `cmd:"" hidden:"" help:"Run only the development cluster's S3 store."`
	DevProxy    devProxyCommand    `cmd:"" hidden:"" help:"Run only the development cluster's fault proxy."`
	DevBalancer devBalancerCommand `cmd:"" hidden:"" help:"Run only the development cluster's balancer."`
}

const description = `A leaderless git server on object storage.

Try it with 'packlog dev', which starts a local cluster and prints a push command.`

func init() {
	if slices.Contains(os.Args, "serve") {
		timerslack.Raise()
	}
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// After the first signal, a second one ends the process at once.
	context.AfterFunc(ctx, stop)
	if !signal.Ignored(syscall.SIGHUP) { // nohup ignores it.
		// A closing terminal may send several, so this handler is never removed.
		ctx, _ = signal.NotifyContext(ctx, syscall.SIGHUP)
	}
	os.Exit(run(ctx, os.Args[1:], os.Stdout, os.Stderr))
}

// run executes one command and returns the exit code.
func run(ctx context.Context, arguments []string, stdout, stderr io.Writer) int {
	output := &console{Stdout: stdout, Stderr: stderr}
	selected, err := parseCommand(newParser(output), arguments)
	if err != nil {
		_, _ = fmt.Fprintf(stderr, "packlog: %v\nRun 'packlog [COMMAND] --help' for usage.\n", err)
		return exitcode.Usage
	}
	if err := selected.Run(ctx, output); err != nil {
		_, _ = fmt.Fprintf(stderr, "packlog: %v\n", err)
		return getExitCode(err)
	}
	return exitcode.Success
}
