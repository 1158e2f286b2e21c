#include "common/status.h"

namespace snapshard {

Status::Status(Error error) : error_(std::make_shared<const Error>(std::move(error))) {}

std::string Status::ToString() const {
  return IsOk() ? "OK" : fmt::format("{}: {}", error_->code.GetText(), error_->message);
}

}  // namespace snapshard
