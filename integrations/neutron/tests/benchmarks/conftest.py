import pytest

from testbed.cloud import Cloud


@pytest.fixture(scope="session")
def cloud():
    return Cloud()
