package process

import (
	"errors"
	"os"
	"os/exec"
	"syscall"
)

// CreateTemporaryDirectory is os.MkdirTemp for a directory that must not outlive this
// process, even after SIGKILL, because it is on a tmpfs and holds gigabytes of memory.
// remove returns when the directory is gone.
func CreateTemporaryDirectory(parent, pattern string) (directory string, remove func(), err error) {
	directory, err = os.MkdirTemp(parent, pattern)
	if err != nil {
		return "", nil, err
	}
	// The child's input ends when remove closes it, or when this process dies. Its
	// own process group keeps it from a signal that is sent to this process's group.
	remover := exec.Command("/bin/sh", "-c", `read line; rm -rf -- "$0"`, directory)
	remover.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	input, err := remover.StdinPipe()
	if err == nil {
		err = remover.Start()
	}
	if err != nil {
		return "", nil, errors.Join(err, os.Remove(directory))
	}
	return directory, func() {
		input.Close()
		_ = remover.Wait() // Nothing else could remove what rm cannot.
	}, nil
}
