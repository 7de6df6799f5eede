# Entry points. Each installs the Debian packages that it lacks; CMake does the build.

BUILD_DIRECTORY ?= build
CMAKE_FLAGS ?=
CORE_COUNT := $(shell nproc)
# A compiler process needs up to 1.5 GiB.
JOB_COUNT ?= $(shell awk '/^MemAvailable/ { n = int($$2 / 1572864); \
  print (n < 1 ? 1 : n < $(CORE_COUNT) ? n : $(CORE_COUNT)) }' /proc/meminfo)
# Each test worker runs a local cluster, which mostly waits.
TEST_WORKER_COUNT ?= $(shell echo $$(( (5 * $(CORE_COUNT) + 4) / 8 )))

CONFIGURE = cmake -S . -B $(BUILD_DIRECTORY) -G Ninja --log-level=WARNING $(CMAKE_FLAGS)
BUILD = cmake --build $(BUILD_DIRECTORY) --parallel $(JOB_COUNT)
PYTEST = SITELOG_BINARY=$(abspath $(BUILD_DIRECTORY))/sitelog /usr/bin/python3 -m pytest --numprocesses $(TEST_WORKER_COUNT)
NODE_MODULES = examples/javascript/node_modules

.PHONY: all demo build-tests test unit-test cluster-test check lint package clean
.NOTPARALLEL:

all:
	@scripts/install-packages build
	$(CONFIGURE) -DSITELOG_BUILD_TESTS=OFF
	$(BUILD) --target sitelog

demo: all
	$(BUILD_DIRECTORY)/sitelog demo

build-tests:
	@scripts/install-packages build test
	$(CONFIGURE) -DSITELOG_BUILD_TESTS=ON
	$(BUILD)

test: unit-test cluster-test

unit-test: build-tests
	ctest --test-dir $(BUILD_DIRECTORY) --parallel $(CORE_COUNT) --output-on-failure

$(NODE_MODULES)/.package-lock.json: examples/javascript/package-lock.json
	@scripts/install-packages test
	npm ci --prefix examples/javascript --ignore-scripts --no-audit --no-fund

# The longest tests come first, so that no worker runs one of them alone at the end.
cluster-test: build-tests $(NODE_MODULES)/.package-lock.json
	$(PYTEST) --durations=30 tests/blackbox tests/integration/upgrade tests/integration

# Run this before each merge. It lints the files that differ from BASE.
BASE ?= main
check: unit-test
	@scripts/install-packages lint
	$(PYTEST) $$(cat tests/integration/smoke_tests.txt) tests/integration/tools/test_documentation.py
	git diff --name-only --diff-filter=d --merge-base $(BASE) | BUILD_DIRECTORY=$(BUILD_DIRECTORY) xargs -r scripts/lint

# clang-tidy needs the compilation database and the generated headers.
lint: build-tests
	@scripts/install-packages lint
	BUILD_DIRECTORY=$(BUILD_DIRECTORY) scripts/lint

package: all
	@scripts/install-packages package
	$(BUILD) --target package

clean:
	rm -rf $(BUILD_DIRECTORY) $(NODE_MODULES)
