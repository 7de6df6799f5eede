# Daemon threads that followed the log printed tracebacks at exit

**Who found it.** A model-labelled tester of the examples.

**How it showed.** In 18 of 30 programs, a daemon thread in `LOG.READ BLOCK` printed a traceback at a normal exit.

**Cause and fix.** Those of [exit-hook-kills-daemon-write](exit-hook-kills-daemon-write.md).

**Test.** `test_exit_hook_keeps_the_connection_of_a_daemon_thread`.
