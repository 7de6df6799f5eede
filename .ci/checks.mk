# The checks that .ci/run starts in parallel after the ordinary tests.
.PHONY: unit-checks cluster-checks lint mutations builds unit-address unit-thread cluster-address cluster-thread
unexport MAKEFLAGS

unit-checks: lint mutations unit-address unit-thread
cluster-checks: cluster-address cluster-thread

# It has no timeout, so it gets the time that the others leave.
lint:
	chrt --idle 0 scripts/lint

# One after the other, because each build sizes its jobs for the whole machine.
builds:
	scripts/sanitize address build
	scripts/sanitize thread build

mutations:
	scripts/check_mutations.py

unit-address unit-thread: unit-%: builds mutations
	scripts/sanitize $* unit

cluster-address cluster-thread: cluster-%:
	scripts/sanitize $* cluster
