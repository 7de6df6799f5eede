// The options of the commands that read the archive's objects.
#pragma once

#include "tools/backup/archive/archive_locations.h"
#include "tools/backup/archive/log_time.h"
#include "tools/cli/commands.h"

namespace sitelog::cli {

inline CLI::Option* add_archive_option(CLI::App& command, admin::LocationArguments& arguments) {
  return command
      .add_option("--archive", arguments.urls, "A file:// or s3:// location; repeat it for the other site's")
      ->type_name("URL")
      ->check([](const std::string& url) {
        const Result<> checked = archive::check_location_url(url);
        return checked ? "" : checked.error().message;
      });
}

inline std::vector<CLI::Option*> add_access_options(CLI::App& command, admin::LocationArguments& arguments,
                                                    std::string& branch) {
  return {command.add_option("--branch", branch, "The history to read; required if the archive has several")
              ->type_name("BRANCH"),
          command.add_option("--credentials-file", arguments.credentials_file, "The keys for S3")
              ->type_name("FILE"),
          command.add_option("--ca-file", arguments.ca_file, "The certificate authority of the S3 endpoint")
              ->type_name("FILE")};
}

inline CLI::Option* add_time_option(CLI::App& command, const std::string& name,
                                    std::optional<std::int64_t>& time_us, const std::string& description) {
  const auto set_time = [name, &time_us](const std::string& text) {
    const Result<std::int64_t> parsed = admin::parse_log_time(text);
    if (!parsed) throw CLI::ValidationError(name, parsed.error().message);
    time_us = *parsed;
  };
  return command.add_option_function<std::string>(name, set_time, description + " (RFC 3339)")
      ->type_name("TIME");
}

// archive verify, archive transfers
void add_archive_object_commands(CLI::App& parent);

}  // namespace sitelog::cli
