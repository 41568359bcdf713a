package archive

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/veltrane/packlog/internal/maintenance/backup/transfer"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// maxProblemCount bounds a report: one lost prefix can damage millions of repositories.
const maxProblemCount = 1000

// Problem is damage that a command found, and that did not stop its work on other repositories.
type Problem struct {
	// Repository is empty for damage of the index.
	Repository reponame.Name `json:"repository"`
	Message    string        `json:"message"`
}

// ProblemList collects the first 1,000 problems. It is safe for concurrent use.
type ProblemList struct {
	mutex         sync.Mutex
	problems      []Problem
	hasUnreadBlob atomic.Bool
}

// Add records a problem of the repository name, unless message is empty.
func (l *ProblemList) Add(name reponame.Name, message string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if message != "" && len(l.problems) < maxProblemCount {
		l.problems = append(l.problems, Problem{name, message})
	}
}

func (l *ProblemList) isFull() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.problems) == maxProblemCount
}

// AddLoss records err if it reports a lost blob, and returns any other error.
func (l *ProblemList) AddLoss(name reponame.Name, err error) error {
	if !transfer.IsLost(err) {
		return err
	}
	if errors.Is(err, objstore.ErrCorrupt) {
		l.hasUnreadBlob.Store(true)
	}
	l.Add(name, "the backup is damaged: "+err.Error())
	return nil
}

// HasUnreadBlob reports whether a loss was only that the store fails the reads of a blob, which may be intact.
func (l *ProblemList) HasUnreadBlob() bool { return l.hasUnreadBlob.Load() }

// ListSorted returns the distinct problems by repository. The result is not nil.
func (l *ProblemList) ListSorted() []Problem {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	problems := append([]Problem{}, l.problems...)
	slices.SortFunc(problems, func(left, right Problem) int {
		return cmp.Or(cmp.Compare(left.Repository, right.Repository), cmp.Compare(left.Message, right.Message))
	})
	return slices.Compact(problems)
}
