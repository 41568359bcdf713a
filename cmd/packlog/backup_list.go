package main

import (
	"context"
	"fmt"
	"text/tabwriter"
	"time"

	"github.com/veltrane/packlog/internal/maintenance/backup/archive"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

type backupListCommand struct {
	backupFlags
	unusedStoreFlags
	Name reponame.Name `arg:"" optional:"" placeholder:"NAMESPACE/NAME" help:"Show the status and the slot of this repository in each snapshot."`
}

// unusedStoreFlags lets a script pass the same flags to all backup commands.
type unusedStoreFlags struct {
	Store      string `hidden:""`
	S3Endpoint string `hidden:"" name:"s3-endpoint"`
}

func (*backupListCommand) Help() string {
	return `Snapshots are listed oldest first. SIZE is what a restore reads, most of which snapshots share.

Examples:

	packlog backup list --backup-store s3://backups/git
	packlog backup list acme/web --json`
}

func (c *backupListCommand) Run(ctx context.Context, output *console) error {
	store, err := c.openBackup(ctx)
	if err != nil {
		return err
	}
	backup := archive.Open(store)
	table := tabwriter.NewWriter(output.Stdout, 0, 0, 2, ' ', 0)
	if c.Name != "" {
		return c.listVersions(ctx, output, backup, table)
	}
	snapshots, err := backup.ListSnapshots(ctx)
	if err != nil {
		return withBackupExitCode(err)
	} else if c.JSON {
		return output.printJSON(map[string]any{"snapshots": append([]archive.Snapshot{}, snapshots...)})
	}
	_, _ = fmt.Fprintln(table, "SNAPSHOT\tSTARTED\tDURATION\tREPOSITORIES\tDAMAGED\tSIZE\tSTORE")
	for _, snapshot := range snapshots {
		if snapshot.IsUnreadable {
			_, _ = fmt.Fprintf(table, "%d\tunreadable\t\t\t\t\t\n", snapshot.Number)
			continue
		}
		_, _ = fmt.Fprintf(table, "%d\t%s\t%s\t%d\t%d\t%s\t%s\n", snapshot.Number, snapshot.StartedAt.Format(time.RFC3339),
			snapshot.FinishedAt.Sub(snapshot.StartedAt).Round(time.Second), snapshot.RepositoryCount, snapshot.DamagedCount,
			formatByteCount(snapshot.ByteCount), snapshot.Source.URL)
	}
	return table.Flush()
}

func (c *backupListCommand) listVersions(ctx context.Context, output *console, backup archive.Archive, table *tabwriter.Writer) error {
	versions, err := backup.ListVersions(ctx, c.Name)
	if err != nil {
		return withBackupExitCode(err)
	} else if c.JSON {
		return output.printJSON(map[string]any{"repository": c.Name, "snapshots": versions})
	}
	_, _ = fmt.Fprintln(table, "SNAPSHOT\tSTARTED\tSTATUS\tSLOT\tPROBLEM")
	for _, version := range versions {
		_, _ = fmt.Fprintf(table, "%d\t%s\t%s\t%d\t%s\n",
			version.SnapshotNumber, version.StartedAt.Format(time.RFC3339), version.Status, version.Slot, version.Problem)
	}
	return table.Flush()
}
