#pragma once

#include "datanode/resize_context.h"

namespace snapshard::datanode {

// A target's end of Service::kImport. It logs each batch, and answers once that has been applied
// and the earlier ones have been stored.
class ImportLink final : private LinkHandler {
 public:
  ImportLink(ResizeContext& context, std::unique_ptr<Link> link)
      : context_(context), link_(std::move(link)) {
    link_->SetHandler(*this);
  }

 private:
  void HandleMessage(std::string_view message) override;
  void HandleClose(const Status& /*reason*/) override { link_.reset(); }
  Task<> ReplyAfter(LogIndex index, SnapshotVersion resize_id, GroupId source);

  ResizeContext& context_;
  std::unique_ptr<Link> link_;
  Task<> reply_;
};

}  // namespace snapshard::datanode
