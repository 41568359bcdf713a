package historycheck

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"runtime"
	"slices"
	"unique"

	"golang.org/x/sync/errgroup"
)

// Write encodes operations as JSON lines.
func Write(output io.Writer, operations []*Operation) error {
	const batchSize = 4096
	writer := bufio.NewWriter(output)
	for batch := range slices.Chunk(operations, batchSize) {
		lines := make([][]byte, len(batch))
		runInParallel(len(batch), func(index int) { lines[index], _ = json.Marshal(batch[index]) }) // Every Operation has an encoding.
		for _, line := range lines {
			_, _ = writer.Write(append(line, '\n')) // Flush reports a failed write.
		}
	}
	return writer.Flush()
}

// Read decodes the output of Write, and returns an error for an operation that Check cannot interpret.
func Read(input io.Reader) ([]*Operation, error) {
	var operations []*Operation
	var decoders errgroup.Group
	decoders.SetLimit(runtime.GOMAXPROCS(0))
	scanner := bufio.NewScanner(input)
	scanner.Buffer(nil, math.MaxInt)
	for lineNumber := 1; scanner.Scan(); lineNumber++ {
		line, operation := bytes.Clone(bytes.TrimSpace(scanner.Bytes())), &Operation{}
		if len(line) == 0 {
			continue
		}
		operations = append(operations, operation)
		decoders.Go(func() error {
			if err := operation.decode(line); err != nil {
				return fmt.Errorf("line %d: %w", lineNumber, err)
			}
			return nil
		})
	}
	if err := errors.Join(decoders.Wait(), scanner.Err()); err != nil {
		return nil, err
	}
	return operations, nil
}

func (o *Operation) decode(line []byte) error {
	if err := json.Unmarshal(line, o); err != nil {
		return err
	}
	for ref, value := range o.Refs { // Assignment replaces the key, so all listings share one copy of each name.
		o.Refs[unique.Make(ref).Value()] = value
	}
	switch {
	case !slices.Contains(kinds, o.Kind):
		return fmt.Errorf("kind is %q, expected one of %q", o.Kind, kinds)
	case !slices.Contains(outcomes, o.Outcome):
		return fmt.Errorf("outcome is %q, expected one of %q", o.Outcome, outcomes)
	case o.Return < o.Call:
		return fmt.Errorf("return_ns %d is less than call_ns %d", o.Return, o.Call)
	case o.Kind == KindPush && !isInOneGroup(o.Updates):
		return fmt.Errorf("updates is %v, expected one or more refs of one directory", o.Updates)
	}
	return nil
}

func isInOneGroup(updates []Update) bool {
	return len(updates) > 0 && !slices.ContainsFunc(updates, func(update Update) bool { return getGroup(update.Ref) != getGroup(updates[0].Ref) })
}
