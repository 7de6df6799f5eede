"""Commit rules as Python predicates, and what the promises imply when a set of nodes has failed."""

from collections.abc import Callable
from dataclasses import dataclass

NODE_SITES = {"main1": "main", "main2": "main", "main3": "main", "main4": "main", "dr1": "dr", "dr2": "dr"}
NODES = frozenset(NODE_SITES)


def get_site_nodes(site: str) -> list[str]:
    return [node for node, node_site in NODE_SITES.items() if node_site == site]


def select_nodes(*targets: str) -> list[str]:
    return [node for node, site in NODE_SITES.items() if {node, site, "nodes"}.intersection(targets)]


def meets_site_loss_rule(nodes: frozenset[str]) -> bool:
    """True if `nodes` are a primary and a standby or more, and every other site is lost."""
    return len(nodes) >= 2 and len({NODE_SITES[node] for node in nodes}) == 1


@dataclass(frozen=True)
class Rule:
    text: str
    # Takes the number of local standbys and the number of remote standbys.
    predicate: Callable[[int, int], bool]
    # `AT level` raises every remote standby above `received`.
    raises_remote_level: bool = False

    def is_satisfied(self, primary: str, nodes: frozenset[str]) -> bool:
        standbys = nodes - {primary}
        local_count = len(standbys.intersection(get_site_nodes(NODE_SITES[primary])))
        return self.predicate(local_count, len(standbys) - local_count)

    def has_commit_set(self, nodes: frozenset[str]) -> bool:
        return any(self.is_satisfied(primary, nodes) for primary in nodes)

    def can_take_over(self, nodes: frozenset[str], has_site_loss_rule: bool) -> bool:
        """docs/commit-rules.md: commits need a monitor and etcd after such standbys fail at once."""
        return self.has_commit_set(nodes) or (has_site_loss_rule and any(
            meets_site_loss_rule(nodes.intersection(get_site_nodes(site))) for site in NODE_SITES.values()))


# Each rule needs a remote standby. So promise 1 covers the destruction of either site under all of them, and
# the guard covers every takeover set: promise 5 applies whenever the survivors can meet the rule.
RULES = [
    Rule("ANY 2 OF standbys AND ANY 1 OF remote", lambda local, remote: local + remote >= 2 and remote >= 1),
    Rule("ANY 3 OF standbys AND ANY 1 OF remote", lambda local, remote: local + remote >= 3 and remote >= 1),
    Rule("ANY 1 OF local AND ANY 1 OF remote AT replayed", lambda local, remote: local >= 1 and remote >= 1,
         raises_remote_level=True),
    Rule("ANY 1 OF remote", lambda local, remote: remote >= 1),
    Rule("ANY 2 OF remote", lambda local, remote: remote >= 2),
]
SITE_LOSS_RULE = "ANY 1 OF standbys"
