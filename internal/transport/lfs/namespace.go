package lfs

import (
	"cmp"

	"github.com/veltrane/packlog/internal/repository/repostate"
)

// checkNamespace refuses an upload of size bytes that the settings of its namespace forbid, before that is received or stored.
func checkNamespace(request Request, size int64) error {
	addition := &repostate.AddLFSObjects{Objects: []repostate.LFSObject{{Size: max(size, 0)}}}
	verdict, err := request.Repository.Committer.PreviewGate(request.Context(), &repostate.Operation{AddLFSObjects: addition})
	return cmp.Or(err, checkVerdict(verdict))
}
