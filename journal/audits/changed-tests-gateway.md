# Tests that the gateway changed

The gateway replaces the failover wrappers in `examples/`. These changes have not had an independent review.

| Old test | Why it changed | Replacement |
|---|---|---|
| `test_example_clients.py` and `test_javascript_disconnect.py`, all tests | They tested the wrappers' own code: discovery, retries, exit hooks, and guards for `WATCH` and `MULTI`. That code is deleted | The rows below cover the behavior that applications relied on |
| Those on late writes of a closed connection | The gateway fences its links instead | `test_write_on_an_abandoned_link_does_not_follow_a_later_write`, `test_held_write_of_a_closed_client_is_dropped` |
| Those on leaving a silent primary, and on working without monitors | The gateway does both | `test_no_client_notices_a_fault`, `test_gateway_starts_and_serves_without_monitors_and_etcd` |
| Those on a `WATCH` that a reconnection lost | A failover no longer ends the connection. A gateway's own end still does, and the manual asks for `CHECK` | `test_watch_and_consumer_across_a_switchover` |
| `test_ioredis_does_not_resend_a_command` | The example now uses an option of the library | `test_example_client_does_not_repeat_a_write_after_its_gateway_is_killed` |
| `test_stock_client_leaves_a_silent_primary_before_its_timeout` (expected to fail) | The client now uses the gateway; the steps and the timeout are the same | `test_idle_client_does_not_wait_for_a_silent_primary` |
| `test_transaction_is_refused_if_another_task_ended_its_watch` (expected to fail) | `WATCH` is unchanged; programs use `CHECK` instead | `test_check_guards_a_transaction_on_a_shared_client` |
| `test_write_missed_by_the_exit_hook_does_not_follow_a_successor` (expected to fail) | An unconditional write can still run late; programs use a condition or a deadline instead | `test_late_conditional_write_of_an_ended_program_undoes_nothing` |
| `test_refused_multi_stops_a_pipeline_of_the_same_tick` (expected to fail) | Nothing refuses `MULTI` any more | `test_unawaited_multi_queues_a_pipeline_of_the_same_tick` |
| `test_examples.py`: `test_read_own_write` | The program no longer knows which node answered. It still reads with every standby's replay paused | The same test, and `test_status_queries_do_not_reach_the_primary` |
| `test_examples.py`: both `test_resolve_unknown_outcome*` | An attempt now fails at the gateway's `hold_timeout`, which these set to 3 s, instead of at the wrapper's timeout of 2 s | The same tests |
| `test_stock_clients.py`: `test_every_client_follows_a_failover_under_load` | It used the wrappers. It now runs redis-py, ioredis and `redis-cli` with the manual's direct settings. node-redis and asyncio have no direct form any more | Also `test_no_client_notices_a_fault`, which allows no error at all |
| `failover_matrix.py`: the default `--limit` | Without the wrappers, a direct client can wait out its timeout of 2 s | 2.5 s instead of 1 s. It is a measurement, not part of the suite |
| `LayoutTest.UsesEachPortOfOneDocumentedRangeOnce` and `SelectsProcessesSitesAndGroups` | The gateway is one more process, with two more ports | The same tests, and a case without a gateway |
