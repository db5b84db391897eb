package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"
	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"
	"golang.org/x/term"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/client"
	"github.com/nalora-cloud/holdfast/internal/controller/apiserver"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intentfile"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

const (
	// importConcurrency is the most transactions in flight.
	importConcurrency = 4
	// maximumBatchBytes limits a transaction of more than one operation.
	maximumBatchBytes = 1 << 20
)

func newImportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "import -f FILE",
		Short: "Load intent of any size, in many transactions",
		Long: `Load intent of any size. import checks the syntax and the values of every
resource first, then sends transactions in dependency order. It is not atomic:
a rejected transaction, as for a missing reference, stops it and leaves the
earlier ones applied. After a conflict it first sends the remaining changes of
existing resources as one transaction, because they may be valid only together.
Repeating an import is safe. The version that get writes into a file is no
precondition.`,
		Example: "  holdfast get all -o yaml > intent.yaml\n  holdfast import -f intent.yaml",
		Args:    cobra.NoArgs,
	}
	paths := addFileFlag(command.Flags())
	batchSize := command.Flags().Int("batch-size", 1000, "most operations per transaction, unless changes are valid only together")
	var wait waitOptions
	wait.addFlags(command.Flags(), time.Minute)
	return defineOperatorCommand(command, operatorOptions{disableHedging: true}, func(o *operator, _ []string) error {
		if *batchSize < 1 || *batchSize > intent.MaxOperations {
			return newExitError(exitInvalid, "--batch-size %d is outside 1 to %d", *batchSize, intent.MaxOperations)
		}
		if err := wait.validate(); err != nil {
			return err
		}
		content, err := o.readIntentFiles(*paths)
		if err != nil {
			return err
		}
		stages, err := planImport(content)
		if err != nil {
			return exitError{exitInvalid, err}
		}
		units, err := o.buildImportUnits(stages)
		if err != nil {
			return err
		}
		progress := newProgressBar(o.command.ErrOrStderr(), len(content.Items))
		running := &importer{operator: o, batchSize: *batchSize, progress: progress, window: newUploadWindow(), applied: map[*holdfastv1.Operation]bool{}}
		err = running.importAll(units)
		result := running.result
		_ = progress.Clear() // Progress output is best effort.
		if errors.Is(err, client.ErrOutcomeUnknown) {
			return fmt.Errorf("%w\nimport stopped with at least %d of %d operations applied; on a slow link, raise --timeout or lower --batch-size",
				err, result.OperationCount, len(content.Items))
		} else if err != nil {
			return fmt.Errorf("%w\nimport stopped with %d of %d operations applied", err, result.OperationCount, len(content.Items))
		}
		return o.finishWrite(result, wait, &holdfastv1.WaitForVersionRequest{AllHypervisors: true})
	})
}

// The stages of an import. Within one stage, an operation depends only on those of a lower
// getImportRank. Deletes of dependents come first, to free their addresses.
const (
	stageDeleteDependents = iota
	stagePutReferents
	stagePutDependents
	stageDeleteReferents
	stageCount
)

func isReferentKind(kind string) bool {
	return kind == "hypervisor" || kind == "network" || kind == "security_group"
}

// planImport validates each operation by itself and sorts it into its stage.
func planImport(content intentfile.Content) (stages [stageCount][]intentfile.Item, err error) {
	for _, request := range content.Requests {
		if request.GetDryRun() {
			return stages, errors.New("a document sets dry_run, which import does not support; use apply")
		}
	}
	// Concurrent transactions have no order, so a resource may appear only once.
	var checks errgroup.Group
	checks.Go(func() error {
		return findDuplicate(content.Items, func(_, _ *holdfastv1.Operation) bool { return true })
	})
	if err := cmp.Or(checkValues(content.Items), checks.Wait()); err != nil {
		return stages, err
	}
	markExportedConflicts(content.Items)
	for _, item := range content.Items {
		name := intentfile.GetTargetName(item.Operation)
		isReferent := isReferentKind(name.Kind)
		stage := stageDeleteDependents
		switch isPut := item.Operation.GetPut() != nil; {
		case isPut && isReferent:
			stage = stagePutReferents
		case isPut:
			stage = stagePutDependents
		case isReferent:
			stage = stageDeleteReferents
		}
		stages[stage] = append(stages[stage], item)
	}
	return stages, nil
}

// The ranks order a stage. Rules and routers precede the ports, because after them a single
// one can exceed a budget. A transaction may span ranks, so a small stage is atomic.
const (
	rankFirst = iota
	rankPutPort
	rankPutConflictingPort // After it, a port with a pair for one of its IPs would be refused.
	rankPutFloatingIP
	rankDeletePort
)

func getImportRank(item intentfile.Item) int {
	switch put, deleted := item.Operation.GetPut(), item.Operation.GetDelete(); {
	case put.GetVersion() == holdfastv1.ImportedConflictVersion:
		return rankPutConflictingPort
	case put.GetPort() != nil:
		return rankPutPort
	case put.GetFloatingIp() != nil:
		return rankPutFloatingIP
	case strings.EqualFold(deleted.GetKind(), "port"):
		return rankDeletePort
	}
	return rankFirst
}

// checkValues runs the controllers' stateless validation.
func checkValues(items []intentfile.Item) error {
	for batch := range slices.Chunk(items, intent.MaxOperations) {
		var invalid *intent.Error
		if err := intent.CheckRequest(&holdfastv1.ApplyRequest{Operations: getOperations(batch)}); errors.As(err, &invalid) {
			location := batch[invalid.GetOperationIndex()].Location
			invalid.OperationIndex = nil
			return fmt.Errorf("%s: %w", location, invalid)
		}
	}
	return nil
}

// importer sends the transactions of one import.
type importer struct {
	*operator
	batchSize int
	progress  *progressbar.ProgressBar
	window    *uploadWindow
	// mutex guards the next fields while transactions are in flight.
	mutex   sync.Mutex
	result  writeResult
	applied map[*holdfastv1.Operation]bool
}

// applyTransaction applies items atomically, and records them.
func (i *importer) applyTransaction(ctx context.Context, items []intentfile.Item) error {
	response, err := i.applyDespiteOverload(ctx, items)
	if err != nil {
		return err
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	for _, item := range items {
		i.applied[item.Operation] = true
	}
	i.result.Version, i.result.OperationCount = max(i.result.Version, response.GetVersion()), len(i.applied)
	_ = i.progress.Add(len(items)) // Progress output is best effort.
	return nil
}

// importStages stops at the first error, but lets the transactions in flight
// finish, so that the result's operation count lacks only those with an unknown outcome.
func (i *importer) importStages(stages [stageCount][]importUnit) error {
	for _, units := range stages {
		for _, batches := range groupIndependentBatches(splitBatches(units, i.batchSize)) {
			transactions, ctx := errgroup.WithContext(i.command.Context())
			transactions.SetLimit(importConcurrency)
			for _, batch := range batches {
				release := i.window.acquire(countBytes(slices.Concat(batch...)))
				transactions.Go(func() error {
					defer release()
					return i.importBatch(ctx, batch)
				})
			}
			if err := transactions.Wait(); err != nil {
				return err
			}
		}
	}
	return nil
}

// groupIndependentBatches puts consecutive batches into one group if all their units have the same rank.
func groupIndependentBatches(batches iter.Seq[[]importUnit]) (groups [][][]importUnit) {
	for batch := range batches {
		if last := len(groups) - 1; last >= 0 && groups[last][0][0].getRank() == batch[len(batch)-1].getRank() {
			groups[last] = append(groups[last], batch)
		} else {
			groups = append(groups, [][]importUnit{batch})
		}
	}
	return groups
}

// splitBatches limits each batch of several units to batchSize operations, maximumBatchBytes and intent.BatchWork.
func splitBatches(units []importUnit, batchSize int) iter.Seq[[]importUnit] {
	return func(yield func([]importUnit) bool) {
		start, operationCount, byteCount, totalWork := 0, 0, 0, 0
		for index, unit := range units {
			size, work := countBytes(unit), 0
			for _, item := range unit {
				work += intent.EstimateWork(item.Operation)
			}
			if index > start && (operationCount+len(unit) > batchSize || byteCount+size > maximumBatchBytes || totalWork+work > intent.BatchWork) {
				if !yield(units[start:index]) {
					return
				}
				start, operationCount, byteCount, totalWork = index, 0, 0, 0
			}
			operationCount, byteCount, totalWork = operationCount+len(unit), byteCount+size, totalWork+work
		}
		if start < len(units) {
			yield(units[start:])
		}
	}
}

// importBatch halves a batch that exceeds a budget, which also depends on the resources that it replaces and on
// their referrers. It divides a unit only if that is alone. At a quota, that ends with the first operation above it.
func (i *importer) importBatch(ctx context.Context, batch []importUnit) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	items := slices.Concat(batch...)
	err := i.applyTransaction(ctx, items)
	if connect.CodeOf(err) == connect.CodeResourceExhausted && len(items) > 1 {
		if len(batch) == 1 {
			batch = []importUnit{items[:len(items)/2], items[len(items)/2:]}
		}
		if err = i.importBatch(ctx, batch[:len(batch)/2]); err == nil {
			err = i.importBatch(ctx, batch[len(batch)/2:])
		}
	}
	return err
}

// applyDespiteOverload repeats batch, for up to --timeout, while the controllers refuse it as overloaded.
func (o *operator) applyDespiteOverload(ctx context.Context, batch []intentfile.Item) (*holdfastv1.ApplyResponse, error) {
	const maximumBackoff = time.Second
	ctx, cancel := context.WithTimeout(ctx, o.timeout)
	defer cancel()
	for backoff := 50 * time.Millisecond; ; backoff = min(2*backoff, maximumBackoff) {
		response, err := o.applyItems(client.NewApplyRequest(), batch)
		isOverloaded := errors.Is(err, client.ErrRefused) && apiserver.GetOutcome(err) == apiserver.ReasonOverloaded
		if !isOverloaded || wait.Sleep(ctx, backoff+rand.N(backoff)) != nil {
			return response, err
		}
	}
}

func isTerminal(stream any) bool {
	file, isFile := stream.(*os.File)
	return isFile && term.IsTerminal(int(file.Fd()))
}

// newProgressBar draws only on a terminal.
func newProgressBar(output io.Writer, operationCount int) *progressbar.ProgressBar {
	if !isTerminal(output) {
		output = io.Discard
	}
	return progressbar.NewOptions(operationCount,
		progressbar.OptionSetWriter(output), progressbar.OptionSetDescription("importing"), progressbar.OptionShowCount(),
		progressbar.OptionThrottle(100*time.Millisecond), progressbar.OptionClearOnFinish())
}
