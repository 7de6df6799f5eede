# Concurrent discoveries of redis-py lost monitors

**Who found it.** A model-labelled tester suspected the shared flag, and its fixer found the shared list in the code. Both were shown only
with stub monitors.

**How it showed.** After two overlapping discoveries, the list of monitors held one twice and lacked another. A discovery also returned the
old primary after a monitor had reported it as down.

**Cause.** redis-py moves the monitor that answered to the front by its index, which another thread or task may have changed. The example
kept "a monitor has answered" in the shared `Sentinel`, where the next discovery cleared it.

**Fix.** Each discovery runs on its own copy of the `Sentinel` and its list. It has no cost.

**Tests.** `test_redis_py_discoveries_share_no_state`.
