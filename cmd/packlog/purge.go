package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/purge"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/exitcode"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

type purgeCommand struct {
	collectorFlags
	maintenanceMemoryFlag
	Name           reponame.Name `arg:"" placeholder:"NAMESPACE/NAME" help:"Repository."`
	ObjectIDs      []string      `name:"object" sep:"none" xor:"objects" placeholder:"ID" help:"Full ID of a git object to remove, with the commits that reach it. Repeatable."`
	LFSObjectIDs   []string      `name:"lfs-object" sep:"none" xor:"lfs-objects" placeholder:"SHA256" help:"Hash of a Git LFS object to remove, with the commits that point to it. Repeatable."`
	ObjectsOf      reponame.Name `xor:"objects,lfs-objects" placeholder:"NAME" help:"Remove the objects for which a purge of NAME with --all-unreachable has found holders."`
	DeletionSlots  []uint64      `name:"deletion" xor:"deletions" placeholder:"SLOT" help:"Remove for good the repository of that name that was deleted in SLOT. Repeatable."`
	AllUnreachable bool          `xor:"objects,lfs-objects,deletions" help:"Remove every git and Git LFS object that no ref reaches, and the deleted repositories of that name."`
	purgeWaitFlag
}

type purgeWaitFlag struct {
	Wait bool `default:"true" negatable:"" help:"Search again after 16 minutes, when no delayed upload can reach the store any more."`
}

func (*purgeCommand) Help() string {
	return `Rewrite or delete every ref that reaches the object first. With --object, all other former ref values stay
restorable. It exits with 4 while a ref, a fork or a source holds the object, names them, and can be repeated.
It deletes the object at once, and then waits 16 minutes for delayed uploads unless --no-wait is given.

Examples:

	packlog purge acme/web --object $(git hash-object secret.pem)
	packlog purge acme/web --lfs-object $(sha256sum dump.bin | cut -c 1-64)
	packlog purge acme/web --all-unreachable --no-wait`
}

func (c *purgeCommand) Run(ctx context.Context, output *console) error {
	ids, gitErr := parseObjectIDs(c.ObjectIDs)
	lfsIDs, lfsErr := parseIDFlag(c.LFSObjectIDs, "--lfs-object %q is not a SHA-256 of 64 hexadecimal digits", object.SHA256)
	err := cmp.Or(gitErr, lfsErr)
	if err == nil && len(ids)+len(lfsIDs)+len(c.DeletionSlots) == 0 && c.ObjectsOf == "" && !c.AllUnreachable {
		err = errors.New("expected --object ID, --lfs-object SHA256, --objects-of NAME, --deletion SLOT or --all-unreachable")
	}
	if err != nil {
		return withExitCode(exitcode.Usage, err)
	}
	c.memoryLimit, c.detectsCorruption = int64(c.MaintenanceMemory), c.AllUnreachable || len(c.DeletionSlots) > 0
	request := purge.Request{
		ObjectIDs: ids, LFSObjectIDs: lfsIDs, ObjectsOf: c.ObjectsOf, KeepsOtherObjects: !c.AllUnreachable, DeletionSlots: c.DeletionSlots, AwaitsDelayedUploads: c.Wait,
	}
	return c.runPurge(ctx, output, c.Name, request)
}

func (c *collectorFlags) runPurge(ctx context.Context, output *console, name reponame.Name, request purge.Request) error {
	summary := &gcSummary{objectFlags: " --objects-of " + string(cmp.Or(request.ObjectsOf, name))}
	if request.KeepsOtherObjects && len(request.ObjectIDs)+len(request.LFSObjectIDs) > 0 {
		var flags strings.Builder
		for _, id := range request.ObjectIDs {
			fmt.Fprintf(&flags, " --object %s", id)
		}
		for _, id := range request.LFSObjectIDs {
			fmt.Fprintf(&flags, " --lfs-object %s", id)
		}
		summary.objectFlags = flags.String()
	}
	return c.runCollector(ctx, output, name, summary, func(maintainer *maintenance.Maintainer, observer maintenance.Observer) (int, error) {
		ctx, isVersioned := objstore.DetectVersioning(ctx)
		result, err := maintainer.RunPurge(ctx, name, request, observer)
		summary.Holders, summary.UnverifiedRelatives, summary.IsFinal = result.Holders, result.UnverifiedRelatives, &result.IsFinal
		summary.RemovedLFSObjectCount, summary.KeptLFSObjects, summary.IsVersioned = result.RemovedLFSObjectCount, result.KeptLFSObjects, isVersioned.Load()
		return result.AbortedUploadCount, err
	})
}
