# A compiler or clang-tidy process needs up to 1.5 GiB of memory.
JOBS ?= $(shell awk -v cores=$$(nproc) '/^MemAvailable/ { jobs = int($$2 / 1572864); \
                print (jobs < 1 ? 1 : jobs < cores ? jobs : cores) }' /proc/meminfo)
# A cluster test uses 0.7 cores on average. tests/cluster/harness/scheduling.py limits costly ones.
TEST_JOBS ?= $(shell echo $$(( (3 * $(JOBS) + 1) / 4 )))
PYTHON := /usr/bin/python3
CXX_FILES = $(shell find src tests -name '*.cc' -o -name '*.h')
PYTHON_COMMANDS := $(shell grep -rlx '.!/usr/bin/python3' tools --exclude='*.py')
PYTHON_TOOLS = $(shell find tools -name '*.py') $(PYTHON_COMMANDS)

.PHONY: build optimized demo programs test planted-defects sanitizer-builds sanitize lint package configure
.NOTPARALLEL:

build: configure
	cmake --build build --parallel $(JOBS) --target interlock

# Its executable needs about 10% less CPU time, but it compiles twice, runs a cluster, and is not
# reproducible. So the tests use `build`. See journal/profile_guided_build.md.
optimized: packages-benchmark
	tools/build_optimized $(JOBS)

demo: build
	build/interlock demo $(if $(PORT),--base-port $(PORT)) $(if $(DESTROY_REGION),--destroy-region $(DESTROY_REGION))

programs: packages-test configure
	cmake --build build --parallel $(JOBS)

test: programs
	ctest --test-dir build --parallel $(JOBS) --output-on-failure
	$(PYTHON) -m pytest --numprocesses $(TEST_JOBS)

planted-defects: packages-test configure
	CMAKE_BUILD_PARALLEL_LEVEL=$(JOBS) tests/simulation/check_planted_defects --jobs $(JOBS)

sanitizer-builds: packages-lint packages-test
	printf '%s\n' address thread | xargs -P 2 -I {} tests/sanitizers/build {} $$(( ($(JOBS) + 1) / 2 ))

sanitize: sanitizer-builds
	printf '%s\n' address thread | xargs -P 2 -I {} tests/sanitizers/run {} $(JOBS)

# clang-tidy reads the batches that the compiler does. The check of using-declarations sees only a
# translation unit's main file, so it runs again on each file that has one.
lint: packages-lint configure
	clang-format-19 --dry-run --Werror $(CXX_FILES)
	$(PYTHON) -m flake8 . $(PYTHON_COMMANDS)
	$(PYTHON) -m mypy $(PYTHON_TOOLS)
	cmake --build build --parallel $(JOBS) --target interlock_proto
	run-clang-tidy-19 -p build -quiet -j $(JOBS) '^$(CURDIR)/(src|tests|build/.*/Unity)/'
	grep -rlE --include='*.cc' '^ *using [A-Za-z_:]*::\w+;' src tests | xargs -n 1 -P $(JOBS) \
	  clang-tidy-19 -p build --quiet --checks='-*,misc-unused-using-decls' --extra-arg=-I$(CURDIR)/tests

package: packages-test build
	cd build && cpack

configure: packages-build
	test -f build/build.ninja || cmake -S . -B build -G Ninja

packages-test:
	tools/install_packages test
	test -d build/node_modules || tools/extract_node_postgres build/node_modules

packages-%:
	tools/install_packages $*
