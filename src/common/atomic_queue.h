#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <utility>

namespace snapshard {

// Passes values between threads without a lock, so no thread waits for one that is descheduled.
template <typename T>
class AtomicQueue {
 public:
  ~AtomicQueue() {
    std::deque<T> values;
    PopAll(values);
  }

  // Returns whether the queue was empty.
  bool Push(T value) {
    Node* const node = new Node{std::move(value)};
    Node* previous = newest_;
    do {
      node->previous = previous;
    } while (!newest_.compare_exchange_weak(previous, node));
    return previous == nullptr;
  }

  // Moves the values to `values`, oldest first. Requires: values.empty().
  void PopAll(std::deque<T>& values) {
    if (IsEmpty()) return;
    for (std::unique_ptr<Node> node(newest_.exchange(nullptr)); node; node.reset(node->previous)) {
      values.push_front(std::move(node->value));
    }
  }

  bool IsEmpty() const { return newest_ == nullptr; }

 private:
  struct Node {
    T value;
    Node* previous = nullptr;
  };

  std::atomic<Node*> newest_ = nullptr;
};

}  // namespace snapshard
