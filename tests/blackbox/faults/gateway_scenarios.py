"""Faults of the gateway, alone and during a failover."""

from ..history import GATEWAY
from .failure_scenarios import hold_node_failures
from .injector import Injector


def kill_gateway(injector: Injector) -> None:
    injector.kill_targets(GATEWAY)
    injector.expect_available(injector.generator.uniform(0, 1))


def pause_gateway(injector: Injector) -> None:
    """The longer pauses outlast the time after which a gateway closes its links to a silent node."""
    injector.pause_targets(GATEWAY)
    injector.expect_available(injector.generator.choice([0.1, 1, 7]))


def kill_gateway_during_failover(injector: Injector) -> None:
    """The gateway dies with requests in flight to a silent primary, and its successor must find the next."""
    old_primary = injector.primary
    injector.pause_targets(old_primary)
    injector.sleep_between(0, 0.5)
    injector.kill_targets(GATEWAY)
    injector.revert_fault("start", GATEWAY)
    hold_node_failures(injector, old_primary)


def pause_gateway_through_failover(injector: Injector) -> None:
    """The gateway resumes with a former primary as its route."""
    old_primary = injector.primary
    injector.pause_targets(GATEWAY)
    injector.generator.choice([injector.kill_targets, injector.pause_targets])(old_primary)
    hold_node_failures(injector, old_primary)
