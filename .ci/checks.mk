# The checks that .ci/run starts in parallel after the ordinary tests.
.PHONY: all mutations address thread build-address build-thread
unexport MAKEFLAGS

all: thread address

mutations:
	nice scripts/check_mutations.py

build-address build-thread: build-%:
	scripts/sanitize $* --build-only

# These wait for the jobs that fill every core: monitors replace an instrumented primary that lacks CPU.
address thread: build-thread build-address mutations
	scripts/sanitize $@
