package receivepack

import (
	"fmt"

	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/ingest"
)

const missingObjectsWarningFormat = "warning: the repository lacks Git LFS objects of this push, such as %s\n" +
	"warning: unless they are on another server, checkouts fail until you " + ingest.UploadLFSObjectsAdvice + "\n"

// writeWarning reports the missing Git LFS objects of an accepted push.
func (r *reporter) writeWarning(verdict repostate.Verdict, err error) {
	if err != nil || !verdict.IsAccepted() || r.sideband == nil || len(r.request.missingLFSObjects) == 0 {
		return
	}
	r.stopKeepalive()
	// After a failure, writing the report fails too.
	_ = r.sideband.WriteProgress(fmt.Sprintf(missingObjectsWarningFormat, r.request.missingLFSObjects[0]))
}
