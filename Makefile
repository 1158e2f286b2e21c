# Each target first installs the Debian packages that it lacks, with sudo unless run as root.

# One compiler takes up to 1.5 GB.
JOBS ?= $(shell awk -v cores=$$(nproc) '/^MemTotal/ { jobs = int($$2 / 1500000); \
  print (jobs < 1 ? 1 : jobs < cores ? jobs : cores) }' /proc/meminfo)
# Each test process runs a cluster of about a dozen nodes.
TEST_JOBS ?= $(shell echo $$(( ($$(nproc) + 3) / 4 )))
# The scripts of tests/regressions mostly wait.
REGRESSION_JOBS ?= $(shell echo $$(( ($$(nproc) + 2) / 3 )))
# release, asan or tsan: see CMakePresets.json.
PRESET ?= release
# Of each ctest entry.
CTEST_TIMEOUT_S ?= $(if $(filter release,$(PRESET)),900,7200)

BUILD_DIRECTORY := build/$(PRESET)
BINARY := $(BUILD_DIRECTORY)/snapshard

.PHONY: build configure demo lint package profile test
.NOTPARALLEL:

build: configure
	ninja -C $(BUILD_DIRECTORY) -j $(JOBS) snapshard

configure:
	scripts/install-packages build
	cmake --preset $(PRESET) --log-level=WARNING

demo: build
	scripts/demo $(BINARY) $(PORT)

lint: configure
	scripts/install-packages lint
	scripts/lint

package: build
	cpack --config $(BUILD_DIRECTORY)/CPackConfig.cmake

# Rewrites the profile that guides the optimization of the release preset.
profile:
	$(MAKE) build PRESET=instrumented
	scripts/install-packages test llvm
	benchmarks/train_profile.py build/instrumented/snapshard cmake/snapshard.profdata

test: configure
	scripts/install-packages test $(if $(filter asan tsan,$(PRESET)),llvm)
	ninja -C $(BUILD_DIRECTORY) -j $(JOBS)
	ctest --test-dir $(BUILD_DIRECTORY) --parallel $(JOBS) --timeout $(CTEST_TIMEOUT_S) --output-on-failure
	SNAPSHARD_BINARY=$(BINARY) /usr/bin/python3 -m pytest --numprocesses $(TEST_JOBS) --dist loadgroup \
	  -m "not regression"
	SNAPSHARD_BINARY=$(BINARY) /usr/bin/python3 -m pytest --numprocesses $(REGRESSION_JOBS) --dist loadgroup \
	  tests/test_regressions.py
