package webhook

// startProbe posts one message of slot in the background, during a backoff in which the sweep itself posts nothing.
// If the receiver takes it, the backoff ends, and the rest of the repository follows.
func (c catchUpRun) startProbe(slot uint64, posted *message) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.timeouts.claimProbe(c.repo.Name) {
		return
	}
	target, repo, head := c.receiver, c.repo, c.head
	if !target.beginTaskLocked() {
		return
	}
	go func() {
		defer target.endTask()
		err := target.postMessage(target.taskContext, posted)
		if target.timeouts.releaseProbe(repo.Name); err == nil {
			target.storeReceipt(repo.Name, slot)
			_, _ = target.catchUp(target.waitContext, repo, head, true) // The next sweep repeats what this leaves.
		}
	}()
}
