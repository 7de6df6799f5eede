"""`doctor` has no `layout` finding although all three etcd members are on hosts of the site `main`.

The script takes examples/config/three-sites.toml from --source, with loopback addresses for its host names.
The control moves the monitors to `main` instead, which must be reported. The check reads only the file, so no
process is started.
"""

import json
import os
import re

from ..support.cluster import require_condition, run_script

HOSTS = ["main1", "main2", "main3", "main4", "dr1", "dr2", "witness1"]


def run_scenario(cluster, options):
    with open(os.path.join(options.source, "examples", "config", "three-sites.toml")) as file:
        text = file.read()
    if options.control:
        text = re.sub(r'(name = "monitor\d"\nsite = )"\w+"', r'\1"main"', text)
    else:
        text = re.sub(
            r"endpoints = .*",
            'endpoints = ["main2.example.net:2379", "main3.example.net:2379", "main4.example.net:2379"]',
            text,
        )
    text = re.sub(r"\[tls\].*?(?=\[storage\])", "", text, flags=re.S).replace(
        "/var/lib/sitelog", os.path.abspath(options.directory)
    )
    text = re.sub(
        r"(\w+)\.example\.net:(\d+)",
        lambda match: f"127.0.1.{HOSTS.index(match[1]) + 11}:{options.base_port + int(match[2]) % 100}",
        text,
    )
    config_path = os.path.join(options.directory, "cluster.toml")
    with open(config_path, "w") as file:
        file.write(text)
    result = cluster.run_program("doctor", "--json", "--config", config_path)
    findings = json.loads(require_condition(result.stdout, f"doctor printed no report: {result.stderr}"))[
        "findings"
    ]
    messages = [item["message"] for item in findings if item["check"] == "layout" and item["result"] != "ok"]
    return not messages, f"layout findings: {messages}"


run_script(
    __doc__,
    run_scenario,
    lambda parser: parser.add_argument("--source", default=".", help="the checkout with examples/"),
)
