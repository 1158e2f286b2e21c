#include "sql/types/row_encoding.h"

#include <boost/endian/conversion.hpp>

#include <algorithm>
#include <bit>

#include "common/cluster_version.h"
#include "common/preemptible_copy.h"
#include "sql/types/jsonb.h"
#include "sql/types/numeric.h"

namespace snapshard::sql {
namespace {

// The first byte of an encoded value. The comments give the codec fields that follow.
enum class Tag : uint8_t {
  kNull,
  kFalse,
  kTrue,
  kInteger,         // int64_t
  kFloat,           // 8 little-endian bytes
  kShortNumeric,    // uint16_t scale, int64_t coefficient
  kLongNumeric,     // string: the text format
  kString,          // string
  kPaddedString,    // string
  kJsonb,           // string
  kInterval,        // int32_t months, int32_t days, int64_t microseconds
  kArray,           // int32_t lower_bound, vector<Value>
  kRecord,          // vector<Value>, vector<Type>, vector<string>
  kNamedOid,        // uint32_t, string
  kCaselessString,  // string
  kCollatedRecord,  // As kRecord, and vector<size_t>. Since cluster version 6.
};

constexpr size_t kElementCost = 8;  // For AddWork().
constexpr size_t kMaxUnreportedNumericSize = 512;
constexpr size_t kNumericTextCostPerByte = 16;

[[gnu::always_inline]] inline Tag ReadTag(Decoder& decoder) {
  return static_cast<Tag>(decoder.Read<uint8_t>());
}

void EncodeNumeric(const Value& value, Encoder& encoder) {
  const Int128 coefficient = Numeric::GetSmallCoefficient(value);
  if (Numeric::IsSmall(value) && coefficient == static_cast<int64_t>(coefficient)) {
    encoder.Write(std::tuple(Tag::kShortNumeric, static_cast<uint16_t>(Numeric::GetScale(value)),
                             static_cast<int64_t>(coefficient)));
  } else {
    if (value.GetMemorySize() > kMaxUnreportedNumericSize)
      AddWork(value.GetMemorySize() * kNumericTextCostPerByte);
    encoder.Write(std::pair(Tag::kLongNumeric, value.AsNumeric().ToString()));
  }
}

void EncodeString(Tag tag, std::string_view bytes, Encoder& encoder) {
  encoder.Write(tag);
  encoder.WriteVarint(bytes.size());
  CopyPreemptibly(bytes, [&](std::string_view part) { encoder.WriteBytes(part); });
}

void EncodeArray(const Array& array, Encoder& encoder) {
  encoder.Write(std::pair(Tag::kArray, array.lower_bound));
  encoder.WriteVarint(array.elements.size());
  for (const Value& element : array.elements) {
    AddWork(kElementCost);
    element.EncodeTo(encoder);
  }
}

void EncodeRecord(const Record& record, Encoder& encoder) {
  const bool is_collated = !record.ascii_only_indexes.empty() && GetActiveClusterVersion() >= 6;
  encoder.Write(is_collated ? Tag::kCollatedRecord : Tag::kRecord);
  encoder.Write(std::tie(record.fields, record.types, record.names));
  if (is_collated) encoder.Write(record.ascii_only_indexes);
}

[[gnu::noinline]] Value DecodeUncommonValue(Tag tag, Decoder& decoder) {
  switch (tag) {
    case Tag::kLongNumeric:
      if (auto number = Numeric::Parse(decoder.Read<std::string_view>()); number.IsOk()) {
        return Value::FromNumeric(*std::move(number));
      }
      break;
    case Tag::kJsonb: {
      Value value = Value::FromString(decoder.Read<std::string_view>(), ValueKind::kJsonb);
      if (JsonbView(value.AsString()).IsWellFormed()) return value;
      break;
    }
    case Tag::kInterval: {
      const auto [months, days, microseconds] =
          decoder.Read<std::tuple<int32_t, int32_t, int64_t>>();
      return Value::FromInterval({microseconds, days, months});
    }
    case Tag::kArray: {
      auto [lower_bound, elements] = decoder.Read<std::pair<int32_t, Row>>();
      return Value::FromArray(std::move(elements), lower_bound);
    }
    case Tag::kRecord:
    case Tag::kCollatedRecord: {
      Record record;
      auto fields = std::tie(record.fields, record.types, record.names);
      decoder.Read(fields);
      if (tag == Tag::kCollatedRecord) decoder.Read(record.ascii_only_indexes);
      if (record.types.size() != record.fields.size()) break;
      if (!record.names.empty() && record.names.size() != record.fields.size()) break;
      return Value::FromRecord(std::move(record));
    }
    case Tag::kNamedOid: {
      const auto [oid, name] = decoder.Read<std::pair<uint32_t, std::string_view>>();
      return Value::FromNamedOid(oid, name);
    }
    default:
      break;
  }
  decoder.Fail();
  return {};
}

[[gnu::always_inline]] inline Value DecodeValue(Decoder& decoder) {
  switch (const Tag tag = ReadTag(decoder)) {
    case Tag::kNull:
      return {};
    case Tag::kFalse:
    case Tag::kTrue:
      return Value::FromBool(tag == Tag::kTrue);
    case Tag::kInteger:
      return Value::FromInteger(decoder.Read<int64_t>());
    case Tag::kFloat: {
      double number = 0;
      decoder.ReadBytes(sizeof(number)).copy(reinterpret_cast<char*>(&number), sizeof(number));
      return Value::FromFloat(number);
    }
    case Tag::kShortNumeric: {
      const auto scale = decoder.Read<uint16_t>();
      if (scale > Numeric::kMaxScale) decoder.Fail();
      return Value::FromNumeric(Numeric(decoder.Read<int64_t>(), scale));
    }
    case Tag::kString:
      return Value::FromString(decoder.Read<std::string_view>());
    case Tag::kPaddedString:
      return Value::FromString(decoder.Read<std::string_view>(), ValueKind::kPaddedString);
    case Tag::kCaselessString:
      return Value::FromString(decoder.Read<std::string_view>(), ValueKind::kCaselessString);
    default:
      return DecodeUncommonValue(tag, decoder);
  }
}

[[gnu::always_inline]] inline void SkipValue(Decoder& decoder) {
  switch (const Tag tag = ReadTag(decoder)) {
    case Tag::kNull:
    case Tag::kFalse:
    case Tag::kTrue:
      break;
    case Tag::kShortNumeric:
      decoder.ReadVarint();
      [[fallthrough]];
    case Tag::kInteger:
      decoder.ReadVarint();
      break;
    case Tag::kFloat:
      decoder.ReadBytes(sizeof(double));
      break;
    case Tag::kLongNumeric:
    case Tag::kString:
    case Tag::kPaddedString:
    case Tag::kCaselessString:
    case Tag::kJsonb:
      decoder.Read<std::string_view>();
      break;
    default:
      DecodeUncommonValue(tag, decoder);
  }
}

// The commonest value, an integer whose encoding lies within the next word, is decoded from that
// word without a loop.
class ShortInteger {
 public:
  explicit ShortInteger(std::string_view bytes) {
    if (bytes.size() < sizeof(word_)) return;
    word_ = boost::endian::load_little_u64(reinterpret_cast<const unsigned char*>(bytes.data()));
    if (static_cast<Tag>(word_) == Tag::kInteger) end_bits_ = ~word_ & 0x8080'8080'8080'8000;
  }

  bool IsPresent() const { return end_bits_ != 0; }
  size_t GetSize() const { return std::countr_zero(end_bits_) / 8 + 1; }
  int64_t GetValue() const {
    uint64_t bits = ((word_ & (end_bits_ ^ (end_bits_ - 1))) >> 8) & 0x7f7f'7f7f'7f7f'7f7f;
    // Joins the groups of 7 bits into those of 14, 28 and 56.
    bits = (bits & 0x007f'007f'007f'007f) | (bits & 0x7f00'7f00'7f00'7f00) >> 1;
    bits = (bits & 0x0000'3fff'0000'3fff) | (bits & 0x3fff'0000'3fff'0000) >> 2;
    bits = (bits & 0x0000'0000'0fff'ffff) | (bits & 0x0fff'ffff'0000'0000) >> 4;
    return static_cast<int64_t>((bits >> 1) ^ -(bits & 1));
  }

 private:
  uint64_t word_ = 0;
  uint64_t end_bits_ = 0;  // Marks the bytes that can end the varint.
};

// These return the size of the first value of `bytes`, or 0 if it is malformed.
[[gnu::noinline]] size_t MeasureValue(std::string_view bytes) {
  Decoder decoder(bytes);
  SkipValue(decoder);
  return decoder.HasFailed() ? 0 : bytes.size() - decoder.GetRemainingBytes().size();
}

[[gnu::noinline]] size_t DecodeValueInto(std::string_view bytes, Value& value) {
  Decoder decoder(bytes);
  value = DecodeValue(decoder);
  return decoder.HasFailed() ? 0 : bytes.size() - decoder.GetRemainingBytes().size();
}

Status CheckDecoded(bool is_decoded) {
  if (!is_decoded) [[unlikely]] {
    return MakeError(sql_state::kDataCorrupted, "malformed row encoding");
  }
  return {};
}

}  // namespace

void Value::EncodeTo(Encoder& encoder) const {
  switch (GetKind()) {
    case ValueKind::kNull:
      return encoder.Write(Tag::kNull);
    case ValueKind::kBool:
      return encoder.Write(AsBool() ? Tag::kTrue : Tag::kFalse);
    case ValueKind::kInteger:
      return encoder.Write(std::pair(Tag::kInteger, AsInteger()));
    case ValueKind::kFloat:
      encoder.Write(Tag::kFloat);
      return encoder.WriteBytes({reinterpret_cast<const char*>(data_.data()), sizeof(double)});
    case ValueKind::kNumeric:
      return EncodeNumeric(*this, encoder);
    case ValueKind::kString:
      return EncodeString(Tag::kString, AsString(), encoder);
    case ValueKind::kCaselessString:
      return EncodeString(Tag::kCaselessString, AsString(), encoder);
    case ValueKind::kPaddedString:
      return EncodeString(Tag::kPaddedString, AsString(), encoder);
    case ValueKind::kJsonb:
      return EncodeString(Tag::kJsonb, AsString(), encoder);
    case ValueKind::kInterval: {
      const Interval interval = AsInterval();
      return encoder.Write(
          std::tuple(Tag::kInterval, interval.months, interval.days, interval.microseconds));
    }
    case ValueKind::kArray:
      return EncodeArray(AsArray(), encoder);
    case ValueKind::kRecord:
      return EncodeRecord(AsRecord(), encoder);
    case ValueKind::kNamedOid:
      return encoder.Write(
          std::tuple(Tag::kNamedOid, static_cast<uint32_t>(AsInteger()), AsString()));
  }
}

void Value::DecodeFrom(Decoder& decoder) {
  AddWork(kElementCost);
  *this = DecodeValue(decoder);
}

void AppendRow(RowView row, std::string& output) {
  Encoder encoder(output);
  // A reallocation could not be preempted.
  if (const size_t size = GetMemorySize(row); size > kCopyStepSize)
    output.reserve(output.size() + size);
  for (const Value& value : row) value.EncodeTo(encoder);
}

Status ReadRow(std::string_view& input, std::span<Value> row) {
  Decoder decoder(input);
  for (Value& value : row) value = DecodeValue(decoder);
  input = decoder.GetRemainingBytes();
  return CheckDecoded(!decoder.HasFailed());
}

RowDecoder::RowDecoder(std::span<const StoredColumn> columns) {
  for (uint32_t index = 0; index < columns.size(); ++index) {
    steps_.push_back({.column = columns[index], .output_index = index});
  }
  std::ranges::sort(steps_, {}, [](const Step& step) { return step.column.position; });
  for (size_t index = 0; index < steps_.size(); ++index) {
    steps_[index].advance_count =
        steps_[index].column.position - (index == 0 ? 0 : steps_[index - 1].column.position);
  }
}

[[gnu::always_inline]] inline bool RowDecoder::TryDecode(std::string_view bytes,
                                                         Value* output) const {
  size_t size = 0;  // Of the first value of `bytes`, if it is known.
  for (const Step& step : steps_) {
    for (uint32_t count = step.advance_count; count > 0 && !bytes.empty(); --count) {
      if (size == 0) {
        const ShortInteger integer(bytes);
        size = integer.IsPresent() ? integer.GetSize() : MeasureValue(bytes);
        if (size == 0) return false;
      }
      bytes.remove_prefix(std::exchange(size, 0));
    }
    Value& value = output[step.output_index];
    if (const ShortInteger integer(bytes); integer.IsPresent()) [[likely]] {
      value = Value::FromInteger(integer.GetValue());
      size = integer.GetSize();
    } else if (bytes.empty()) {
      value = step.column.missing_value;
    } else if (size = DecodeValueInto(bytes, value); size == 0) {
      return false;
    }
  }
  return true;
}

Status RowDecoder::Decode(std::string_view bytes, std::span<Value> output) const {
  return CheckDecoded(TryDecode(bytes, output.data()));
}

Status RowDecoder::DecodeRows(std::span<const KeyValue> entries, Value* output,
                              size_t column_count) const {
  for (const KeyValue& entry : entries) {
    if (!TryDecode(entry.value, output)) return CheckDecoded(false);
    output += column_count;
  }
  return {};
}

}  // namespace snapshard::sql
