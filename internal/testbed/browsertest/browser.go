// Package browsertest renders pages in a headless Chromium.
package browsertest

import (
	"context"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"
)

// RenderPage returns the DOM of url after its scripts have run for 2.5 s, and the browser's log.
func RenderPage(t *testing.T, url string) (document, log string) {
	browser, err := exec.LookPath("chromium")
	if err != nil && os.Getenv("CI") == "true" {
		t.Fatal(err)
	} else if err != nil {
		t.Skip("chromium is not installed")
	}
	arguments := []string{
		"--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking", "--disable-component-update",
		"--disable-sync", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", "--user-data-dir=" + t.TempDir(),
		"--enable-logging=stderr", "--virtual-time-budget=2500", "--dump-dom", url,
	}
	if os.Geteuid() == 0 {
		arguments = append(arguments, "--no-sandbox") // Chromium's sandbox does not run as root.
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	var logOutput strings.Builder
	command := exec.CommandContext(ctx, browser, arguments...)
	command.Stderr = &logOutput
	output, err := command.Output()
	if err != nil {
		t.Fatalf("%v: %s", err, &logOutput)
	}
	return string(output), logOutput.String()
}
