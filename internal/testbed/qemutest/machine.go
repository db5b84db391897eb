package qemutest

import (
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/testbed/ovstest"
)

const (
	machineInit = `#!/bin/busybox sh
/bin/busybox --install -s /bin
for module in /modules/*; do insmod "$module"; done
ip link set eth0 up
udhcpc -i eth0 -t 100 -T 1 -s /job
exec nc -ll -p 80 -e cat
`
	leaseScript = `#!/bin/sh
[ "$1" = bound ] || exit 0
ip link set eth0 mtu "$mtu"
ip address add "$ip/$mask" dev eth0
ip route add default via "$router"
`
)

// StartMachine boots a virtual machine whose interface has mac and is the existing TAP device in namespace.
// It knows no address: it runs BusyBox's DHCP client, and then an echo server on TCP port 80. It ends with the test.
func StartMachine(t *testing.T, namespace *ovstest.Namespace, device, mac string) {
	t.Helper()
	kernel, initrd, console := requireKernel(t), filepath.Join(t.TempDir(), "initrd"), filepath.Join(t.TempDir(), "console")
	require.NoError(t, kernel.writeInitrd(initrd, machineInit, leaseScript, "virtio_pci", "virtio_net"))
	// Without vnet_hdr the guest computes its checksums, which the userspace datapath needs.
	command := exec.CommandContext(t.Context(), "qemu-system-x86_64", "-accel", "tcg", "-m", "256", "-nodefaults", "-display", "none", "-no-reboot",
		"-serial", "file:"+console, "-kernel", kernel.image, "-initrd", initrd, "-append", kernelParameters,
		"-netdev", "tap,id=port,script=no,downscript=no,vnet_hdr=off,ifname="+device, "-device", "virtio-net-pci,romfile=,netdev=port,mac="+mac)
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	var output []byte
	done := make(chan error)
	go func() {
		runtime.LockOSThread() // Pdeathsig fires when the forking thread exits.
		done <- namespace.Enter(func() (err error) {
			output, err = command.CombinedOutput()
			return err
		})
	}()
	t.Cleanup(func() {
		if err := <-done; t.Failed() {
			text, _ := os.ReadFile(console) // It is absent if QEMU did not start.
			t.Logf("QEMU ended with %v: %s\nthe guest's console:\n%s", err, output, text)
		}
	})
}
