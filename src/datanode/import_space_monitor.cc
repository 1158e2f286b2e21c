#include "datanode/import_space_monitor.h"

#include <algorithm>
#include <utility>

#include "runtime/blocking_call.h"

namespace snapshard::datanode {
namespace {

constexpr Duration kSampleInterval = std::chrono::milliseconds(50);
// A copy leaves this part of the space that was free at the first sample.
constexpr uint64_t kReservedSpaceDivisor = 4;
constexpr uint64_t kMaxReservedSpace = uint64_t{16} << 30;

}  // namespace

void ImportSpaceMonitor::Update() {
  std::optional<SnapshotVersion> resize_id;
  if (state_.GetLayout().IsInPhase(ResizePhase::kCopying) &&
      !state_.GetResizeState().import_cursors.empty())
    resize_id = state_.GetLayout().resize->id;
  if (std::exchange(resize_id_, resize_id) == resize_id) return;
  reserved_size_.reset();
  lacks_free_space_ = false;
  SampleFreeSpace();
}

void ImportSpaceMonitor::SampleFreeSpace() {
  if (!resize_id_) return;
  RunBlockingCall(
      worker_,
      [&file_system = environment_.file_system, directory = environment_.data_directory] {
        return file_system.GetAvailableSize(directory);
      },
      lifetime_.Guard([this, resize_id = resize_id_](const Result<uint64_t>& size) {
        if (resize_id != resize_id_) return;
        timer_->Start(kSampleInterval);
        if (!size.IsOk()) return;
        if (!reserved_size_)
          reserved_size_ = std::min(*size / kReservedSpaceDivisor, kMaxReservedSpace);
        lacks_free_space_ = *size < *reserved_size_;
      }));
}

}  // namespace snapshard::datanode
