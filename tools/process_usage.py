"""Reads the CPU time and memory of running processes."""
import os
import re
from pathlib import Path


def read_cpu_seconds(pid: int) -> float:
    """Returns the user and system time of `pid` and of its children that have exited."""
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return sum(map(int, fields[11:15])) / os.sysconf("SC_CLK_TCK")


def read_memory_mib(pid: int, field: str) -> int:
    """`field` is VmRSS for the resident set, or VmHWM for its peak."""
    size_kib, = re.findall(rf"{field}:\s*(\d+) kB", Path(f"/proc/{pid}/status").read_text())
    return int(size_kib) // 1024
