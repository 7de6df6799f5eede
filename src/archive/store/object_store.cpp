#include "archive/store/object_store.h"

#include "archive/store/directory_store.h"
#include "archive/store/s3_store.h"
#include "archive/store/s3_syntax.h"

namespace sitelog::archive {
namespace {

constexpr std::string_view kFileScheme = "file://";

}  // namespace

Result<> check_location_url(std::string_view url) {
  if (url.starts_with("s3://")) return parse_s3_url(url).map([](const S3Address&) {});
  if (url.starts_with("file:///")) return {};
  return make_error("expected file:///DIRECTORY with an absolute path, or s3://BUCKET/PREFIX, got {:?}", url);
}

Result<std::shared_ptr<ObjectStore>> open_location(const LocationOptions& options) {
  SITELOG_RETURN_IF_ERROR(check_location_url(options.url));
  if (!options.url.starts_with(kFileScheme)) return open_s3_store(options);
  return make_directory_store(options.url, options.url.substr(kFileScheme.size()));
}

}  // namespace sitelog::archive
