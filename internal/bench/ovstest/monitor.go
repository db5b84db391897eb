package ovstest

import (
	"bufio"
	"fmt"
	"io"
	"os/exec"
	"strings"
	"sync"
	"time"
)

// FlowEvent is one write that `ovs-ofctl monitor` reported. It also reports
// writes that replace a flow with an identical one.
type FlowEvent struct {
	// Time is the monitor's timestamp, truncated to a millisecond.
	Time time.Time
	// Kind is ADDED, DELETED or MODIFIED.
	Kind string
	// Text holds the table, the cookie and the match.
	Text string
}

// Monitor observes the writes to a Host's Bridge, independently of the writer.
type Monitor struct {
	host    *Host
	command *exec.Cmd

	mutex        sync.Mutex
	events       []FlowEvent
	barrierCount int
}

// StartMonitor starts `ovs-ofctl monitor` and waits until it receives events.
func (h *Host) StartMonitor() (*Monitor, error) {
	command := h.NewCommand("ovs-ofctl", "--timestamp", "--no-names", "monitor", Bridge, "watch:!initial,!actions")
	output, err := command.StdoutPipe()
	if err != nil {
		return nil, err
	}
	command.Stderr = command.Stdout
	if err := runOnParentThread(command.Start); err != nil {
		return nil, err
	}
	monitor := &Monitor{host: h, command: command}
	go monitor.parseOutput(output)
	err = h.waitForSocket(monitor.getControlSocket())
	if err == nil {
		_, err = monitor.TakeEvents()
	}
	if err != nil {
		monitor.Close()
		return nil, err
	}
	return monitor, nil
}

func (m *Monitor) getControlSocket() string {
	return fmt.Sprintf("ovs-ofctl.%d.ctl", m.command.Process.Pid)
}

func (m *Monitor) parseOutput(output io.Reader) {
	const timeLayout = "2006-01-02 15:04:05.000"
	var timestamp time.Time
	for scanner := bufio.NewScanner(output); scanner.Scan(); {
		line := scanner.Text()
		m.mutex.Lock()
		if event, found := strings.CutPrefix(line, " event="); found {
			kind, text, _ := strings.Cut(event, " ")
			m.events = append(m.events, FlowEvent{timestamp, kind, text})
		} else if strings.Contains(line, "BARRIER_REPLY") {
			m.barrierCount++
		} else if parsed, err := time.Parse(timeLayout, line[:min(len(line), len(timeLayout))]); err == nil {
			timestamp = parsed
		}
		m.mutex.Unlock()
	}
}

// TakeEvents returns the events since the last call. They include every write
// that completed before this call. It fails if the monitor lost its connection.
func (m *Monitor) TakeEvents() ([]FlowEvent, error) {
	m.mutex.Lock()
	previousCount := m.barrierCount
	m.mutex.Unlock()
	if _, err := m.host.Run("ovs-appctl", "-t", m.host.Directory+"/"+m.getControlSocket(), "ofctl/barrier"); err != nil {
		return nil, err
	}
	for deadline := time.Now().Add(startTimeout); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		m.mutex.Lock()
		if m.barrierCount > previousCount {
			defer m.mutex.Unlock()
			events := m.events
			m.events = nil
			return events, nil
		}
		m.mutex.Unlock()
	}
	return nil, fmt.Errorf("the flow monitor printed no barrier reply within %s", startTimeout)
}

// Close ends the monitor process.
func (m *Monitor) Close() { killProcess(m.command) }
