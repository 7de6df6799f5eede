#include "admin/installation/host_package.h"

#include <absl/strings/str_replace.h>
#include <fmt/os.h>
#include <fmt/ranges.h>

#include <algorithm>

namespace sitelog::admin {

namespace {

namespace fs = std::filesystem;

std::string quote_path(const fs::path& path) {
  return "'" + absl::StrReplaceAll(path.lexically_normal().string(), {{"'", R"('\'')"}}) + "'";
}

// The units set ProtectHome=yes. They also run with another HOME, so "~/" would name another directory.
void check_outside_home(const fs::path& path) {
  const std::string text = (path.lexically_normal() / "").string();
  if (!text.starts_with("/root/") && !text.starts_with("/home/")) return;
  throw std::runtime_error(
      fmt::format("the services cannot use {}, because it is in a home directory", path.string()));
}

}  // namespace

fs::path HostPackage::stage_file(const fs::path& path, const std::string& owner) {
  check_outside_home(path);
  fs::path staged_path = directory_ / "root" / path.lexically_normal().relative_path();
  if (fs::exists(staged_path)) return {};
  fs::create_directories(staged_path.parent_path());
  installations_.push_back(
      fmt::format("install_file {} {} {}", owner, owner == "root" ? "0644" : "0600", quote_path(path)));
  return staged_path;
}

void HostPackage::add_text(const fs::path& path, const std::string& text, const std::string& owner) {
  if (const fs::path staged_path = stage_file(path, owner); !staged_path.empty())
    fmt::output_file(staged_path.string()).print("{}", text);
}

void HostPackage::add_file(const fs::path& path, const fs::path& source_path, const std::string& owner) {
  if (const fs::path staged_path = stage_file(path, owner); !staged_path.empty())
    fs::copy_file(source_path, staged_path);
}

void HostPackage::add_directory(const fs::path& path, const std::string& owner) {
  check_outside_home(path);
  installations_.push_back(
      fmt::format(R"(install -d -o {} -m 0700 "${{DESTDIR:-}}"{})", owner, quote_path(path)));
}

void HostPackage::add_command(const std::string& command) {
  if (std::ranges::count(commands_, command) == 0) commands_.push_back(command);
}

void HostPackage::write_script() const {
  constexpr std::string_view kScript = R"script(#!/bin/sh
# Written by `sitelog host-files` for {}. Run it once, as root, after installing the sitelog package.
set -eu
case "$*" in "" | --no-start) ;; *) echo "usage: $0 [--no-start]" >&2; exit 64 ;; esac
umask 022
cd "$(dirname "$0")"
install_file() {{ install -D -o "$1" -m "$2" "root$3" "${{DESTDIR:-}}$3"; }}
{}
{}
{}
rm -r root  # It holds private keys.
[ "$#" = 0 ] || exit 0
{}
)script";
  const fs::path path = directory_ / "install";
  fmt::output_file(path.string())
      .print(kScript, directory_.filename().string(), fmt::join(preparations_, "\n"),
             fmt::join(installations_, "\n"), fmt::join(commands_, "\n"), fmt::join(start_commands_, "\n"));
  fs::permissions(path, fs::perms::owner_all);
}

}  // namespace sitelog::admin
