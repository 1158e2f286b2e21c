#include "sql/executor/node_statistics.h"

#include <boost/endian/buffers.hpp>

#include <chrono>
#include <cstring>
#include <utility>

namespace snapshard::sql {
namespace {

// A chunk ends with the NodeCounts of each node in preorder, and then their offset in the chunk.
using TrailerOffset = boost::endian::little_uint32_buf_t;

void VisitPreorder(const PhysicalNode& node, const auto& visit) {
  visit(node);
  for (const PhysicalNode& child : node.children) VisitPreorder(child, visit);
}

class CountingOperator final : public Operator {
 public:
  CountingOperator(OperatorPtr input, NodeCounts& counts)
      : input_(std::move(input)), counts_(counts) {}

  Task<Status> Produce(RowBatch& batch, size_t row_count_hint) override {
    if (!std::exchange(is_started_, true)) ++counts_.run_count;
    const auto start_time = std::chrono::steady_clock::now();
    CO_RETURN_IF_ERROR(co_await input_->Produce(batch, row_count_hint));
    counts_.duration_ns +=
        (std::chrono::steady_clock::now() - start_time) / std::chrono::nanoseconds(1);
    counts_.row_count += batch.GetRowCount();
    is_finished_ = input_->IsFinished();
    co_return {};
  }

  bool Restart() override {
    is_started_ = is_finished_ = false;
    return input_->Restart();
  }

 private:
  OperatorPtr input_;
  NodeCounts& counts_;
  bool is_started_ = false;
};

class CountingStream final : public ResultStream {
 public:
  CountingStream(std::unique_ptr<ResultStream> input, const PhysicalNode& root, GroupId group,
                 PlanStatistics& statistics)
      : input_(std::move(input)), root_(root), group_(group), statistics_(statistics) {}

  Task<Result<ResultChunk>> ReadChunk() override {
    CO_ASSIGN_OR_RETURN(ResultChunk chunk, co_await input_->ReadChunk());
    if (!TakeCounts(chunk.bytes)) {
      co_return MakeError(sql_state::kDataCorrupted, "malformed statistics from group {}", group_);
    }
    co_return chunk;
  }

 private:
  bool TakeCounts(std::string& bytes) {
    TrailerOffset offset{};
    if (bytes.size() < sizeof(offset)) return false;
    const size_t end = bytes.size() - sizeof(offset);
    std::memcpy(offset.data(), bytes.data() + end, sizeof(offset));
    if (offset.value() > end) return false;
    Decoder decoder(std::string_view(bytes).substr(offset.value(), end - offset.value()));
    VisitPreorder(root_, [&](const PhysicalNode& node) {
      const auto counts = decoder.Read<NodeCounts>();
      NodeCounts& total = statistics_[&node].remote[group_];
      total.run_count += counts.run_count;
      total.row_count += counts.row_count;
      total.duration_ns += counts.duration_ns;
    });
    const bool is_valid = !decoder.HasFailed() && decoder.IsAtEnd();
    bytes.resize(offset.value());
    return is_valid;
  }

  std::unique_ptr<ResultStream> input_;
  const PhysicalNode& root_;
  GroupId group_;
  PlanStatistics& statistics_;
};

}  // namespace

OperatorPtr CreateCountingOperator(OperatorPtr input, NodeCounts& counts) {
  return std::make_unique<CountingOperator>(std::move(input), counts);
}

void AppendNodeCounts(const PhysicalNode& root, PlanStatistics& statistics, ResultChunk& chunk) {
  const TrailerOffset offset(static_cast<uint32_t>(chunk.bytes.size()));
  Encoder encoder(chunk.bytes);
  VisitPreorder(root, [&](const PhysicalNode& node) {
    encoder.Write(std::exchange(statistics[&node].local, {}));
  });
  chunk.bytes.append(reinterpret_cast<const char*>(offset.data()), sizeof(offset));
}

std::unique_ptr<ResultStream> CreateCountingStream(std::unique_ptr<ResultStream> input,
                                                   const PhysicalNode& root, GroupId group,
                                                   PlanStatistics& statistics) {
  return std::make_unique<CountingStream>(std::move(input), root, group, statistics);
}

}  // namespace snapshard::sql
