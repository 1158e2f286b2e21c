#pragma once

#include <memory>
#include <utility>

namespace snapshard {

// A member that tells callbacks whether their object still exists: a handler that was queued
// before the object's destruction, or a method whose callee may have destroyed the object.
class Lifetime {
 public:
  class Token {
   public:
    bool IsAlive() const { return !state_.expired(); }

   private:
    friend class Lifetime;
    explicit Token(std::weak_ptr<char> state) : state_(std::move(state)) {}

    std::weak_ptr<char> state_;
  };

  Lifetime() = default;
  Lifetime(const Lifetime&) = delete;
  Lifetime& operator=(const Lifetime&) = delete;

  Token GetToken() const { return Token(state_); }

  // Returns a callback that calls `callback` unless this object has been destroyed.
  template <typename Callback>
  auto Guard(Callback callback) const {
    return [token = GetToken(), callback = std::move(callback)](auto&&... arguments) mutable {
      if (token.IsAlive()) callback(std::forward<decltype(arguments)>(arguments)...);
    };
  }

 private:
  std::shared_ptr<char> state_ = std::make_shared<char>();
};

}  // namespace snapshard
