package planted

import (
	"errors"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/nalora-cloud/holdfast/internal/bench/process"
)

const restartDelay = 12 * time.Second

// slowLauncher plants SlowRestart: it starts each command after restartDelay.
type slowLauncher struct{ process.Launcher }

func (l slowLauncher) Start(preparations []func() error, command []string, logFile string, environment ...string) (*process.Process, error) {
	return process.Watch(&delayedProgram{
		start: func() (*process.Process, error) {
			return l.Launcher.Start(preparations, command, logFile, environment...)
		},
		killed: make(chan struct{}),
	}, logFile), nil
}

// delayedProgram is a process.Program that any signal kills.
type delayedProgram struct {
	start    func() (*process.Process, error)
	killed   chan struct{}
	killOnce sync.Once
}

func (p *delayedProgram) GetPID() int { return os.Getpid() }

func (p *delayedProgram) Signal(syscall.Signal) { p.killOnce.Do(func() { close(p.killed) }) }

func (p *delayedProgram) Wait() error {
	select {
	case <-time.After(restartDelay):
	case <-p.killed:
		return errors.New("killed before its start")
	}
	started, err := p.start()
	if err != nil {
		return err
	}
	select {
	case <-started.Done():
	case <-p.killed:
		started.Kill()
	}
	return started.GetExitError()
}
