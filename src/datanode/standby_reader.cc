#include "datanode/standby_reader.h"

namespace snapshard::datanode {
namespace {

constexpr int kReadThreadCount = 4;
constexpr int kScanThreadCount = 2;
constexpr Duration kTrimInterval = std::chrono::seconds(1);

}  // namespace

StandbyReader::StandbyReader(NodeEnvironment& environment, GroupState& state, ReplicatedLog& log,
                             FragmentDecoder& fragment_decoder, const DataNodeOptions& options)
    : log_writer_(environment.loop, log),
      transactions_(environment.loop, options, state, log_writer_,
                    /*handle_late_decision=*/nullptr),
      read_worker_(environment.loop.CreateWorker({"read", kReadThreadCount})),
      scan_worker_(
          environment.loop.CreateWorker({"scan", kScanThreadCount, /*is_low_priority=*/true})),
      context_{environment,   data_protocol::kStandbyTerm,
               state,         transactions_,
               mirror_,       fragment_decoder,
               *read_worker_, *scan_worker_},
      timer_(environment.loop.CreateTimer([this] { TrimMirror(); })) {
  timer_->Start(kTrimInterval);
}

StandbyReader::~StandbyReader() {
  links_.clear();
  scan_worker_.reset();
  read_worker_.reset();
}

void StandbyReader::AcceptLink(std::unique_ptr<Link> link) {
  const uint64_t link_id = ++last_link_id_;
  links_[link_id] = std::make_unique<CoordinatorLink>(context_, link_id, std::move(link),
                                                      [this, link_id] { links_.erase(link_id); });
}

void StandbyReader::TrimMirror() {
  timer_->Start(kTrimInterval);
  mirror_.DropBefore(context_.state.GetRetention().horizon);
}

}  // namespace snapshard::datanode
