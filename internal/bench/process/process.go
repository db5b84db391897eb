// Package process runs the testbed's child processes: each logs to a file and
// dies with its parent.
package process

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"
	"time"
)

// Process is one started child process. Its methods are safe for concurrent use.
type Process struct {
	program Program
	logFile string
	done    chan struct{}
	// waitErr is set before done is closed.
	waitErr error
}

// Program is what a Process controls.
type Program interface {
	GetPID() int
	// Signal does nothing after the exit.
	Signal(syscall.Signal)
	// Wait returns nil for the exit code 0.
	Wait() error
}

type childProgram struct{ *exec.Cmd }

func (c childProgram) GetPID() int { return c.Process.Pid }

func (c childProgram) Signal(signal syscall.Signal) {
	_ = c.Process.Signal(signal) // Signalling one's own child fails only after its exit.
}

// Watch returns the Process of a program that has started.
func Watch(program Program, logFile string) *Process {
	p := &Process{program: program, logFile: logFile, done: make(chan struct{})}
	go p.waitForExit()
	return p
}

func (p *Process) waitForExit() {
	p.waitErr = p.program.Wait()
	close(p.done)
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

	child := exec.Command(command[0], command[1:]...)
	p := &Process{program: childProgram{child}, logFile: logFile, done: make(chan struct{})}
	child.Stdout, child.Stderr = log, log
	child.Env = append(os.Environ(), environment...)
	// A separate process group keeps a terminal's SIGINT from the child, so
	// that the parent decides the order of shutdown.
	child.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}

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
		err := child.Start()
		started <- err
		if err == nil {
			p.waitForExit()
		}
	}()
	if err := <-started; err != nil {
		return nil, fmt.Errorf("start %s: %w", command[0], err)
	}
	return p, nil
}

// GetPID returns the process ID.
func (p *Process) GetPID() int { return p.program.GetPID() }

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
	return fmt.Errorf("process %d ended (%w); from %s:\n%s", p.GetPID(), cmp.Or(p.waitErr, errors.New("exit status 0")), p.logFile, tail)
}

// StartPause sends SIGSTOP. The kernel gives it to one thread, and the others
// run on for as long as that one waits for a CPU or a disk.
func (p *Process) StartPause() { p.program.Signal(syscall.SIGSTOP) }

// Pause is StartPause, and returns once the process has stopped or exited.
func (p *Process) Pause() {
	// pauseTimeout ends the wait if a concurrent Resume has discarded the signal.
	const pauseTimeout = 30 * time.Second
	p.StartPause()
	for deadline := time.Now().Add(pauseTimeout); p.IsRunning() && !p.hasStoppedThread() && time.Now().Before(deadline); {
		time.Sleep(100 * time.Microsecond)
	}
}

// hasStoppedThread reports whether a thread has taken SIGSTOP, which stops all others before their next system call returns.
func (p *Process) hasStoppedThread() bool {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", p.GetPID())) // The pattern is valid.
	return slices.ContainsFunc(paths, func(path string) bool {
		status, _ := os.ReadFile(path) // It fails only if the thread has exited.
		return bytes.Contains(status, []byte("\nState:\tT"))
	})
}

// Resume sends SIGCONT.
func (p *Process) Resume() { p.program.Signal(syscall.SIGCONT) }

// Kill sends SIGKILL and waits for the exit.
func (p *Process) Kill() {
	p.program.Signal(syscall.SIGKILL)
	<-p.done
}

// Stop sends SIGTERM and waits for the exit. If timeout expires or ctx ends
// first, it kills the process. It returns an error unless the exit code is 0.
func (p *Process) Stop(ctx context.Context, timeout time.Duration) error {
	p.program.Signal(syscall.SIGTERM)
	p.Resume()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	select {
	case <-p.done:
	case <-ctx.Done():
		p.Kill()
	}
	if p.waitErr == nil {
		return nil
	}
	return p.GetExitError()
}
