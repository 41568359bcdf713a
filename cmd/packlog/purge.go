package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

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
	ObjectsOf      reponame.Name `xor:"objects" placeholder:"NAME" help:"Remove the objects for which a purge of NAME with --all-unreachable has found holders."`
	DeletionSlots  []uint64      `name:"deletion" xor:"deletions" placeholder:"SLOT" help:"Remove for good the repository of that name that was deleted in SLOT. Repeatable."`
	AllUnreachable bool          `xor:"objects,deletions" help:"Remove every object that no ref reaches, and the deleted repositories of that name."`
	purgeWaitFlag
}

type purgeWaitFlag struct {
	Wait bool `default:"true" negatable:"" help:"Search again after 16 minutes, when no delayed upload can reach the store any more."`
}

func (*purgeCommand) Help() string {
	return `Rewrite or delete every ref that reaches the object first. With --object, all other former ref values stay
restorable. It exits with 4 while a ref, a fork or a source holds the object, or a Git LFS object stays, and can be repeated.
It deletes the object at once, and then waits 16 minutes for delayed uploads unless --no-wait is given.

Examples:

	packlog purge acme/web --object $(git hash-object secret.pem)
	packlog purge acme/web --all-unreachable --no-wait`
}

func (c *purgeCommand) Run(ctx context.Context, output *console) error {
	ids, err := parseObjectIDs(c.ObjectIDs)
	if err == nil && len(ids)+len(c.DeletionSlots) == 0 && c.ObjectsOf == "" && !c.AllUnreachable {
		err = errors.New("expected --object ID, --objects-of NAME, --deletion SLOT or --all-unreachable")
	}
	if err != nil {
		return withExitCode(exitcode.Usage, err)
	}
	c.memoryLimit, c.detectsCorruption = int64(c.MaintenanceMemory), c.AllUnreachable || len(c.DeletionSlots) > 0
	request := purge.Request{ObjectIDs: ids, ObjectsOf: c.ObjectsOf, KeepsOtherObjects: !c.AllUnreachable, DeletionSlots: c.DeletionSlots, AwaitsDelayedUploads: c.Wait}
	c.failsForLargeObjects = true
	return c.runPurge(ctx, output, c.Name, request)
}

func (c *collectorFlags) runPurge(ctx context.Context, output *console, name reponame.Name, request purge.Request) error {
	summary := &gcSummary{objectFlags: " --objects-of " + string(cmp.Or(request.ObjectsOf, name))}
	if request.KeepsOtherObjects && len(request.ObjectIDs) > 0 {
		var flags strings.Builder
		for _, id := range request.ObjectIDs {
			fmt.Fprintf(&flags, " --object %s", id)
		}
		summary.objectFlags = flags.String()
	}
	return c.runCollector(ctx, output, name, summary, func(maintainer *maintenance.Maintainer, observer maintenance.Observer) (int, error) {
		ctx, isVersioned := objstore.DetectVersioning(ctx)
		result, err := maintainer.RunPurge(ctx, name, request, observer)
		summary.Holders, summary.UnverifiedRelatives, summary.IsFinal = result.Holders, result.UnverifiedRelatives, &result.IsFinal
		summary.KeptLargeObjects, summary.IsVersioned = result.KeptLargeObjects, isVersioned.Load()
		return result.AbortedUploadCount, err
	})
}
