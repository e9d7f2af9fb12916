import pytest

pytest.register_assert_rewrite("support")

from support import start_cluster  # noqa: E402, F401
