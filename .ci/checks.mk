# The checks that .ci/run starts in parallel after the ordinary tests.
.PHONY: all lint mutations address thread
unexport MAKEFLAGS

all: thread address lint mutations

lint:
	nice scripts/lint

mutations:
	nice scripts/check_mutations.py

address thread:
	scripts/sanitize $@
