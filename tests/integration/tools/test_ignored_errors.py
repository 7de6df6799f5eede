"""The lint's check for errors of the file system that are taken for an answer."""

import subprocess

import pytest

from ..support.cluster import REPOSITORY_ROOT

DECLARATIONS = """virtual Result<bool> has_file(const path& path) = 0;
Result<std::optional<std::string>> read_file(FileSystem& file_system, const path& path);
"""


@pytest.mark.parametrize("code, is_accepted", [
    ("if (file_system.has_file(path) == true) return;", False),
    ("{ const auto exists = file_system.has_file(path); if (exists != false) return; }", False),
    ('if (status.at("writable") == false) return;', True),
    ("return file_system.has_file(get_path(1)).value_or(false);", False),
    ("return read_file(file_system, path)\n.map([] { return f(); })\n.value_or(0);", False),
    ("{ const auto text = env::read_file(file_system, path); use(text.value_or(x)); }", False),
    ("{ const auto text = read_file(file_system, path); if (text) use(text->value_or(x)); }", True),
    ("{ const auto text = read_file(file_system, path); } { use(text.value_or(x)); }", True),
    ("return find_segment(lsn).value_or(x);  // has_file(path) == true", True),
])
def test_rejects_only_an_ignored_error(tmp_path, code, is_accepted):
    (tmp_path / "file_system.h").write_text(DECLARATIONS)
    (tmp_path / "user.cpp").write_text(code)
    result = subprocess.run([REPOSITORY_ROOT / "scripts/check_ignored_errors.py", tmp_path],
                            capture_output=True, text=True)
    assert (result.returncode, "user.cpp:" in result.stdout) == ((0, False) if is_accepted else (1, True))
