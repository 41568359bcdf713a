package gitclient

import (
	"errors"
	"fmt"
	"hash/maphash"
	"strings"
	"sync"

	"github.com/veltrane/packlog/internal/git/protocol"
)

// possibleResendText is in the error that packlog sends to git in place of "ng", if an equal push was applied.
const possibleResendText = "git may have sent them twice"

// pushCounter counts, by repository and commands, the pushes that were applied or may have been.
type pushCounter struct {
	seed   maphash.Seed
	mutex  sync.Mutex
	counts map[uint64]int32
}

// sentPushes covers all Clients of the process, since they may race for one ref.
var sentPushes = &pushCounter{seed: maphash.MakeSeed(), counts: map[uint64]int32{}}

func (p *pushCounter) addCount(hash uint64, delta int32) int32 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.counts[hash] += delta
	return p.counts[hash]
}

// trackPush returns the result of send. The report of a possible resend counts as a rejection only if
// another push with equal commands was sent and not rejected. Any other conflict must get "ng".
func (p *pushCounter) trackPush(repository string, commands []byte, send func() PushResult) PushResult {
	hash := maphash.String(p.seed, repository+string(commands))
	p.addCount(hash, 1)
	result := send()
	remote, isRemote := errors.AsType[*protocol.RemoteError](result.Err)
	switch {
	case result.Outcome == OutcomeRejected:
		p.addCount(hash, -1)
	case !isRemote || !strings.Contains(remote.Message, possibleResendText):
	case p.addCount(hash, -1) > 0:
		return PushResult{Outcome: OutcomeRejected, Err: errors.New("stale info: " + remote.Message)}
	default:
		return PushResult{Outcome: OutcomePartial, Err: fmt.Errorf("expected ng, since no equal push was sent: %w", result.Err)}
	}
	return result
}
