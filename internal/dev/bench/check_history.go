package bench

import (
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/dev/bench/report"
	"github.com/veltrane/packlog/internal/dev/historycheck"
)

// CheckHistory checks the saved record of a Chaos run. It needs no cluster.
type CheckHistory struct {
	File string `arg:"" type:"path" help:"The file that chaos --history wrote."`
}

// Run implements the command.
func (c *CheckHistory) Run(h *Harness) error {
	file, err := os.Open(c.File)
	if err != nil {
		return err
	}
	defer file.Close()
	operations, err := historycheck.Read(file)
	if err != nil {
		return fmt.Errorf("%s is not a record that chaos --history wrote: %w", c.File, err)
	}
	if len(operations) == 0 {
		return fmt.Errorf("%s has no operations", c.File)
	}
	run, instances := &report.Run{Label: "saved record", Server: "packlog"}, map[string]bool{}
	for _, operation := range operations {
		instances[operation.Instance] = true
		run.InstanceCount, run.Seconds = len(instances), max(run.Seconds, operation.Return.Seconds())
	}
	h.checkOperations(run, operations)
	h.Report.Runs = append(h.Report.Runs, run)
	return nil
}

// checkOperations adds each violation in operations to run as a failure.
func (h *Harness) checkOperations(run *report.Run, operations []*historycheck.Operation) {
	h.logf("checking %d operations", len(operations))
	start := time.Now()
	for _, violation := range historycheck.Check(operations) {
		run.AddFailure(fmt.Errorf("%s: violated %q: %s", violation.Repository, violation.Rule, violation.Detail))
	}
	answered := slices.DeleteFunc(slices.Clone(operations), func(operation *historycheck.Operation) bool { return operation.Outcome == historycheck.OutcomeUnknown })
	run.AddMetric("checked operations", float64(len(operations)), "")
	run.AddMetric("operations with an answer", float64(len(answered)), "")
	run.AddMetric("check time", time.Since(start).Seconds(), "s")
}
