#include "coordinator/transaction/primary_losses.h"

#include <boost/container_hash/hash.hpp>

#include <tuple>

namespace snapshard::coordinator {
namespace {

constexpr size_t kMaxRoutineArgumentSize = 4096;

// A retry may plan its statements again, so the ID of the code does not identify a request.
size_t HashRequest(const FragmentRequest& request) {
  return boost::hash_value(std::tie(request.group, request.code->bytes, request.arguments));
}

}  // namespace

void PrimaryLosses::RecordLoss(const session_protocol::Route& route,
                               const FragmentRequest& request) {
  losses_.push_back(
      {route, HashRequest(request),
       request.code->has_succeeded && request.arguments.size() <= kMaxRoutineArgumentSize});
  // A link to the same member can break for reasons of its own, so only a change counts.
  const auto count_primaries = [&](bool includes_routine_requests) {
    int count = 0;
    const Loss* previous = nullptr;
    for (const Loss& loss : losses_) {
      if (loss.route.group != route.group || (loss.is_routine && !includes_routine_requests))
        continue;
      if (previous == nullptr || previous->route.member_index != loss.route.member_index) ++count;
      previous = &loss;
    }
    return count;
  };
  is_repeated_ |= count_primaries(/*includes_routine_requests=*/false) >= 2 ||
                  count_primaries(/*includes_routine_requests=*/true) >= 3;
}

void PrimaryLosses::ForgetLosses(const FragmentRequest& request) {
  std::erase_if(losses_, [hash = HashRequest(request)](const Loss& loss) {
    return loss.request_hash == hash;
  });
}

}  // namespace snapshard::coordinator
