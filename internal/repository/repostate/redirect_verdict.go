package repostate

import (
	"strings"

	"github.com/veltrane/packlog/internal/repository/reponame"
)

// NewRedirectVerdict returns the verdict that a redirect to target gives to every write.
func NewRedirectVerdict(target reponame.Name) Verdict {
	state := State{Metadata: Metadata{Status: Redirected, RenameTarget: target}}
	return state.checkActive()
}

// IsRedirect reports whether v is from a redirect, which may have been removed since
// an earlier copy got it. A rejection from during the rename differs, and is final for all copies.
func (v Verdict) IsRedirect() bool {
	return v.Code == Renamed && strings.HasPrefix(v.Message, NewRedirectVerdict("").Message)
}
