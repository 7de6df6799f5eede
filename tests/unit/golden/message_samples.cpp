// Each field of each Protocol Buffers message, the peer transport's frames, and the gateway's frames.
#include <absl/strings/str_split.h>
#include <google/protobuf/descriptor.pb.h>
#include <google/protobuf/text_format.h>

#include "frontend/link_opening.h"
#include "monitor/monitor_rpc.pb.h"
#include "net/transport/compression.h"
#include "net/transport/wire.h"
#include "node/admin/node_rpc.pb.h"
#include "replication/chunk.h"
#include "unit/golden/samples.h"

namespace sitelog::golden {
namespace {

namespace link = frontend::link;
namespace protobuf = google::protobuf;

void add_enums(Samples& samples, const auto& scope) {
  for (int index = 0; index < scope.enum_type_count(); ++index) {
    const protobuf::EnumDescriptor& type = *scope.enum_type(index);
    for (int value_index = 0; value_index < type.value_count(); ++value_index) {
      const protobuf::EnumValueDescriptor& value = *type.value(value_index);
      samples.add_constant("proto/" + value.full_name(), std::to_string(value.number()));
    }
  }
}

std::string format_field_type(const protobuf::FieldDescriptor& field) {
  if (field.is_map()) {
    return fmt::format("map<{},{}>", format_field_type(*field.message_type()->map_key()),
                       format_field_type(*field.message_type()->map_value()));
  }
  std::string name = field.type_name();
  if (field.message_type() != nullptr) name = field.message_type()->name();
  if (field.enum_type() != nullptr) name = field.enum_type()->name();
  if (field.is_repeated()) name += "[]";
  if (field.containing_oneof() != nullptr) name += '?';
  return name;
}

// The bytes are those of a message with only this field. The name has the type, which the bytes do not show.
void add_field(Samples& samples, const protobuf::FieldDescriptor& field) {
  static const std::map<std::string_view, std::string_view> kValueTexts{
      {"int32", "-3"},  {"int64", "-3"},  {"uint32", "3"}, {"uint64", "3"},   {"double", "1.5"},
      {"float", "1.5"}, {"bool", "true"}, {"enum", "1"},   {"string", "'s'"}, {"message", "{}"}};
  const protobuf::Message* const prototype =
      protobuf::MessageFactory::generated_factory()->GetPrototype(field.containing_type());
  const std::shared_ptr<protobuf::Message> message(prototype->New());
  const std::string text = fmt::format("{}: {}", field.name(), kValueTexts.at(field.cpp_type_name()));
  SITELOG_CHECK(protobuf::TextFormat::ParseFromString(text, message.get()), "text={}", text);
  samples.add_value(
      fmt::format("proto/{}:{}", field.full_name(), format_field_type(field)), message,
      [](const auto& value) { return value->SerializeAsString(); },
      [=](const std::string& bytes) {
        std::shared_ptr<protobuf::Message> value(prototype->New());
        SITELOG_CHECK(value->ParseFromString(bytes), "the bytes are no {}", value->GetTypeName());
        value->DiscardUnknownFields();
        return value;
      });
}

void add_message(Samples& samples, const protobuf::Descriptor& type) {
  if (type.options().map_entry()) return;
  add_enums(samples, type);
  for (int index = 0; index < type.nested_type_count(); ++index)
    add_message(samples, *type.nested_type(index));
  for (int index = 0; index < type.field_count(); ++index) add_field(samples, *type.field(index));
}

// Covers every .proto file under src/.
void add_schema_samples(Samples& samples) {
  // This links the schemas that no other sample uses.
  for (const auto get_descriptor : {monitor::MonitorRequest::descriptor, node::NodeRequest::descriptor})
    get_descriptor();
  const std::filesystem::path root = SITELOG_SOURCE_DIRECTORY "/src";
  for (const auto& entry : std::filesystem::recursive_directory_iterator(root)) {
    if (entry.path().extension() != ".proto") continue;
    const protobuf::FileDescriptor* const file =
        protobuf::DescriptorPool::generated_pool()->FindFileByName(entry.path().lexically_relative(root));
    SITELOG_CHECK(file != nullptr, "add_schema_samples does not link {}", entry.path().native());
    add_enums(samples, *file);
    for (int index = 0; index < file->message_type_count(); ++index)
      add_message(samples, *file->message_type(index));
  }
}

template <class Header>
void add_header(Samples& samples, const std::string& name, const Header& header) {
  samples.add_value(name, header, net::encode_header<Header>, [](const std::string& bytes) {
    if (bytes.size() != sizeof(Header)) throw std::runtime_error("the header has another size");
    return net::decode_header<Header>(bytes.data());
  });
}

void add_peer_samples(Samples& samples) {
  samples.add_enumerators<net::FrameKind>();
  samples.add_enumerators<replication::ChunkKind>();
  samples.add_enumerators<replication::ObjectKind>();
  samples.add_enumerators<replication::Priority>();
  add_header(samples, "peer/frame_header",
             net::FrameHeader{.kind = net::FrameKind::kHello, .body_size = 258});
  add_header(
      samples, "peer/chunk_header",
      replication::ChunkHeader{.kind = replication::ChunkKind::kData,
                               .priority = replication::Priority::kLive,
                               .needs_ack = 1,
                               .sequence = 5,
                               .object = {.kind = replication::ObjectKind::kRawLog, .index = 6, .id = 7},
                               .subscription_id = 8,
                               .offset = 9,
                               .end_offset = 10,
                               .destinations = 11});
  const net::PeerIdentity source{"main1", "a:1", /*cluster_id=*/0xc1, {"password"}, /*transport_id=*/7};
  samples.add_constant("peer/hello",
                       net::make_hello(net::Hello::PURPOSE_SESSION, source, "dr1").SerializeAsString());
  samples.add_value(
      "peer/hello_reply", std::uint64_t{7}, [](std::uint64_t id) { return net::encode_hello_reply({}, id); },
      [](const std::string& bytes) {
        return get_or_throw(net::parse_hello_reply(net::FrameKind::kHelloReply, bytes)).transport_id();
      });
  constexpr std::size_t kBulkBytes = 16 * kKiB;
  const auto compress = [](const SharedBytes& bytes) {
    return std::string(net::BulkCompressor().compress_parts("", {&bytes, 1}, kBulkBytes).value().get_view());
  };
  const auto decompress = [](const std::string& block) {
    return net::decompress_block(block, kBulkBytes).value();
  };
  samples.add_value("peer/compressed_bulk", SharedBytes(std::string(kBulkBytes, 'x')), compress, decompress)
      .is_decode_only = true;
}

void add_gateway_samples(Samples& samples) {
  samples.add_enumerators<link::Lane>();
  samples.add_enumerators<link::Verdict>();
  samples.add_enumerators<config::Role>();
  samples.add_constant("gateway/constant_command", std::string(link::kConstantCommand));
  samples.add_value("gateway/opening",
                    link::Opening{link::Lane::kBulk, {"0.4.0", FeatureLevel{1}, FeatureLevel{9}}, "a:1"},
                    link::format_opening, [](const std::string& bytes) {
                      // The lines are the array's length, and then each argument's length and text.
                      const std::vector<std::string> lines = absl::StrSplit(bytes, "\r\n");
                      std::vector<std::string_view> arguments;
                      for (std::size_t index = 2; index < lines.size(); index += 2)
                        arguments.emplace_back(lines[index]);
                      return get_or_throw(link::parse_opening(arguments));
                    });

  auto missing_types = samples.add_enumerators<link::FrameType>();
  const auto add_frame = [&]<class Message>(const Message& message, const std::string& body = "") {
    const auto encode = [](const std::pair<Message, std::string>& value) {
      std::string bytes;
      link::write_frame(bytes, value.first, value.second);
      return bytes;
    };
    const auto decode = [](std::string bytes) {
      std::span<char> input(bytes);
      link::Frame frame = get_or_throw(link::take_frame(input, kKiB)).value();
      const Message decoded_message = frame.take_message<Message>().value();
      return std::pair(decoded_message, std::string(frame.get_body()));
    };
    samples.add_value("gateway/" + missing_types.extract(Message::kType).mapped(), std::pair(message, body),
                      encode, decode);
  };
  const Position position{Epoch{20}, Lsn{21}};
  add_frame(link::Ping{.number = 1});
  add_frame(link::Login{.credential_index = 1, .user_byte_count = 4}, "userpassword");
  add_frame(link::Fence{.connection_id = 1});
  add_frame(link::Request{.epoch = Epoch{1},
                          .number = 2,
                          .previous_number = 3,
                          .min_position = position,
                          .credential_index = 4,
                          .client_index = 5,
                          .backlog_bytes = 6,
                          .max_reply_bytes = 7,
                          .watch_count = 8,
                          .is_resp3 = 9,
                          .allows_standby = 10},
            "body");
  add_frame(link::Cancel{.client_index = 1});
  add_frame(link::Status{.ping_number = 1,
                         .state_version = 2,
                         .cluster_id = 3,
                         .epoch = Epoch{4},
                         .visible_position = position,
                         .is_primary = 5,
                         .is_writable = 6,
                         .is_readable = 7,
                         .is_current = 8},
            "a:2");
  add_frame(link::Level{FeatureLevel{2}});
  add_frame(link::LoginResult{.credential_index = 1, .is_accepted = 2, .role = 3});
  add_frame(link::Reply{.position = position,
                        .client_index = 1,
                        .window_bytes = 2,
                        .verdict = link::Verdict::kRefused,
                        .is_latest_position = 4},
            "+OK\r\n");
  samples.add_constant("gateway/request_that_must_decide",
                       std::string(view_bytes(link::Request{.must_decide = 1})));
  samples.add_constant("gateway/immutable_reply", std::string(view_bytes(link::Reply{.is_immutable = 1})));
  SITELOG_CHECK(missing_types.empty(), "the frame type {} has no sample", missing_types.begin()->second);
}

}  // namespace

void add_message_samples(Samples& samples) {
  add_schema_samples(samples);
  add_peer_samples(samples);
  add_gateway_samples(samples);
}

}  // namespace sitelog::golden
