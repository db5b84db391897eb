import re

import pytest

from testbed.cloud import Cloud, Project
from testbed.processes import get_directory

LOG_LINE_COUNT = 30


@pytest.fixture(scope="session")
def shared_cloud():
    return Cloud()


@pytest.fixture
def cloud(shared_cloud):
    """Every test ends with a full comparison."""
    yield shared_cloud
    shared_cloud.assert_no_drift()


@pytest.fixture
def neutron(cloud):
    return cloud.neutron


@pytest.fixture
def project(cloud):
    return Project(cloud)


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport():
    """Adds the warnings of the daemons to a failure, because their logs end with the namespaces."""
    report = (yield).get_result()
    if report.failed:
        for file in sorted(get_directory("logs").iterdir()):
            lines = [line for line in file.read_text().splitlines() if not re.search(r"\bINFO\b|\[Note\]", line)]
            if lines:
                report.sections.append((file.name, "\n".join(line[:400] for line in lines[-LOG_LINE_COUNT:])))
