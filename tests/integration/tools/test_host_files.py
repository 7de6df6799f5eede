"""A cluster starts from the output of `sitelog host-files`. Each host is a loopback address."""

import contextlib
import os
import re
import subprocess

from ..support.cluster import BINARY, REPOSITORY_ROOT, run_sitelog
from ..support.polling import wait_until
from ..support.ports import reserve_port_range

HOSTS = {name: f"127.0.0.{11 + index}"
         for index, name in enumerate(("main1", "main2", "main3", "main4", "dr1", "dr2", "witness1"))}
# `install` keeps its job, but without an owner, which needs root and the packages' users.
COMMAND_MOCK = """#!/bin/bash
echo "$(basename "$0") $*" >>"$DESTDIR.commands"
[ "$(basename "$0")" != install ] || exec /usr/bin/install "$1" "${@:4}"
"""


def write_example_config(directory, base_port):
    text = (REPOSITORY_ROOT / "examples/config/three-sites.toml").read_text()
    text = re.sub(r"(\w+)\.example\.net:(\d+)",
                  lambda match: f"{HOSTS[match[1]]}:{base_port + int(match[2]) % 100}", text)
    text = text.replace('"/etc/sitelog/', '"').replace('"auto"', '"256MiB"')
    text = text.replace('"/var/lib/sitelog/', f'"{directory}/data/')
    text += ('[gateway]\naddresses = ["127.0.0.1:6379"]\n'
             '[[user]]\nname = "gateway"\nrole = "discover"\npassword_file = "gateway.password"\n')
    config_path = directory / "operator/cluster.toml"
    config_path.parent.mkdir()
    config_path.write_text(text)
    return config_path


def run_install_script(directory, host, *arguments):
    """Returns the host's root directory, and the commands that the script ran."""
    mock_directory = directory / "mocks"
    mock_directory.mkdir(exist_ok=True)
    for name in ("apt-get", "install", "modprobe", "sysctl", "systemctl"):
        (mock_directory / name).write_text(COMMAND_MOCK)
        (mock_directory / name).chmod(0o755)
    root = directory / f"root-{host}"
    subprocess.run([directory / "output" / host / "install", *arguments], check=True,
                   env={"PATH": f"{mock_directory}:{os.environ['PATH']}", "DESTDIR": str(root)})
    return root, (directory / f"root-{host}.commands").read_text()


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def list_secrets(root):
    return sorted(path.name for path in root.rglob("*") if path.suffix in (".key", ".password"))


def test_installed_files_start_a_cluster(tmp_path):
    with reserve_port_range() as base_port, contextlib.ExitStack() as stack:
        def start_process(*command, environment=None):
            process = stack.enter_context(subprocess.Popen(command, env=environment))
            stack.callback(process.kill)

        config_path = write_example_config(tmp_path, base_port)
        run_sitelog("host-files", "--config", config_path, "--output", tmp_path / "output")
        for host in HOSTS.values():
            root, commands = run_install_script(tmp_path, host)
            if "start --no-block etcd" in commands:
                unit_text = (root / "etc/systemd/system/etcd.service.d/sitelog.conf").read_text()
                assert "Restart=on-failure" in unit_text
                lines = (root / "etc/default/etcd").read_text().replace("=/", f"={root}/").splitlines()
                start_process("etcd", environment=os.environ | dict(line.split("=", 1) for line in lines))
            for kind, name in re.findall(r"enable --now sitelog-(\w+)@(\w+)", commands):
                start_process(BINARY, kind, "--config", root / "etc/sitelog/cluster.toml", "--name", name,
                              environment=os.environ | {"RUNTIME_DIRECTORY": str(root)})
        for command in ("init", "doctor"):
            wait_until(lambda: run_sitelog(command, "--config", config_path, check=False).returncode == 0,
                       f"{command} succeeds", timeout=120)
    assert list_secrets(tmp_path / f"root-{HOSTS['main2']}") == [
        "etcd.key", "gateway.password", "main2.key", "monitor1.key", "payments.password"]
    assert list_secrets(tmp_path / "output" / HOSTS["main2"]) == []


def test_second_run_keeps_the_credentials_and_gives_a_gateway_only_its_own(tmp_path):
    config_path = write_example_config(tmp_path, 7400)
    run_sitelog("host-files", "--config", config_path, "--output", tmp_path / "first")
    credentials = read_files(config_path.parent)
    result = run_sitelog("host-files", "--config", config_path, "--output", tmp_path / "first", check=False)
    assert result.returncode == 1 and "is not empty" in result.stderr
    run_sitelog("host-files", "--config", config_path, "--output", tmp_path / "output")
    assert credentials == read_files(config_path.parent)
    root, commands = run_install_script(tmp_path, "_gateway", "--no-start")
    assert list_secrets(root) == ["gateway.key", "gateway.password"]
    assert "systemctl" not in commands


def test_lost_password_is_not_replaced_but_the_first_gateway_gets_one(tmp_path):
    config_path = write_example_config(tmp_path, 7400)
    text = config_path.read_text()
    config_path.write_text(text.partition("[gateway]\naddresses = [\"127")[0])
    run_sitelog("host-files", "--config", config_path, "--output", tmp_path / "first")
    config_path.write_text(text)
    run_sitelog("host-files", "--config", config_path, "--output", tmp_path / "second")
    for name in ("gateway.password", "payments.password"):
        password_path = config_path.parent / name
        password_path.rename(tmp_path / name)
        result = run_sitelog("host-files", "--config", config_path, "--output", tmp_path / "third",
                             check=False)
        assert result.returncode == 1 and f"{name} is missing" in result.stderr
        assert not password_path.exists()
        (tmp_path / name).rename(password_path)


def test_percent_sign_in_a_path_is_escaped_for_systemd(tmp_path):
    config_path = write_example_config(tmp_path, 7400)
    config_path.write_text(config_path.read_text().replace(f"{tmp_path}/data/", "/mnt/100%i/"))
    run_sitelog("host-files", "--config", config_path, "--output", tmp_path / "output")
    [unit_path] = (tmp_path / "output" / HOSTS["dr2"]).rglob("data.conf")
    assert unit_path.read_text().count('="/mnt/100%%i/dr2"') == 2


def test_unusable_files_are_refused(tmp_path):
    config_path = write_example_config(tmp_path, 7400)
    text = config_path.read_text()
    config_path.write_text(text + '[[archive]]\nsite = "main"\nurl = "file:///mnt/archive"\n')
    run_sitelog("host-files", "--config", config_path, "--output", tmp_path / "first")
    [unit_path] = (tmp_path / "first" / HOSTS["dr2"]).rglob("archive-main.conf")
    assert 'ReadWritePaths="-/mnt/archive"' in unit_path.read_text()
    for old_text, new_text, message in ((HOSTS["main3"], "127.0.0.99", "does not name the host 127.0.0.99"),
                                        (f"{tmp_path}/data/", "~/", "is in a home directory")):
        config_path.write_text(text.replace(old_text, new_text))
        result = run_sitelog("host-files", "--config", config_path, "--output", tmp_path / "output",
                             check=False, environment={"HOME": "/home/operator"})
        assert result.returncode == 1 and message in result.stderr
        assert not (tmp_path / "output").exists()
