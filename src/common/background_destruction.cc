#include "common/background_destruction.h"

#include <semaphore.h>
#include <sys/prctl.h>

#include <algorithm>
#include <deque>
#include <thread>

#include "common/atomic_queue.h"
#include "common/computation.h"

namespace snapshard {
namespace {

class DestructionThread {
 public:
  DestructionThread() {
    sem_init(&semaphore_, /*pshared=*/0, /*value=*/0);
    std::thread([this] { DestroyObjects(); }).detach();
  }

  void AddObject(std::shared_ptr<const void> object) {
    if (objects_.Push(std::move(object))) sem_post(&semaphore_);
  }

 private:
  [[noreturn]] void DestroyObjects() {
    prctl(PR_SET_NAME, "destruction");
    while (true) {
      sem_wait(&semaphore_);
      std::deque<std::shared_ptr<const void>> objects;
      objects_.PopAll(objects);
    }
  }

  AtomicQueue<std::shared_ptr<const void>> objects_;
  sem_t semaphore_;
};

}  // namespace

void DestroyInBackground(std::shared_ptr<const void> object, int64_t charged_size) {
  if (Computation* computation = Computation::GetCurrent())
    computation->memory_size = std::max<int64_t>(computation->memory_size - charged_size, 0);
  static auto* const thread = new DestructionThread;
  thread->AddObject(std::move(object));
}

}  // namespace snapshard
