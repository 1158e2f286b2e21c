#pragma once

// Destructors cannot be preempted, and freeing a million objects takes tens of milliseconds.

#include <cstddef>
#include <cstdint>
#include <memory>
#include <utility>
#include <vector>

namespace snapshard {

// Drops `object` on a thread that does nothing else. Its destructor must only free memory, so that
// a simulation cannot observe when it runs. The current computation's query memory falls by
// `charged_size` at once, and that of the process when the object releases its charges.
void DestroyInBackground(std::shared_ptr<const void> object, int64_t charged_size = 0);

// Leaves `container` empty if it has at least `min_count` elements, and otherwise does nothing.
template <typename Container>
void ClearInBackgroundIfLarge(Container& container, size_t min_count) {
  if (container.size() >= min_count) [[unlikely]]
    DestroyInBackground(std::make_shared<const Container>(std::exchange(container, {})));
}

// Keeps objects allocated until it is destroyed, and frees them in the background if they are many.
class RetainedObjects {
 public:
  RetainedObjects() = default;
  RetainedObjects(RetainedObjects&&) = default;
  RetainedObjects& operator=(RetainedObjects&&) = default;
  ~RetainedObjects() { ClearInBackgroundIfLarge(objects_, /*min_count=*/64); }

  void Add(std::shared_ptr<const void> object) { objects_.push_back(std::move(object)); }

 private:
  std::vector<std::shared_ptr<const void>> objects_;
};

// Returns a pointer to the same object, whose last owner calls DestroyInBackground().
template <typename T>
std::shared_ptr<T> DeferDestruction(std::shared_ptr<T> object) {
  T* const pointer = object.get();
  return {pointer,
          [object = std::move(object)](T*) mutable { DestroyInBackground(std::move(object)); }};
}

}  // namespace snapshard
