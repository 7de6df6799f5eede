# The checks that .ci/run starts in parallel after the ordinary build.
.PHONY: all lint mutations address thread
unexport MAKEFLAGS

all: thread address lint mutations

lint:
	nice scripts/lint

mutations:
	nice cmake --build build --target check_mutations

address thread:
	scripts/sanitize $@
