package qemutest

import (
	_ "embed"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
)

//go:embed init.sh
var initScript string

// kernel is a Debian kernel package that scripts/unpack-kernel.sh has unpacked.
type kernel struct{ directory, image, version string }

func findKernel() (kernel, error) {
	cacheDirectory, err := os.UserCacheDir()
	if err != nil {
		return kernel{}, err
	}
	directory := filepath.Join(cacheDirectory, "holdfast", "kernel")
	images, err := filepath.Glob(filepath.Join(directory, "boot", "vmlinuz-*"))
	if err != nil || len(images) != 1 {
		return kernel{}, fmt.Errorf("%s holds %d kernels, expected 1; run scripts/unpack-kernel.sh", directory, len(images))
	}
	return kernel{directory, images[0], strings.TrimPrefix(filepath.Base(images[0]), "vmlinuz-")}, nil
}

// listModules returns the files of the modules called names and of their dependencies, in load order.
func (k kernel) listModules(names []string) (paths []string, err error) {
	output, err := exec.Command("modprobe", append([]string{"--dirname", k.directory, "--set-version", k.version, "--show-depends", "--all"}, names...)...).CombinedOutput()
	if err != nil {
		return nil, fmt.Errorf("modprobe: %w: %s", err, output)
	}
	for line := range strings.Lines(string(output)) {
		path, isModule := strings.CutPrefix(strings.TrimSpace(line), "insmod ")
		if isModule && !slices.Contains(paths, path) {
			paths = append(paths, path)
		}
	}
	return paths, nil
}

// writeInitrd writes to path an initial RAM disk with the scripts /init and /job, and the modules called moduleNames.
func (k kernel) writeInitrd(path, init, job string, moduleNames ...string) error {
	modules, err := k.listModules(moduleNames)
	if err != nil {
		return err
	}
	root := path + ".root"
	for _, name := range []string{"bin", "sbin", "modules", "host", "output"} {
		err = errors.Join(err, os.MkdirAll(filepath.Join(root, name), 0o755))
	}
	// The kernel runs /sbin/modprobe to load a module on demand.
	modprobeScript := fmt.Sprintf("#!/bin/sh\nexec /bin/chroot /host /sbin/modprobe --dirname %s \"$@\"\n", quoteWord(k.directory))
	for name, text := range map[string]string{"init": init, "job": job, "sbin/modprobe": modprobeScript} {
		err = errors.Join(err, os.WriteFile(filepath.Join(root, name), []byte(text), 0o755))
	}
	for index, module := range modules {
		err = errors.Join(err, copyFile(filepath.Join(root, "modules", fmt.Sprintf("%02d.ko", index)), module))
	}
	if err := errors.Join(err, copyFile(filepath.Join(root, "bin", "busybox"), "/bin/busybox")); err != nil {
		return err
	}
	command := exec.Command("sh", "-c", `find . | cpio --quiet --create --format=newc -O "$0"`, path)
	command.Dir = root
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("cpio: %w: %s", err, output)
	}
	return nil
}

func copyFile(destination, source string) error {
	data, err := os.ReadFile(source)
	if err != nil {
		return err
	}
	return os.WriteFile(destination, data, 0o755)
}

// quoteWord returns word as one word of a shell command.
func quoteWord(word string) string { return "'" + strings.ReplaceAll(word, "'", `'\''`) + "'" }
