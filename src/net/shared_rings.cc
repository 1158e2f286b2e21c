#include "net/shared_rings.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>

#include "files/file_descriptor.h"

namespace snapshard {
namespace {

// One byte, with one file descriptor attached.
struct DescriptorMessage {
  char byte = 0;
  iovec part{&byte, 1};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  msghdr header{.msg_iov = &part,
                .msg_iovlen = 1,
                .msg_control = control.data(),
                .msg_controllen = CMSG_LEN(sizeof(int))};  // The kernel closes further descriptors.
};

// An access beyond the end of `memory` would raise SIGBUS, so it must be unable to shrink.
SharedRings::Mapping MapRings(const FileDescriptor& memory) {
  struct stat attributes = {};
  const int seals = fcntl(memory.Get(), F_GET_SEALS);
  if (seals < 0 || (seals & F_SEAL_SHRINK) == 0 || fstat(memory.Get(), &attributes) != 0 ||
      attributes.st_size != sizeof(SharedRings)) {
    return nullptr;
  }
  void* const address =
      mmap(nullptr, sizeof(SharedRings), PROT_READ | PROT_WRITE, MAP_SHARED, memory.Get(), 0);
  return SharedRings::Mapping(address == MAP_FAILED ? nullptr : static_cast<SharedRings*>(address));
}

}  // namespace

size_t SharedRing::GetUsedSize() const {
  return std::min<uint64_t>(write_position - read_position, kCapacity);
}

size_t SharedRing::Write(std::string_view input) {
  const size_t used_size = GetUsedSize();
  const uint64_t position = write_position;
  if (used_size == 0) base_position.store(position, std::memory_order_relaxed);
  input = input.substr(0, kCapacity - used_size);
  const size_t offset = (position - base_position) % kCapacity;
  const size_t first_size = input.copy(&bytes[offset], kCapacity - offset);
  input.copy(bytes.data(), kCapacity, first_size);
  write_position = position + input.size();
  return input.size();
}

std::string_view SharedRing::Read(std::span<char> buffer) {
  const size_t size = std::min(GetUsedSize(), buffer.size());
  if (size == 0) return {};
  const uint64_t position = read_position;
  const size_t offset = (position - base_position) % kCapacity;
  const size_t first_size = std::min(size, kCapacity - offset);
  std::memcpy(buffer.data(), &bytes[offset], first_size);
  std::memcpy(buffer.data() + first_size, bytes.data(), size - first_size);
  read_position = position + size;
  return {buffer.data(), size};
}

void SharedRing::ReleasePages() {
  const size_t page_size = getpagesize();
  void* start = bytes.data();
  size_t size = kCapacity;
  if (std::align(page_size, page_size, start, size) != nullptr)
    madvise(start, size - size % page_size, MADV_REMOVE);
}

void SharedRing::StoreHints(const PacingHints& hints) {
  polling_deadline.store(hints.polling_deadline, std::memory_order_relaxed);
  turn_interval.store(hints.turn_interval, std::memory_order_relaxed);
  local_grid_request.store(hints.local_grid.request, std::memory_order_relaxed);
  remote_grid_request.store(hints.remote_grid.request, std::memory_order_relaxed);
  if (local_grid_veto.load() != hints.local_grid.veto) local_grid_veto = hints.local_grid.veto;
  if (remote_grid_veto.load() != hints.remote_grid.veto) remote_grid_veto = hints.remote_grid.veto;
}

PacingHints SharedRing::LoadHints() const {
  return {.polling_deadline = polling_deadline.load(std::memory_order_relaxed),
          .turn_interval = turn_interval.load(std::memory_order_relaxed),
          .local_grid = {local_grid_request, local_grid_veto},
          .remote_grid = {remote_grid_request, remote_grid_veto}};
}

void SharedRings::Unmapper::operator()(SharedRings* rings) const { munmap(rings, sizeof(*rings)); }

SharedRings::Mapping SharedRings::CreateAndSend(int socket) {
  const FileDescriptor memory(memfd_create("link", MFD_CLOEXEC | MFD_ALLOW_SEALING));
  const int descriptor = memory.Get();
  if (ftruncate(descriptor, sizeof(SharedRings)) != 0) return nullptr;
  fcntl(descriptor, F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL);
  DescriptorMessage message;
  cmsghdr* const control = CMSG_FIRSTHDR(&message.header);
  *control = {.cmsg_len = CMSG_LEN(sizeof(int)), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
  std::memcpy(CMSG_DATA(control), &descriptor, sizeof(descriptor));
  return sendmsg(socket, &message.header, MSG_NOSIGNAL) == 1 ? MapRings(memory) : nullptr;
}

SharedRings::Mapping SharedRings::Receive(int socket) {
  DescriptorMessage message;
  if (recvmsg(socket, &message.header, MSG_CMSG_CLOEXEC) != 1) return nullptr;
  const cmsghdr* const control = CMSG_FIRSTHDR(&message.header);
  if (control == nullptr || control->cmsg_type != SCM_RIGHTS) return nullptr;
  int descriptor = -1;
  std::memcpy(&descriptor, CMSG_DATA(control), sizeof(descriptor));
  return MapRings(FileDescriptor(descriptor));
}

}  // namespace snapshard
