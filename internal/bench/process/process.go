// Package process runs the testbed's child processes: each logs to a file and
// dies with its parent.
package process

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"time"
)

// Process is one started child process. Its methods are safe for concurrent use.
type Process struct {
	command *exec.Cmd
	logFile string
	done    chan struct{}
}

// Start runs command with its output appended to logFile. environment holds
// NAME=value pairs that override the parent's.
func Start(command []string, logFile string, environment ...string) (*Process, error) {
	return StartPrepared(nil, command, logFile, environment...)
}

// StartPrepared is Start from a thread on which each of preparations has run. The
// child inherits that thread's namespaces and seccomp filter, and no other code uses it.
func StartPrepared(preparations []func() error, command []string, logFile string, environment ...string) (*Process, error) {
	log, err := os.OpenFile(logFile, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer log.Close()

	p := &Process{command: exec.Command(command[0], command[1:]...), logFile: logFile, done: make(chan struct{})}
	p.command.Stdout, p.command.Stderr = log, log
	p.command.Env = append(os.Environ(), environment...)
	// A separate process group keeps a terminal's SIGINT from the child, so
	// that the parent decides the order of shutdown.
	p.command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}

	started := make(chan error)
	go func() {
		// Pdeathsig fires when the forking thread exits, so that thread must outlive the child.
		// It stays locked, and therefore ends with this goroutine.
		runtime.LockOSThread()
		for _, prepare := range preparations {
			if err := prepare(); err != nil {
				started <- err
				return
			}
		}
		err := p.command.Start()
		started <- err
		if err == nil {
			_ = p.command.Wait() // GetExitError reports the status.
			close(p.done)
		}
	}()
	if err := <-started; err != nil {
		return nil, fmt.Errorf("start %s: %w", command[0], err)
	}
	return p, nil
}

// GetPID returns the process ID.
func (p *Process) GetPID() int { return p.command.Process.Pid }

// Done is closed when the process has exited.
func (p *Process) Done() <-chan struct{} { return p.done }

// IsRunning reports whether the process has not exited. A paused process is running.
func (p *Process) IsRunning() bool {
	select {
	case <-p.done:
		return false
	default:
		return true
	}
}

// GetExitError returns nil while the process runs, and afterwards an error
// with its exit status and the end of its log.
func (p *Process) GetExitError() error {
	if p.IsRunning() {
		return nil
	}
	const maxTailBytes = 2000
	log, _ := os.ReadFile(p.logFile) // The exit status is still useful without the log.
	if panicOffset := bytes.LastIndex(log, []byte("\npanic: ")); panicOffset >= 0 {
		log = log[panicOffset:min(len(log), panicOffset+maxTailBytes)]
	}
	tail := bytes.TrimSpace(log[max(0, len(log)-maxTailBytes):])
	return fmt.Errorf("process %d ended (%s); from %s:\n%s", p.GetPID(), p.command.ProcessState, p.logFile, tail)
}

// Pause sends SIGSTOP.
func (p *Process) Pause() { p.sendSignal(syscall.SIGSTOP) }

// Resume sends SIGCONT.
func (p *Process) Resume() { p.sendSignal(syscall.SIGCONT) }

// Kill sends SIGKILL and waits for the exit.
func (p *Process) Kill() {
	p.sendSignal(syscall.SIGKILL)
	<-p.done
}

// Stop sends SIGTERM and waits for the exit. If timeout expires or ctx ends
// first, it kills the process. It returns an error unless the exit code is 0.
func (p *Process) Stop(ctx context.Context, timeout time.Duration) error {
	p.sendSignal(syscall.SIGTERM)
	p.Resume()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	select {
	case <-p.done:
	case <-ctx.Done():
		p.Kill()
	}
	if p.command.ProcessState.Success() {
		return nil
	}
	return p.GetExitError()
}

func (p *Process) sendSignal(signal syscall.Signal) {
	_ = p.command.Process.Signal(signal) // Signalling one's own child fails only after its exit.
}
