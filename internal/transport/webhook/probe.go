package webhook

// startProbe posts one message of slot in the background, during a backoff in which the sweep itself posts nothing.
// If the receiver takes it, the backoff ends, and the rest of the repository follows.
func (c catchUp) startProbe(slot uint64, posted *message) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.waitContext.Err() != nil || !c.timeouts.claimProbe(c.repo.Name) {
		return
	}
	service, repo, head := c.Service, c.repo, c.head
	c.tasks.Go(func() {
		err := service.postMessage(service.taskContext, posted)
		if service.timeouts.releaseProbe(repo.Name); err == nil {
			service.storeReceipt(repo.Name, slot)
			_, _ = service.CatchUp(service.waitContext, repo, head) // The next sweep repeats what this leaves.
		}
	})
}
