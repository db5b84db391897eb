package fastexit

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// subjectVariable makes the test binary act as the process to be killed.
const subjectVariable = "FASTEXIT_TEST_SUBJECT"

// closeFirstVariable makes that process pass descriptor 3 to CloseFirst.
const closeFirstVariable = "FASTEXIT_TEST_CLOSE_FIRST"

func TestMain(m *testing.M) {
	var isEnabled bool
	var megabytes int
	if _, err := fmt.Sscan(os.Getenv(subjectVariable), &isEnabled, &megabytes); err != nil {
		m.Run()
		return
	}
	if isEnabled {
		if err := Enable(); err != nil {
			panic(err)
		}
	}
	if os.Getenv(closeFirstVariable) != "" {
		first := os.NewFile(3, "first")
		defer first.Close()
		socket, err := first.SyscallConn()
		if err != nil {
			panic(err)
		}
		CloseFirst(socket)
	}
	memory := bytes.Repeat([]byte{1}, megabytes<<20)
	fmt.Println("ready")
	time.Sleep(time.Minute)
	runtime.KeepAlive(memory)
}

// startSubject returns a process, and a function that kills it and waits for its output to close.
func startSubject(t testing.TB, isEnabled bool, megabytes int, files ...*os.File) (processID int, kill func() time.Duration) {
	command := exec.CommandContext(t.Context(), os.Args[0])
	command.Env = append(os.Environ(), fmt.Sprintf("%s=%t %d", subjectVariable, isEnabled, megabytes))
	command.ExtraFiles = files
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	_, err = bufio.NewReader(output).ReadString('\n')
	require.NoError(t, err)
	return command.Process.Pid, func() time.Duration {
		killedAt := time.Now()
		require.NoError(t, command.Process.Kill())
		_, err := io.Copy(io.Discard, output)
		duration := time.Since(killedAt)
		require.NoError(t, err)
		require.Error(t, command.Wait())
		return duration
	}
}

// findChild returns the /proc directory of the waiter whose parent is processID, or "".
func findChild(processID int) string {
	paths, _ := filepath.Glob("/proc/[0-9]*/stat")
	for _, path := range paths {
		data, _ := os.ReadFile(path)
		if fields := strings.Fields(string(data)); len(fields) > 3 && fields[1] == "(holdfast-exit)" && fields[3] == strconv.Itoa(processID) {
			return filepath.Dir(path)
		}
	}
	return ""
}

func TestChildHoldsOneDescriptorAndEndsWithItsParent(t *testing.T) {
	processID, kill := startSubject(t, true, 1)
	require.Eventually(t, func() bool { return findChild(processID) != "" }, 20*time.Second, 10*time.Millisecond)
	child := findChild(processID)
	descriptors, err := os.ReadDir(filepath.Join(child, "fd"))
	require.NoError(t, err)
	require.Len(t, descriptors, 1)
	kill()
	require.Eventually(t, func() bool {
		data, err := os.ReadFile(filepath.Join(child, "stat"))
		return err != nil || strings.Contains(string(data), ") Z ")
	}, 20*time.Second, 10*time.Millisecond)
}

// The subject allocates after Enable, so only a child in its address space has that memory.
func TestChildSharesTheAddressSpace(t *testing.T) {
	const megabytes = 64
	processID, kill := startSubject(t, true, megabytes)
	defer kill()
	require.Eventually(t, func() bool { return findChild(processID) != "" }, 20*time.Second, 10*time.Millisecond)
	statistics, err := os.ReadFile(filepath.Join(findChild(processID), "statm"))
	require.NoError(t, err)
	var mappedPages, residentPages int
	_, err = fmt.Sscan(string(statistics), &mappedPages, &residentPages)
	require.NoError(t, err)
	require.Greater(t, residentPages*os.Getpagesize(), megabytes<<20/2)
}

// BenchmarkKill times SIGKILL to the closing of a descriptor, with 500 MB resident.
func BenchmarkKill(b *testing.B) {
	for _, isEnabled := range []bool{false, true} {
		b.Run(fmt.Sprintf("enabled=%t", isEnabled), func(b *testing.B) {
			var total time.Duration
			for b.Loop() {
				_, kill := startSubject(b, isEnabled, 500)
				total += kill()
			}
			b.ReportMetric(float64(total)/float64(b.N), "ns/op")
		})
	}
}

// The ready list of epoll keeps the order in which the peers' ends closed.
func TestCloseFirstPrecedesSocketsWithHigherDescriptors(t *testing.T) {
	const socketCount = 50
	poller, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	require.NoError(t, err)
	defer unix.Close(poller)
	var files []*os.File
	for index := range int32(socketCount) {
		pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
		require.NoError(t, err)
		t.Cleanup(func() { unix.Close(pair[0]) })
		require.NoError(t, unix.EpollCtl(poller, unix.EPOLL_CTL_ADD, pair[0], &unix.EpollEvent{Events: unix.EPOLLIN, Fd: index}))
		files = append(files, os.NewFile(uintptr(pair[1]), "socket"))
	}
	t.Setenv(closeFirstVariable, "true")
	_, kill := startSubject(t, false, 1, files...)
	for _, file := range files {
		require.NoError(t, file.Close())
	}
	kill()
	events := make([]unix.EpollEvent, socketCount)
	count, err := unix.EpollWait(poller, events, 0)
	require.NoError(t, err)
	require.Equal(t, socketCount, count)
	require.Zero(t, events[0].Fd)
}
