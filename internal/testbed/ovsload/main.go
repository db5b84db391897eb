// Ovsload measures what changes cost one Open vSwitch whose megaflow cache is in use, and how long
// packets take to follow them. It needs root, and prints one JSON object for each result.
// docs/performance.md gives the method.
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/signal"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/pflag"
)

const usage = `Usage: ovsload [flags] STEP...

Steps run in order:
  cache=PAIRS     start UDP in both directions between PAIRS pairs of a guest and a remote port
  updates=RATE    from here on, make RATE changes per second that concern none of that traffic
  migrations=RATE from here on, move a remote port that has traffic RATE times per second
  load            report CPU use, revalidations and packet loss
  latency         report the time from a change's acknowledgement until packets follow it
  read-back       report that time after a restart of the agent, and after a foreign flow

Flags:
`

var (
	binaryPath       = pflag.String("binary", "./holdfast", "path of the holdfast binary")
	largestTenant    = pflag.Int("largest-tenant", 3750, "ports of the largest tenant")
	revalidatorCount = pflag.Int("revalidators", 2, "revalidator threads")
	packetRate       = pflag.Int("packet-rate", 20000, "packets per second of all pairs together")
	duration         = pflag.Duration("duration", 10*time.Second, "duration of a load step")
	hasBusyProbes    = pflag.Bool("busy-probes", false, "send the probes from a remote port to guests of the largest tenant; a load step then overstates the loss")
	trialCount       = pflag.Int("trials", 10, "changes of each kind in a latency step")
)

// step is a function of a hypervisor with its argument.
type step struct {
	run      func(h *hypervisor, ctx context.Context, argument int) error
	argument int
}

func parseStep(text string) (step, error) {
	name, value, hasValue := strings.Cut(text, "=")
	runners := map[string]func(*hypervisor, context.Context, int) error{
		"load": (*hypervisor).measureLoad, "latency": (*hypervisor).measureLatency, "read-back": (*hypervisor).measureReadBack}
	argument, err := 0, error(nil)
	if hasValue {
		runners = map[string]func(*hypervisor, context.Context, int) error{
			"cache": (*hypervisor).fillCache, "updates": (*hypervisor).startUpdates, "migrations": (*hypervisor).startMigrations}
		argument, err = strconv.Atoi(value)
	}
	if runners[name] == nil || err != nil || argument < 0 {
		return step{}, fmt.Errorf("step %q is unknown, or its value is not a number of at least 0; see --help", text)
	}
	return step{runners[name], argument}, nil
}

func main() {
	pflag.Usage = func() { fmt.Fprint(os.Stderr, usage, pflag.CommandLine.FlagUsages()) }
	pflag.Parse()
	if err := runSteps(pflag.Args()); err != nil {
		fmt.Fprintln(os.Stderr, "ovsload:", err)
		os.Exit(1)
	}
}

func runSteps(arguments []string) error {
	if min(*revalidatorCount, *packetRate, *trialCount) < 1 || *duration < time.Second || *largestTenant < 100 || *largestTenant > maxTenantSize {
		return fmt.Errorf("--revalidators, --packet-rate and --trials must be at least 1, --duration at least 1s, and --largest-tenant from 100 to %d", maxTenantSize)
	}
	var steps []step
	for _, argument := range arguments {
		parsed, err := parseStep(argument)
		if err != nil {
			return err
		}
		steps = append(steps, parsed)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	directory, err := os.MkdirTemp("", "holdfast-ovsload-")
	if err != nil {
		return err
	}
	if err := runInDirectory(ctx, directory, steps); err != nil {
		return fmt.Errorf("%w (logs are in %s)", err, directory)
	}
	return os.RemoveAll(directory)
}

func runInDirectory(ctx context.Context, directory string, steps []step) error {
	ctx, cancel := context.WithCancelCause(ctx)
	h := &hypervisor{topology: newTopology(*largestTenant, *hasBusyProbes), output: json.NewEncoder(os.Stdout), fail: cancel}
	defer h.close()
	defer cancel(nil)
	err := h.start(ctx, directory)
	for index := 0; err == nil && index < len(steps); index++ {
		err = steps[index].run(h, ctx, steps[index].argument)
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}
