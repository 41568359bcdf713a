package verify

import "context"

// checkRefFiles checks the protected ref files against the hashes in their keys.
func (c *checker) checkRefFiles(ctx context.Context) error {
	for _, file := range c.state.RefFiles {
		problem, err := c.findContentProblem(c.newKeyReader(ctx, file.Key))
		if err != nil {
			return err
		} else if problem != "" {
			c.addProblem("pack", file.Key, "the initial refs of the fork: %s; run 'packlog repair'", problem)
		}
	}
	return nil
}
