// Package exitcode defines the exit codes of packlog and packlog-bench. They are
// an API, listed in docs/configuration.md.
package exitcode

// The exit codes.
const (
	Success     = 0
	Failure     = 1
	Usage       = 2
	NotFound    = 3
	Conflict    = 4
	CheckFailed = 5
	Interrupted = 130
)
