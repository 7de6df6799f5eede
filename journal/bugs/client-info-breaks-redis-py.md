# redis-py's `client_info()` raises `KeyError`

**Status.** Open. The script still showed it on a build of 0.5.0. No fix has been tried.

**Who found it.** A model-labelled tester, on release 0.4.0, with real processes.

**How it shows.** `client_info()` of redis-py 4.3.4 raised `KeyError` on a node and on a gateway. `client_list()`
worked.

**Cause, inferred.** `format_connection_info` omits integer fields, such as `idle` and `omem`, that redis-py converts
without a check.

**Where else to look.** node-redis returns `NaN` for those fields.

**Test.** [Its script](../../tests/reproductions/clients/client-info-breaks-redis-py.py), which `test_open_bug` runs as
an expected failure.
