package clustertest

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/nalora-cloud/holdfast/internal/bench/process"
	"github.com/nalora-cloud/holdfast/internal/cli"
	"github.com/nalora-cloud/holdfast/internal/phasetrace"
	"github.com/nalora-cloud/holdfast/internal/testbed/simnet"
	"github.com/nalora-cloud/holdfast/internal/testbed/virtualtime"
	"github.com/nalora-cloud/holdfast/internal/transport/sockets"
)

// embeddedBinary is the path of holdfast in virtual time. No file has it.
const embeddedBinary = "/embedded/holdfast"

// GetLauncher returns the launcher of the binary that GetBinary returns.
func GetLauncher() process.Launcher {
	if virtualtime.IsActive() {
		return embeddedLauncher{}
	}
	return process.System
}

// embeddedLauncher runs the commands of holdfast as goroutines on the simulated loopback host. What it
// cannot do faithfully fails the test: SIGSTOP, another binary, a namespace or a filter of system calls.
type embeddedLauncher struct{}

func (embeddedLauncher) Start(preparations []func() error, command []string, logFile string, environment ...string) (*process.Process, error) {
	// These variables only tune or trace a process.
	environment = slices.DeleteFunc(slices.Clone(environment), func(variable string) bool {
		return strings.HasPrefix(variable, "GOMAXPROCS=") || strings.HasPrefix(variable, phasetrace.FileVariable+"=")
	})
	if len(preparations) > 0 || len(environment) > 0 {
		return nil, fmt.Errorf("%s needs a real process for its preparations or its environment", command)
	}
	log, err := os.OpenFile(logFile, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	program, err := startEmbedded(command, log)
	if err != nil {
		return nil, err
	}
	go func() {
		<-program.done
		log.Close()
	}()
	return process.Watch(program, logFile), nil
}

func (embeddedLauncher) Run(ctx context.Context, command []string) ([]byte, error) {
	var output bytes.Buffer
	program, err := startEmbedded(command, &output)
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { program.Signal(syscall.SIGKILL) })()
	err = program.Wait()
	return output.Bytes(), err
}

// embeddedProgram is a process.Program.
type embeddedProgram struct {
	sockets  *simnet.Process
	cancel   context.CancelFunc
	done     chan struct{}
	exitCode int

	mutex  sync.Mutex
	output io.Writer
}

func startEmbedded(command []string, output io.Writer) (*embeddedProgram, error) {
	if command[0] != embeddedBinary {
		return nil, fmt.Errorf("%s needs a real process", command[0])
	}
	p := &embeddedProgram{sockets: virtualtime.GetLoopbackHost().StartProcess(), done: make(chan struct{}), output: output}
	ctx, cancel := context.WithCancel(sockets.WithNetwork(context.Background(), virtualtime.AdaptProcess(p.sockets)))
	p.cancel = cancel
	go func() {
		defer close(p.done)
		defer cancel()
		p.exitCode = cli.RunEmbedded(ctx, command[1:], p)
		p.disconnect()
	}()
	return p, nil
}

func (p *embeddedProgram) Write(data []byte) (int, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.output.Write(data)
}

// disconnect closes the program's sockets and its output.
func (p *embeddedProgram) disconnect() {
	p.sockets.Kill()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.output = io.Discard
}

func (p *embeddedProgram) Signal(signal syscall.Signal) {
	switch signal {
	case syscall.SIGTERM:
		p.cancel()
	case syscall.SIGKILL:
		// A controller whose listeners fail exits without a handover or a final checkpoint. It
		// does close its log, so tests of what a crash leaves on the disk need real processes.
		p.disconnect()
		time.AfterFunc(time.Nanosecond, p.cancel)
	case syscall.SIGCONT:
	default:
		panic(fmt.Sprintf("the signal %q needs a real process", signal))
	}
}

func (p *embeddedProgram) Wait() error {
	if <-p.done; p.exitCode != 0 {
		return exitCodeError(p.exitCode)
	}
	return nil
}

func (p *embeddedProgram) GetPID() int { return os.Getpid() }

type exitCodeError int

func (e exitCodeError) Error() string { return fmt.Sprint("exit status ", int(e)) }

// ExitCode is that of exec.ExitError.
func (e exitCodeError) ExitCode() int { return int(e) }
