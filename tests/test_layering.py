"""The rules of docs/architecture.md on dependencies and I/O, checked on the source text."""
import graphlib
import re
from collections import defaultdict
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).parents[1] / "src"
SOURCES = {path.relative_to(SOURCE_DIRECTORY): path.read_text()
           for pattern in ("*.h", "*.cc") for path in SOURCE_DIRECTORY.rglob(pattern)}
IO_COMPONENTS = {"cli", "net", "node", "storage"}
IO_PATTERN = re.compile(r"#include <(filesystem|fstream|iostream|thread|unistd\.h|sys/|spdlog/|"
                        r"boost/asio)|::now\(\)|absl::Now|random_device|RAND_bytes|getenv")


def list_includes(path):
    """Returns the headers of src/ that `path` includes."""
    headers = map(Path, re.findall(r'#include "(.+)"', SOURCES[path]))
    return [header for header in headers if header in SOURCES]


def list_linked_components(component):
    """Returns `component` and all that its CMake target links, directly or not."""
    text = (SOURCE_DIRECTORY / component / "CMakeLists.txt").read_text()
    names = re.findall(r"interlock_(\w+)", re.search(r"interlock_add_library(\(.*?\))", text,
                                                     re.DOTALL)[1])
    return {component}.union(*(list_linked_components(name) for name in names
                               if (SOURCE_DIRECTORY / name).is_dir()))


def test_components_include_only_what_they_link():
    assert [(path, header) for path in SOURCES for header in list_includes(path)
            if header.parts[0] not in list_linked_components(path.parts[0])] == []


def test_directories_have_no_dependency_cycle():
    dependencies = defaultdict(set)
    # node.cc assembles node/monitor with the parts of node/ that the monitor uses.
    for path in SOURCES.keys() - {Path("node/node.cc")}:
        directories = {header.parent for header in list_includes(path)}
        dependencies[path.parent] |= directories - {path.parent}
    order = list(graphlib.TopologicalSorter(dependencies).static_order())  # Raises CycleError.
    assert order.index(Path("base")) < order.index(Path("sql/plan")) < order.index(Path("cli"))


def test_only_the_outer_components_perform_io():
    assert {path.parts[0] for path, text in SOURCES.items()
            if IO_PATTERN.search(text)} == IO_COMPONENTS


def test_messages_are_encoded_only_with_a_size_check():
    pattern = re.compile(r"\b(Serialize(Partial)?(AsString|To\w+|WithCachedSizes\w*)|"
                         r"Append(Partial)?ToString|Parse(Partial)?From\w+|MergeFromString)\(")
    assert [path for path, text in SOURCES.items()
            if pattern.search(text)] == [Path("base/serialization.h")]


def test_local_runs_account_for_each_field_of_an_operation():
    """A field that run_locally() overlooks would take effect at a site, but not in speculation."""
    schema = (SOURCE_DIRECTORY.parent / "proto" / "operation.proto").read_text()
    fields = re.findall(r"(\w+) = \d+;", re.search(r"message Operation \{.*?\n\}", schema, re.S)[0])
    contract = SOURCES[Path("txn/speculation/local_run.h")]
    assert "locks" in fields
    assert [field for field in fields if f"`{field}`" not in contract] == []
