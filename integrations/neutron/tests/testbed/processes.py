"""Commands, daemons and polling."""

import os
import subprocess
import time
from pathlib import Path

TIMEOUT_SECONDS = 90


def get_directory(name):
    directory = Path(os.environ["HOLDFAST_TEST_DIRECTORY"], name)
    directory.mkdir(parents=True, exist_ok=True)
    return directory


def split_command(command):
    return command.split() if isinstance(command, str) else [str(word) for word in command]


def run_command(command, *, check=True, **options):
    result = subprocess.run(split_command(command), capture_output=True, text=True, timeout=1800, **options)
    assert not check or result.returncode == 0, f"{command} exited with {result.returncode}: {result.stdout}{result.stderr}"
    return result


def start_daemon(name, command, **options):
    with (get_directory("logs") / f"{name}.log").open("a") as log_file:
        return subprocess.Popen(split_command(command), stdin=subprocess.DEVNULL, stdout=log_file, stderr=log_file, **options)


def wait_until(description, condition, timeout_seconds=TIMEOUT_SECONDS):
    """Returns the first true result of condition."""
    deadline = time.monotonic() + timeout_seconds
    while not (result := condition()):
        assert time.monotonic() < deadline, f"timeout after {timeout_seconds} s waiting until {description}"
        time.sleep(0.1)
    return result
