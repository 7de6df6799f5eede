# The examples could not reach monitors at IPv6 addresses

**Who found it.** A model-labelled tester of the clients.

**How it showed.** With `[host]:port` addresses in `SITELOG_MONITORS`, as `sitelog status` prints them, both examples retried
without reaching a monitor.

**Cause.** They passed the brackets to the resolver.

**Fix.** They strip the brackets.

**Cost.** None.

**Tests.** `test_monitor_address_may_be_ipv6`, with an IPv4-mapped address.
