package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"runtime"
	"sync"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/node"
	"github.com/veltrane/packlog/internal/process/exitcode"
	"github.com/veltrane/packlog/internal/process/heaptuner"
	"github.com/veltrane/packlog/internal/process/trace"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/service/ingest"
	"github.com/veltrane/packlog/internal/service/repoadmin"
	"github.com/veltrane/packlog/internal/service/repoimport"
	"github.com/veltrane/packlog/internal/transport/lfs"
)

const importProgressInterval = time.Second

// scanCacheSize holds the lookup tables of 20 million objects. An import or a verification reads little else twice.
const scanCacheSize = 192 << 20

const missingLFSWarningFormat = "warning: %s lacks %d of the Git LFS objects of this import, such as %s\n" +
	"warning: checkouts fail until you " + ingest.UploadLFSObjectsAdvice + " in the source\n"

// importLimits raises the limits on a whole push to those of the stored format: they protect a server from its clients.
var importLimits = pack.Limits{MaxPackSize: 1 << 39, MaxInflatedSize: 1 << 60, MaxObjectCount: 1<<31 - 1}

// messageAfterPhase describes what an import does when a phase of its push has ended.
var messageAfterPhase = map[trace.Phase]string{
	trace.PhaseQueue:    "indexing the objects",
	trace.PhaseIndex:    "checking the history",
	trace.PhaseValidate: "uploading",
}

type repoImportCommand struct {
	nameArgument
	progressFlags
	spoolFlags
	remoteFlags
	Source                string `arg:"" help:"Local repository, bundle file, or HTTP URL of a repository."`
	AuthorizationFile     string `type:"path" placeholder:"FILE" help:"File with the value of the Authorization header for a URL, such as 'Bearer TOKEN'."`
	AllowMalformedHistory bool   `help:"Accept trees that a push refuses, such as those with duplicate or .git entries."`
	Force                 bool   `help:"Overwrite refs that were pushed to, even if that discards commits."`
	// Repack makes the first clones fast. It is off because it triples the time, and the next sweep does the same.
	// Turn it on before a burst of clones or forks. See journal/import.md.
	Repack bool `help:"Optimize for clones before returning. By default a server does so in its next sweep."`
}

// importResult is the JSON result of repo import.
type importResult struct {
	*repoadmin.Description
	UpdatedRefCount int `json:"updated_refs"`
	// MissingLFSOIDs holds the Git LFS objects that the newly imported pointers name and the repository lacks.
	MissingLFSOIDs []string `json:"missing_lfs_oids,omitempty"`
}

func (*repoImportCommand) Help() string {
	return `Copies every ref and the default branch. Repeat it to catch up: refs that an import has set follow the
source, and refs that were pushed are only fast-forwarded. A directory needs git; a bundle or URL does not.

Examples:

	packlog repo import acme/app https://example.com/acme/app.git --allowed-remote-host example.com
	packlog repo import acme/app app.git
	packlog repo import acme/app app.bundle --allow-malformed-history`
}

func (c *repoImportCommand) Run(ctx context.Context, output *console) error {
	if err := c.createSpoolDirectory(); err != nil {
		return err
	}
	if !c.hasRemoteSource() { // An invalid source is reported without a request to the store.
		if _, err := c.openLocalSource(ctx); err != nil {
			return err
		}
	}
	progress := &importProgress{printMessage: func(message string) { c.printProgress(output, c.Name, message) }, printedAt: time.Now()}
	bucket, err := c.openNode(ctx, node.Options{
		Objects:     c.newCacheOptions(scanCacheSize),
		Ingest:      ingest.Options{Limits: ingest.Limits{Limits: importLimits, MaxCommandCount: math.MaxInt32}, SpoolDirectory: c.SpoolDirectory, OnPhase: progress.endPhase},
		Maintenance: maintenance.Options{ThreadCount: runtime.GOMAXPROCS(0), SpoolDirectory: c.SpoolDirectory},
	}, nil)
	if err != nil {
		return err
	}
	defer bucket.Close()
	go heaptuner.Run(ctx, func() int64 { return bucket.Objects.GetStats().MemoryBytes })
	result, err := c.importSource(ctx, bucket, progress, func(oids []string) {
		_, _ = fmt.Fprintf(output.Stderr, missingLFSWarningFormat, c.Name, len(oids), oids[0])
	})
	if err != nil {
		return withRejectionExitCode(err)
	}
	return c.printResult(output, result, "%supdated refs    %d\n", formatDescription(result.Description), result.UpdatedRefCount)
}

func (c *repoImportCommand) openLocalSource(ctx context.Context) (*repoimport.Source, error) {
	source, err := repoimport.OpenSource(ctx, c.Source)
	if errors.Is(err, fs.ErrNotExist) { // The message omits the argument, which may be a URL with a password.
		err = errors.New("the source does not exist: expected a local repository, a bundle, or a URL that starts with https:// or http://")
	}
	if err != nil {
		return nil, cmp.Or(ctx.Err(), withExitCode(exitcode.Usage, err))
	}
	return source, nil
}

func (c *repoImportCommand) importSource(ctx context.Context, bucket *node.Node, progress *importProgress, printWarning func(missingOIDs []string)) (result importResult, err error) {
	openSource, description := c.openLocalSource, c.Source
	if c.hasRemoteSource() {
		remotes := c.newRemotes(bucket, lfs.NewHandler(lfs.Options{Store: bucket.Store, SpoolDirectory: c.SpoolDirectory, MaxObjectSize: importLimits.MaxPackSize}), nil)
		defer remotes.Close()
		openSource = func(ctx context.Context) (*repoimport.Source, error) { return c.openRemoteSource(ctx, bucket, remotes) }
		description = "the remote" // Its URL may hold a password.
	}
	importer := repoimport.Importer{
		Ingester: bucket.Ingester, Repository: bucket.Repositories.Open(c.Name),
		OpenSource: func() (*repoimport.Source, error) {
			source, err := openSource(ctx)
			if err != nil {
				return nil, err
			}
			for _, name := range source.ListOneLevelRefs() {
				progress.printLine("importing " + name + " as " + repoimport.RenameOneLevelRef(name))
			}
			return source, nil
		},
		Actor: c.Actor, Force: c.Force, Progress: progress, SpoolDirectory: c.SpoolDirectory,
		OnMissingLFSObjects: func(oids []string) { // The repack may yet fail or be interrupted.
			result.MissingLFSOIDs = oids
			printWarning(oids)
		},
		BatchLimit: bucket.Maintainer.GetSegmentLimit(),
		OnBatch:    func(commitCount int) { progress.printLine(fmt.Sprintf("stored %d commits", commitCount)) },
	}
	if c.AllowMalformedHistory {
		importer.OnMalformedObject = func(cause error) { progress.printLine("accepting " + cause.Error()) }
	}
	progress.printLine("reading " + description)
	if result.UpdatedRefCount, err = importer.Run(ctx); err != nil {
		return result, err
	}
	if c.Repack {
		progress.printLine("optimizing for clones")
		err = bucket.Maintainer.Optimize(ctx, c.Name, maintenance.Observer{OnProgress: func(_ reponame.Name, message string) { progress.printLine(message) }})
	} else if result.UpdatedRefCount > 0 {
		err = bucket.Maintainer.RequestFirstRepack(ctx, c.Name)
	}
	if err != nil {
		return result, fmt.Errorf("the refs are imported, but not optimized: %w", err)
	}
	result.Description, err = bucket.Admin.Describe(ctx, c.Name)
	return result, err
}

// importProgress prints the steps of an import. As an io.Writer it counts the bytes of the pack.
type importProgress struct {
	mutex        sync.Mutex
	printMessage func(message string)
	byteCount    uint64
	printedAt    time.Time
}

func (p *importProgress) Write(data []byte) (int, error) {
	p.byteCount += uint64(len(data))
	if time.Since(p.printedAt) >= importProgressInterval {
		p.printedAt = time.Now()
		p.printLine("read " + humanize.IBytes(p.byteCount))
	}
	return len(data), nil
}

func (p *importProgress) endPhase(phase trace.Phase, _ time.Duration) {
	if message, found := messageAfterPhase[phase]; found {
		p.printLine(message)
	}
}

// printLine is safe for concurrent use.
func (p *importProgress) printLine(message string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.printMessage(message)
}
