"""Work on other tables continues while an in-doubt schema change is being decided."""

import subprocess

import pytest

from local_cluster import EXECUTABLE

SIMULATOR = EXECUTABLE.parent / "simulate"


@pytest.mark.skipif(not SIMULATOR.exists(), reason="the target simulate is not built")
@pytest.mark.xfail(strict=False, raises=AssertionError,
                   reason="BUG-389: the decision arrives during the catalog check")
def test_local_write_succeeds_beside_the_decision():
    """Another compiler can give the seed another run, so the mark is not strict."""
    result = subprocess.run([SIMULATOR, "--seeds", "960010694:960010694"], capture_output=True,
                            text=True)
    assert result.returncode == 0, result.stdout
